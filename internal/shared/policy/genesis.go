package policy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The settings that apply where a genesis leaves them out.
const (
	DefaultRetainRounds = 12
	// DefaultReplaceAfter was halved once partial sums made it cheap to replace a replica (journal/slow-nodes.md).
	// That was reasoned, and not measured.
	DefaultReplaceAfter = 10 * time.Second
)

// Genesis is how a federation starts, as the dealer writes it. Every node's kit
// has it, and every other kit has its hash.
type Genesis struct {
	Settings Settings `json:"settings"`
	// Terms.Quorum may be left out, and is then the settings' quorum.
	Terms   round.Terms `json:"terms"`
	Members []Member    `json:"members"`
	// TwoOperators revokes [round.ActingAlone] from the start.
	TwoOperators bool `json:"two_operators,omitempty"`

	// The rest describes a cluster and not the federation, so the hash leaves it out.

	// Nodes are the founders. Only their kits have them.
	Nodes []round.Node `json:"nodes,omitempty"`
	// Refounded founders may only carry on from a backup, and never start at round 1.
	Refounded bool `json:"refounded,omitempty"`
	// Past is set only in a cluster that is restored from a backup.
	Past *Past `json:"past,omitempty"`
}

// Hash is where the chain of orders starts. It names the federation in all that is signed.
func (g Genesis) Hash() round.Hash {
	// These fields are plain numbers and strings, which always encode.
	text, _ := json.Marshal(Genesis{Settings: g.Settings, Terms: g.Terms, Members: g.Members, TwoOperators: g.TwoOperators})
	return round.HashOf(text)
}

// RevokedAtFounding returns the revocations with which a federation starts.
func RevokedAtFounding(twoOperators bool) round.Revocations {
	if twoOperators {
		return round.Revocations{round.ActingAlone: {}}
	}
	return round.Revocations{}
}

// Policy checks the genesis and returns the policy before any order. The verifier
// will check every signature that a rule depends on.
func (g Genesis) Policy(v round.Verifier) (Policy, error) {
	p := Policy{
		Genesis:  g.Hash(),
		Settings: g.Settings,
		Terms:    g.Terms,
		Members:  map[round.Bank]Member{},
		Revoked:  RevokedAtFounding(g.TwoOperators),
		Verifier: v,
	}
	p.Settings.RetainRounds = cmp.Or(p.Settings.RetainRounds, DefaultRetainRounds)
	p.Settings.ReplaceAfter = cmp.Or(p.Settings.ReplaceAfter, DefaultReplaceAfter)
	p.Settings.GroupBanks = cmp.Or(p.Settings.GroupBanks, round.DefaultGroupBanks)
	p.Terms.Quorum = cmp.Or(p.Terms.Quorum, p.Settings.Quorum)
	p.setSettings(p.Settings, 0)
	if err := round.CheckNames(g.Members, func(m Member) string { return string(m.Bank) }); err != nil {
		return p, err
	}
	for _, m := range g.Members {
		p.setMember(m)
	}
	if p.Terms.Quorum > p.Settings.Quorum {
		return p, fmt.Errorf("the quorum of %d is below the least quorum of %d", p.Settings.Quorum, p.Terms.Quorum)
	}
	return p, cmp.Or(p.Settings.check(p.active), p.checkWeights(p.Settings, Member{}), p.Terms.Check())
}

// Head checks the founders and returns the head that the ledger starts with.
func (g Genesis) Head() (*round.Head, error) {
	if len(g.Nodes) < round.Replicas {
		return nil, fmt.Errorf("a cluster needs at least %d nodes, not %d", round.Replicas, len(g.Nodes))
	}
	h := &round.Head{}
	if g.Past != nil {
		*h = g.Past.Head
	}
	h.Nodes = slices.SortedFunc(slices.Values(g.Nodes), func(a, b round.Node) int { return cmp.Compare(a.Name, b.Name) })
	return h, round.CheckNames(g.Nodes, func(n round.Node) string { return string(n.Name) })
}
