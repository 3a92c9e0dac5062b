package admission

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A bank's piece that has arrived needs a turn to be stored and copied. There are enough turns to keep the disk
// and the links busy. With more, the earliest upload's pieces would wait in the kernel behind those of later ones.
const (
	firstTurns, leastTurns, mostTurns = 8, 2, 32
	// A large piece takes a turn for each turnBytes.
	turnBytes = 2 << 20
	// A turn is slow if it waits for other work so many times as long as an overdue piece does.
	slowTurn = 3
)

// turnSupply is a supply whose size follows the time that turns take.
type turnSupply struct {
	supply
	shrunkAt time.Time
}

// takeTurn waits for longer than other queues do, because the piece has crossed the bank's link already.
func (a *Controller) takeTurn(ctx context.Context, bytes int, place Place) (end func(succeeded bool), err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	release, err := a.turns.takeUntil(ctx, max(1, (bytes+turnBytes/2)/turnBytes), place)
	if err != nil {
		return nil, err
	}
	r := a.pieces.read(pieceQueue, a.Supplies.RoundTrip())
	alone := min(r.quickest, longestQuickest)
	began, limit := time.Now(), alone+slowTurn*(r.allowed-alone)
	return func(succeeded bool) {
		if took := time.Since(began); succeeded {
			a.Supplies.turns.adjust(began, took, limit)
		}
		release()
	}, nil
}

// adjust shrinks the supply by how slow a turn was, and only once for all the turns that were slow together.
func (s *turnSupply) adjust(began time.Time, took, limit time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if took > limit && began.After(s.shrunkAt) {
		s.size, s.shrunkAt = max(int(time.Duration(s.size)*limit*2/3/took), leastTurns), time.Now()
	} else if took < limit/2 && s.next() != nil {
		s.size = min(s.size+1, mostTurns)
	}
}
