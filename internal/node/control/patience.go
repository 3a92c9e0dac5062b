package control

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// longestHoldUp is the usual replace_after. A longer one saves the moving of files, and must not stop the rounds.
	longestHoldUp = 10 * time.Second
	// majorityHeadStart is ample for most nodes to mark the rest down, if they are only cut off from those.
	majorityHeadStart = 2 * longestHoldUp
)

// isOverdue reports whether a node has been unfit for long enough to be marked down.
func (c *Controller) isOverdue(s *rules.State, name round.NodeName, since time.Time, banksWait func() bool) bool {
	unfitFor := time.Since(since)
	return unfitFor >= s.Settings.ReplaceAfter ||
		unfitFor >= longestHoldUp && (c.MayHoldUp != nil && c.MayHoldUp(name) || banksWait())
}

// banksWaitAnywhere asks the nodes, since the ledger shows neither an upload that fails nor a wait for a receipt.
func (c *Controller) banksWaitAnywhere(ctx context.Context, s *rules.State) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	for answer := range peers.All(ctx, s.Nodes, c.Peers.Health) {
		if answer.Err == nil && answer.Value.BanksWait {
			return true
		}
	}
	return false
}

// outlivesMostNodes is for an external ledger, with which rounds can go on without most nodes. If those were only
// cut off from this one, they would have marked it down by now.
func (c *Controller) outlivesMostNodes(ctx context.Context, s *rules.State, overdueSince time.Time) bool {
	if len(c.Voters()) > 0 || time.Since(overdueSince) < majorityHeadStart {
		return false
	}
	fit := 0
	for _, health := range peers.Survey(ctx, s.Nodes, timing.ProbeTimeout, c.Peers.Health) {
		if health != nil && health.Problem == "" {
			fit++
		}
	}
	now, _ := c.View.State()
	me, _ := now.Node(c.self)
	return !me.Down && fit >= round.Replicas
}
