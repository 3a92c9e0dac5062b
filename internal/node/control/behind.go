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
	c.witness.mu.Lock()
	for n, seen := range c.witness.Rounds { // A round can publish before a slow node has committed to it.
		if seen.Closed && len(seen.Receipts) > 0 {
			recalled.Round = max(recalled.Round, n)
		}
	}
	c.witness.mu.Unlock()
	if err := recalled.checkReached(s); err != nil {
		c.Log.Error("stopping the rounds", "error", err)
		c.View.NoteBehind(recalled.checkReached)
	}
}

// checkReached fails until the ledger has reached the round that the node had seen closed, or has given it up.
// That round had receipts which banks signed, so no node can have forged one that is far ahead.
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
