package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A bank cannot tell a slow node from its own slow link, so by itself it moves a piece late, or never. The cluster can
// tell. So a bank whose piece takes long asks another node for the marks, and leaves a node that has been given one.

// askAboutAfter is the least that a piece has taken by then. Until one has arrived, it is lateUpload.least.
const askAboutAfter = 400 * time.Millisecond

// marksAsker spaces out one upload's questions.
type marksAsker struct {
	mu     sync.Mutex
	nextAt time.Time
	turn   int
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
	a := &t.marksAsker
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := t.env.Now(); !now.Before(a.nextAt) {
		a.nextAt, a.turn = now.Add(waited/2), a.turn+1
		go t.askForMarks(ctx, name, a.turn)
	}
	return lookAgain
}

// askForMarks takes another node's placement, if that has a mark which the bank's lacks.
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
	if err != nil || info.Check(old.Round) != nil || len(info.PieceReplicas) != len(old.PieceReplicas) ||
		!slices.ContainsFunc(old.Nodes, func(a api.Address) bool { return isMarked(info, a.Name) && !isMarked(old, a.Name) }) {
		return
	}
	t.learnFrom(asked, info.Nodes)
	newer := *old
	newer.Nodes, newer.PieceReplicas = info.Nodes, info.PieceReplicas
	t.info.CompareAndSwap(old, &newer)
}
