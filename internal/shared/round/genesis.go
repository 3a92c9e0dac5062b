package round

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// The settings that apply where a genesis leaves them out.
const (
	DefaultRetainRounds = 12
	DefaultReplaceAfter = 20 * time.Second
)

// Genesis is the ledger's first content, as the dealer writes it.
type Genesis struct {
	Settings Settings `json:"settings"`
	Members  []Member `json:"members"`
	Nodes    []Node   `json:"nodes"`
	// Past is set only in a cluster that is restored from a backup.
	Past *Past `json:"past,omitempty"`
}

// Head checks the genesis and returns the head that it starts with.
func (g Genesis) Head() (*Head, error) {
	if len(g.Nodes) < Replicas {
		return nil, fmt.Errorf("a cluster needs at least %d nodes, not %d", Replicas, len(g.Nodes))
	}
	if err := cmp.Or(
		checkNames(g.Nodes, func(n Node) string { return string(n.Name) }),
		checkNames(g.Members, func(m Member) string { return string(m.Bank) }),
	); err != nil {
		return nil, err
	}
	h := &Head{}
	if g.Past != nil {
		*h = g.Past.Head
	}
	h.Settings, h.Nodes = g.Settings, slices.Clone(g.Nodes)
	h.Settings.RetainRounds = cmp.Or(h.Settings.RetainRounds, DefaultRetainRounds)
	h.Settings.ReplaceAfter = cmp.Or(h.Settings.ReplaceAfter, DefaultReplaceAfter)
	slices.SortFunc(h.Nodes, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	if g.Past != nil {
		return h, h.Settings.checkCaps(g.Members) // revocations may have left too few banks for the quorum
	}
	return h, h.Settings.Check(g.Members)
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

// Check refuses settings under which a round with this roster could overflow
// the modulus or could never reach its quorum.
func (s Settings) Check(roster []Member) error {
	banks := 0
	for _, m := range roster {
		if m.Cap > 0 {
			banks++
		}
	}
	switch {
	case s.Quorum < 1 || s.Quorum > banks:
		return fmt.Errorf("the quorum must be between 1 and the %d active banks, not %d", banks, s.Quorum)
	case s.Deadline <= 0 || s.Cadence < 0 || s.ReplaceAfter <= 0:
		return errors.New("the deadline and the time to replace a node must be positive, and the cadence not negative")
	case s.RetainRounds < 1:
		return errors.New("at least one published round must be retained")
	}
	return s.checkCaps(roster)
}

func (s Settings) checkCaps(roster []Member) error {
	params, err := residue.New(s.Key.Residue)
	if err != nil {
		return err
	}
	var total, carry uint64
	for _, m := range roster {
		if total, carry = bits.Add64(total, m.Cap, 0); carry != 0 || total > params.MaxWeight() {
			return fmt.Errorf("the banks' caps add up to more than %d, which could overflow this key's modulus; "+
				"lower the caps or rotate to a key planned for more", params.MaxWeight())
		}
	}
	return nil
}
