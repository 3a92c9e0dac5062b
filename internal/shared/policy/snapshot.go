package policy

import (
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Snapshot is the part of the ledger that outlives a cluster. Receipts of an
// unpublished round are not in it: without their pieces they are of no use.
type Snapshot struct {
	Head round.Head `json:"head"`
	// Rounds has the published rounds that are retained, oldest first.
	Rounds []*round.Round `json:"rounds"`
	// Orders is how far the chain of orders had come.
	Orders round.Position `json:"orders"`

	// The rest shows operators what those orders add up to. A restore works it out afresh.
	Settings  Settings           `json:"settings"`
	Terms     round.Terms        `json:"terms"`
	Proposals []Proposal         `json:"proposals,omitempty"`
	Standing  []Standing         `json:"standing,omitempty"`
	Members   []Member           `json:"members"`
	Revoked   []round.Revocation `json:"revoked"`
	Gaps      Gaps               `json:"gaps,omitempty"`
	Reverts   Reverts            `json:"reverts,omitempty"`
	Pins      []Pin              `json:"pins,omitempty"`
	Shape     *OrderedShape      `json:"shape,omitempty"`
	Models    []string           `json:"models,omitempty"`
}

// Round returns the record of a retained round, or nil.
func (s *Snapshot) Round(n round.Number) *round.Round {
	if i := slices.IndexFunc(s.Rounds, func(r *round.Round) bool { return r != nil && r.Number == n }); i >= 0 {
		return s.Rounds[i]
	}
	return nil
}

// BaseKey is the key in the banks' kits that the next round has, or from which its key is derived.
func (s *Snapshot) BaseKey() round.KeyID {
	if s.Shape != nil {
		return s.Shape.BaseKey
	}
	return s.Settings.Key.ID
}

// BaseHolders are that key's holders, or nil if it has none.
func (s *Snapshot) BaseHolders() *round.Holders {
	if s.Shape != nil {
		return s.Shape.Holders
	}
	return s.Settings.Key.Holders
}

// Strangers returns those of some revocations that name a bank which is not enrolled.
func (s *Snapshot) Strangers(out []round.Revocation) []round.Revocation {
	return slices.DeleteFunc(slices.Clone(out), func(r round.Revocation) bool {
		isIt := func(m Member) bool { return string(m.Bank) == r.Name }
		return r.Role != string(identity.Bank) || slices.ContainsFunc(s.Members, isIt)
	})
}

// Admitted returns those of some revocations that have yet to be ordered.
func (s *Snapshot) Admitted(out []round.Revocation) []round.Revocation {
	return slices.DeleteFunc(slices.Clone(out), SetOf(s.Revoked).Has)
}

// Past is what a restored cluster starts with.
type Past struct {
	Head   round.Head     `json:"head"` // its nodes are not used
	Rounds []*round.Round `json:"rounds"`
	Orders []*SignedOrder `json:"orders"`
	// Warranted is the id that the authority has given the restore. An earlier version may have stored none.
	Warranted round.RestoreID `json:"warranted,omitempty"`
	// Models has the same for each added model.
	Models map[string]*Past `json:"models,omitempty"`
}

// CheckFirstRound refuses a round with which no cluster may carry on from this snapshot.
func (s *Snapshot) CheckFirstRound(first round.Number) error {
	if first <= s.Head.Newest {
		return fmt.Errorf("round %d had opened when the backup was made, and more may have since: "+
			"give a first round above any that was ever opened", s.Head.Newest)
	}
	if first <= s.Head.RestoredAt {
		return fmt.Errorf("the backup is of a cluster that was itself restored at round %d: "+
			"give a first round above that, so that no disk of that cluster can pass for the newest", s.Head.RestoredAt)
	}
	if first > round.MaxFirstRound {
		return fmt.Errorf("give a first round of at most %d", round.MaxFirstRound)
	}
	return nil
}
