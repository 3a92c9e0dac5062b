package api

import "github.com/sealedsum/sealedsum/internal/round"

// Cap is the highest weight that a bank may declare. 0 suspends it.
type Cap struct {
	Cap *uint64 `json:"cap"`
}

// Draining says whether a node is to be taken out of service.
type Draining struct {
	Draining bool `json:"draining"`
}

// Outcome is the answer to an operator's order.
type Outcome struct {
	// Revision is one at which the ledger has the change.
	Revision int64 `json:"revision"`
	// NextRound is the first round that had not opened.
	NextRound round.Number `json:"next_round"`
	// Warning is set while a quorum is out of reach.
	Warning string `json:"warning,omitempty"`
	// Waiting says why a node has not been removed yet.
	Waiting string `json:"waiting,omitempty"`
}
