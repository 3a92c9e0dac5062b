package control

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// noteIfBehind holds the ledger that a node finds at its start against its own store. The voters cannot
// tell if enough of their ledger folders are old, but the store may be newer than those.
func (c *Controller) noteIfBehind(s *rules.State) {
	recalled := c.vouching.durable
	if err := recalled.checkReached(s); err != nil {
		c.Log.Error("stopping the rounds", "error", err)
		c.View.NoteBehind(recalled.checkReached)
	}
}

// checkReached fails until the ledger has reached the round that the node had seen closed, or has given it up.
// Only a round with a quorum of signed receipts gets into a commitment, so no node can forge one that is far ahead.
func (seen commitment) checkReached(s *rules.State) error {
	r, how := s.Current(), "closed"
	if seen.Published == seen.Round {
		how = "published"
	}
	if s.Newest < seen.Round || r != nil && r.Number == seen.Round && (r.Phase == round.Open || how == "published") {
		return fmt.Errorf("the ledger is behind this node's own store, which has seen round %d %s", seen.Round, how)
	}
	return nil
}
