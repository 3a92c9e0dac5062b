package keeper

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/rules"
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
	newest := s.Rounds[s.Newest]
	return newest != nil && newest.Key.Residue.Differences && len(s.Nodes) > 0
}

// Unfinished is 1 while this node must keep a snapshot, and has yet to read all of it or to catch up with the
// other nodes'. Otherwise it is 0, even if every copy is lost, since waiting would not bring one back.
func (k *Keeper) Unfinished() int {
	s, _ := k.Rounds.View.State()
	if hasBase(s) && (k.verified.isDue() || k.compared.isDue()) && slices.Contains(keepers(s), k.Self) {
		return 1
	}
	return 0
}

// Reread makes the node read its whole snapshot again.
func (k *Keeper) Reread() {
	k.verified.doubt()
	k.compared.doubt()
}

// read finds rot: in every chunk if that is due, and otherwise in one.
func (k *Keeper) read(ctx context.Context, pass int) {
	isDue, done := k.verified.begin()
	defer done()
	held := k.whole()
	for chunk := 0; held != nil && chunk < held.index.Chunks() && ctx.Err() == nil; chunk++ {
		if isDue || chunk == pass%held.index.Chunks() {
			_, _ = k.Chunk(held.tag, chunk) // it gives up a snapshot that has rotted
		}
	}
}
