package round

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// The settings that apply where a genesis leaves them out.
const (
	DefaultRetainRounds = 12
	DefaultReplaceAfter = 10 * time.Second
)

// Genesis is how a federation starts, as the dealer writes it. Every node's kit
// has it, and every other kit has its hash.
type Genesis struct {
	Settings Settings `json:"settings"`
	// Terms.Quorum may be left out, and is then the settings' quorum.
	Terms   Terms    `json:"terms"`
	Members []Member `json:"members"`

	// The rest describes a cluster and not the federation, so the hash leaves it out.

	// Nodes are the founders. Only their kits have them.
	Nodes []Node `json:"nodes,omitempty"`
	// Refounded founders may only carry on from a backup, and never start at round 1.
	Refounded bool `json:"refounded,omitempty"`
	// Past is set only in a cluster that is restored from a backup.
	Past *Past `json:"past,omitempty"`
}

// Hash is where the chain of orders starts. It names the federation in all that is signed.
func (g Genesis) Hash() Hash {
	// These fields are plain numbers and strings, which always encode.
	text, _ := json.Marshal(Genesis{Settings: g.Settings, Terms: g.Terms, Members: g.Members})
	return HashOf(text)
}

// Policy checks the genesis and returns the policy before any order. The verifier
// will check every signature that a rule depends on.
func (g Genesis) Policy(v Verifier) (Policy, error) {
	p := Policy{Genesis: g.Hash(), Settings: g.Settings, Terms: g.Terms, Members: map[Bank]Member{}, Revoked: Revocations{}, verifier: v}
	p.Settings.RetainRounds = cmp.Or(p.Settings.RetainRounds, DefaultRetainRounds)
	p.Settings.ReplaceAfter = cmp.Or(p.Settings.ReplaceAfter, DefaultReplaceAfter)
	p.Settings.GroupBanks = cmp.Or(p.Settings.GroupBanks, DefaultGroupBanks)
	p.Terms.Quorum = cmp.Or(p.Terms.Quorum, p.Settings.Quorum)
	p.eras = []era{{key: p.Settings.Key, terms: p.roundTerms(), lowBits: p.Settings.lowBits()}}
	if err := checkNames(g.Members, func(m Member) string { return string(m.Bank) }); err != nil {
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
func (g Genesis) Head() (*Head, error) {
	if len(g.Nodes) < Replicas {
		return nil, fmt.Errorf("a cluster needs at least %d nodes, not %d", Replicas, len(g.Nodes))
	}
	h := &Head{}
	if g.Past != nil {
		*h = g.Past.Head
	}
	h.Nodes = slices.SortedFunc(slices.Values(g.Nodes), func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	return h, checkNames(g.Nodes, func(n Node) string { return string(n.Name) })
}

func checkNames[T any](list []T, nameOf func(T) string) error {
	seen := map[string]bool{}
	for _, item := range list {
		name := nameOf(item)
		if name == "" || len(name) > MaxNameBytes || seen[name] {
			return fmt.Errorf("the name %q is empty, longer than %d bytes or used twice; choose another", name, MaxNameBytes)
		}
		seen[name] = true
	}
	return nil
}
