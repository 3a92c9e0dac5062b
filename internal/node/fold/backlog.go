package fold

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// longestBacklog is how long the disk may need for the receipted pieces that are yet to be read back.
// When many slow uploads end together, a longer backlog would make the next checkpoint late.
const longestBacklog = 2 * time.Second

// AwaitBacklog returns true once the fold can keep up with another receipt, or false if ctx ends first.
func (s *Service) AwaitBacklog(ctx context.Context, state *rules.State, r *round.Round) bool {
	if r.Params == nil || s.Files.IsLarge(state, r) {
		return true
	}
	if !s.awaitTurn(ctx) {
		return false
	}
	// The fold learns of this receipt only in a moment, and each other node may be giving one too.
	unseen := round.ActiveReplicas * r.Params.WholeUpdateBytes()
	s.backlog.Add(unseen)
	time.AfterFunc(timing.RoundTrip, func() { s.backlog.Add(-unseen) })
	return true
}

func (s *Service) awaitTurn(ctx context.Context) bool {
	if !s.isBehind() {
		return true
	}
	// Those who have had to wait go one at a time, so that each finds the last one's receipt in the backlog.
	select {
	case s.nextReceipt <- struct{}{}:
		defer func() { <-s.nextReceipt }()
	case <-ctx.Done():
		return false
	}
	for ctx.Err() == nil {
		s.news.tell()
		if clock.Sleep(ctx, timing.QuickRetry); !s.isBehind() {
			return true
		}
	}
	return false
}

func (s *Service) isBehind() bool {
	return s.Files.WriteTime(s.toReadBack(0, false)) > longestBacklog
}

// toReadBack counts the bytes of receipted pieces that the fold has yet to read from the disk,
// and if asked those of round n's uploads that are still under way.
func (s *Service) toReadBack(n round.Number, withUploads bool) int64 {
	bytes := s.backlog.Load()
	if withUploads {
		bytes = max(bytes, s.unfolded.add(n, 0))
	}
	return max(bytes-int64(s.CacheBytes-s.cache.free()), 0)
}

// CountPiece notes a piece that has just become durable, and that the fold may have to read back.
func (s *Service) CountPiece(n round.Number, piece []byte) {
	if state, _ := s.View.State(); s.isActiveFor(state, state.Rounds[n], piece) {
		s.unfolded.add(n, len(piece))
	}
}

// unfolded counts the bytes of the newest round's pieces that this node has taken, and not yet added up.
type unfolded struct {
	mu    sync.Mutex
	round round.Number
	bytes int64
}

// add returns round n's new count.
func (u *unfolded) add(n round.Number, bytes int) int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n < u.round {
		return 0
	} else if n > u.round {
		u.round, u.bytes = n, 0
	}
	u.bytes = max(u.bytes+int64(bytes), 0)
	return u.bytes
}
