// Package roundtest gives tests and the simulation a federation whose
// certificates are real, but live only in memory.
package roundtest

import (
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Federation certifies whoever is asked for. It is safe for concurrent use.
type Federation struct {
	authority *identity.Authority

	mu     sync.Mutex
	owners map[identity.Identity]*identity.Credentials
}

// New returns a federation with authorities of its own.
func New() *Federation {
	return &Federation{
		authority: succeed(identity.NewAuthority("test")), owners: map[identity.Identity]*identity.Credentials{},
	}
}

// succeed is for steps that fail only if the test is wrong.
func succeed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Authority returns the one that signs all the federation's certificates.
func (f *Federation) Authority() *identity.Authority { return f.authority }

// Issue returns new credentials.
func (f *Federation) Issue(s identity.Subject) *identity.Credentials {
	return succeed(f.authority.Credentials(s))
}

func (f *Federation) owner(role identity.Role, name string) *identity.Credentials {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := identity.Identity{Role: role, Name: name}
	if f.owners[id] == nil {
		f.owners[id] = f.Issue(identity.Subject{Role: role, Name: name})
	}
	return f.owners[id]
}

// Operator returns an operator's credentials, the same each time.
func (f *Federation) Operator(name string) *identity.Credentials {
	return f.owner(identity.Operator, name)
}

// Node returns a node's credentials, the same each time.
func (f *Federation) Node(name round.NodeName) *identity.Credentials {
	return f.owner(identity.Node, string(name))
}

// Bank returns a bank's credentials, the same each time.
func (f *Federation) Bank(name round.Bank) *identity.Credentials {
	return f.owner(identity.Bank, string(name))
}

// Policy returns the first policy of a genesis.
func (f *Federation) Policy(g policy.Genesis) policy.Policy {
	return succeed(g.Policy(f.Operator("operator")))
}

// Resume returns the instruction to go on with round first, with the authority's word that p has its newest key.
func (f *Federation) Resume(p *policy.Policy, first round.Number) policy.Instruction {
	confirmation := f.Confirm(first, p.BaseKeyIn(first))
	return policy.Instruction{Resume: true, Confirmation: confirmation}
}

// Confirm is the authority's word that the last of some keys is the newest.
func (f *Federation) Confirm(first round.Number, keys ...round.KeyID) *policy.Confirmation {
	return f.ConfirmAs(policy.Confirmation{FirstRound: first}, keys...)
}

// ConfirmAs is Confirm for a confirmation that says more than the first round.
func (f *Federation) ConfirmAs(c policy.Confirmation, keys ...round.KeyID) *policy.Confirmation {
	return succeed(policy.Confirm(f.authority, c, keys...))
}

// Vouch seals a manifest, and has some nodes vouch for all of it.
func Vouch(m *record.Manifest, nodes ...*identity.Credentials) *record.Manifest {
	m.Seal()
	m.Vouchers = nil
	for _, node := range nodes {
		m.Vouchers = append(m.Vouchers, succeed(record.Vouch(node, m.Statement(), maps.Collect(slices.All(m.Shards)))))
	}
	return m
}
