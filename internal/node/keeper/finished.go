package keeper

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// check is due at the start and after each doubt, until a pass that began later is done.
type check struct{ doubts, nextDue atomic.Uint64 }

func (c *check) doubt()      { c.doubts.Add(1) }
func (c *check) isDue() bool { return c.doubts.Load() >= c.nextDue.Load() }

func (c *check) begin() (isDue bool, done func()) {
	doubts := c.doubts.Load()
	return doubts >= c.nextDue.Load(), func() { c.nextDue.Store(doubts + 1) }
}

func hasBase(s *rules.State) bool {
	latest := s.Rounds[s.Latest]
	return len(s.Nodes) > 0 && (s.Settings.Key.Residue.Differences || latest != nil && latest.Key.Residue.Differences)
}

// Unfinished is 1 while this node must keep a snapshot, and has yet to read all of it, to catch up with the other
// nodes', or to see them copy the only one. It is 0 if every copy is lost, since waiting would not bring one back.
func (k *Keeper) Unfinished() int {
	s, _ := k.Rounds.View.State()
	if k.mustKeep(s) && (k.isInDoubt() || k.alone.Load() != nil) {
		return 1
	}
	return 0
}

func (k *Keeper) isInDoubt() bool { return k.verified.isDue() || k.compared.isDue() }

func (k *Keeper) noteCopies(s *rules.State, others []source) {
	if p := k.alone.Load(); p != nil && k.isAtOtherKeepers(s, others, p.Round) {
		k.alone.CompareAndSwap(p, nil)
	}
}

// HoldsUp says why the drain that an order began must wait for this node's snapshot, or returns "".
func (k *Keeper) HoldsUp(drain uint64) string {
	s, _ := k.Rounds.View.State()
	if !k.mustKeep(s) {
		return ""
	}
	if k.rereadsFor.Load() < drain || k.isInDoubt() {
		return "is copying or reading the snapshot of the base"
	}
	if s.Latest == 0 || !k.Held().IsLost {
		return ""
	}
	for _, node := range s.Nodes {
		if node.Draining && isAway(s, node) {
			return fmt.Sprintf("lacks the snapshot of the base, and %s may have the last copy: "+
				"start it, or revoke it if it has gone for good", node.Name)
		}
	}
	return ""
}

// Reread makes the node read its whole snapshot again.
func (k *Keeper) Reread() {
	k.verified.doubt()
	k.compared.doubt()
}

// RereadNow is Reread for an operator, who waits for it.
func (k *Keeper) RereadNow() {
	k.Reread()
	k.wake().Raise()
}

// wake has the next pass begin at once.
func (k *Keeper) wake() clock.Signal {
	k.makeWoken.Do(func() { k.woken = clock.NewSignal() })
	return k.woken
}

// read finds rot: in the pin, and in every chunk if that is due, and otherwise in one.
func (k *Keeper) read(ctx context.Context, pass int) {
	isDue, done := k.verified.begin()
	if k.scrubPin() {
		defer done()
	}
	k.scrubFormer(ctx, pass, isDue)
	held := k.pinned()
	if held == nil {
		return
	}
	for _, chunk := range k.Held().Rotten { // The disk may have failed only for a moment.
		if _, err := k.Chunk(held.tag, chunk); err != nil {
			break
		}
	}
	for chunk := 0; chunk < held.index.Chunks() && ctx.Err() == nil; chunk++ {
		if isDue || chunk == pass%held.index.Chunks() {
			_, _ = k.Chunk(held.tag, chunk) // it notes a chunk that has rotted
		}
	}
}
