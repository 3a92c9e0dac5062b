package policy

import "github.com/sealedsum/sealedsum/internal/shared/round"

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
	Members   []Member           `json:"members"`
	Revoked   []round.Revocation `json:"revoked"`
	Gaps      Gaps               `json:"gaps,omitempty"`
	Shape     *OrderedShape      `json:"shape,omitempty"`
	Models    []string           `json:"models,omitempty"`
}

// Past is what a restored cluster starts with.
type Past struct {
	Head   round.Head     `json:"head"` // its nodes are not used
	Rounds []*round.Round `json:"rounds"`
	Orders []*SignedOrder `json:"orders"`
	// Models has the same for each added model.
	Models map[string]*Past `json:"models,omitempty"`
}
