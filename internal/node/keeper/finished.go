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

func (k *Keeper) isInDoubt() bool {
	return k.verified.isDue() || k.compared.isDue() || k.lacksFormer.Load()
}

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
	if s.Latest == 0 {
		return ""
	}
	lacking := "the snapshot of the base"
	if !k.Held().IsLost {
		n := k.sought(s)
		if n == 0 {
			return ""
		}
		lacking = fmt.Sprint("the snapshot for round ", n)
	}
	for _, node := range s.Nodes {
		if node.Draining && isAway(s, node) {
			return fmt.Sprintf("lacks %s, and %s may have the last copy: "+
				"start it, or revoke it if it has gone for good", lacking, node.Name)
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

// read finds rot in each snapshot: in its pin, and in every chunk if that is due, and otherwise in one.
func (k *Keeper) read(ctx context.Context, pass int) {
	isDue, done := k.verified.begin()
	if isPinSound := k.scrubPin(); k.scrubFormerPins() && isPinSound {
		defer done()
	}
	for _, a := range append(k.formers(), k.pinned()) {
		if a != nil {
			k.scrub(ctx, a, pass, isDue)
		}
	}
}

func (k *Keeper) scrub(ctx context.Context, a *kept, pass int, isWhole bool) {
	for _, chunk := range k.lacking(a) { // The disk may have failed only for a moment.
		if _, err := k.Chunk(a.tag, chunk); err != nil {
			break
		}
	}
	for chunk := 0; chunk < a.index.Chunks() && ctx.Err() == nil; chunk++ {
		if isWhole || chunk == pass%a.index.Chunks() {
			_, _ = k.Chunk(a.tag, chunk) // it notes a chunk that has rotted
		}
	}
}
