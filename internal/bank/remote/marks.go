package remote

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A bank cannot tell a slow node from its own slow link, so by itself it moves a piece late, or never. The cluster can
// tell. So a bank whose piece takes long asks another node for the marks, and leaves a node that has been given one.

// askAboutAfter is the least that a piece has taken by then. Until one has arrived, it is lateUpload.least.
const askAboutAfter = 400 * time.Millisecond

// Shards may also move while every node is well. The rest of an update of followedBytes or more then goes to their new
// replicas, which would otherwise have to fetch it, and a slow node would still get it (journal/large-rounds.md).
const followedBytes = 64 << 20

// marksAsker spaces out one upload's questions.
type marksAsker struct {
	mu     sync.Mutex
	nextAt time.Time
	turn   int
	// moveSeenAt is the node that has last told of a move, until the transfer has acted on that.
	moveSeenAt atomic.Pointer[round.NodeName]
}

func isMarked(info *api.RoundInfo, name round.NodeName) bool {
	return slices.ContainsFunc(info.Nodes, func(a api.Address) bool { return a.Name == name && (a.Down || a.Slow) })
}

// watchMarks is for a piece that a node has had for some time. It returns how soon to call it again.
func (t *transfer) watchMarks(ctx context.Context, name round.NodeName, waited time.Duration) time.Duration {
	due := lateUpload.least
	if usual := t.pace.usual(); usual > 0 {
		due = max(askAboutAfter, lateUpload.factor*usual)
	}
	if waited < due {
		return min(due-waited, lateUpload.least/4)
	}
	t.askSoon(ctx, name, waited/2)
	return lookAgain
}

// notePlaced is told how new a node's placement is.
func (t *transfer) notePlaced(name round.NodeName, placed int64) {
	if info := t.info.Load(); placed > info.Placed && info.UpdateBytes >= followedBytes {
		t.marksAsker.moveSeenAt.Store(&name)
	}
}

// followMoves asks another node than the one that has told of a move, which could otherwise steer every upload.
func (t *transfer) followMoves(ctx context.Context) {
	if name := t.marksAsker.moveSeenAt.Swap(nil); name != nil {
		t.askSoon(ctx, *name, timing.SlowRetry)
	}
}

// askSoon begins askForMarks, unless the pause after the last question still lasts.
func (t *transfer) askSoon(ctx context.Context, except round.NodeName, pause time.Duration) {
	a := &t.marksAsker
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := t.env.Now(); !now.Before(a.nextAt) {
		a.nextAt, a.turn = now.Add(pause), a.turn+1
		go t.askForMarks(ctx, except, a.turn)
	}
}

// askForMarks takes another node's placement, if that is newer or has a mark which the bank's lacks.
func (t *transfer) askForMarks(ctx context.Context, late round.NodeName, turn int) {
	old := t.info.Load()
	var others, proven []round.NodeName
	for _, a := range old.Nodes {
		if a.Name != late && t.nodes.isHealthy(a.Name) {
			if others = append(others, a.Name); t.hasDelivered(a.Name) {
				proven = append(proven, a.Name)
			}
		}
	}
	if len(others) == 0 {
		return
	}
	if len(proven) > 0 {
		others = proven
	}
	asked := others[turn%len(others)]
	info, err := t.nodes.conn(asked).Placement(ctx, old.Round)
	isNewMark := func(a api.Address) bool { return isMarked(info, a.Name) && !isMarked(old, a.Name) }
	if err != nil || info.Check(old.Round) != nil || len(info.PieceReplicas) != len(old.PieceReplicas) ||
		info.Placed <= old.Placed && !slices.ContainsFunc(old.Nodes, isNewMark) {
		return
	}
	t.learnFrom(asked, info.Nodes)
	newer := *old
	newer.Nodes, newer.PieceReplicas, newer.Placed = info.Nodes, info.PieceReplicas, info.Placed
	t.info.CompareAndSwap(old, &newer)
}
