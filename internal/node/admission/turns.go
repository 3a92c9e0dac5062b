package admission

import (
	"cmp"
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A bank's piece that has arrived needs a turn to be stored and copied. There are enough turns to keep the disk
// and the links busy. With more, the earliest upload's pieces and the ledger's messages would wait in the kernel
// behind later ones. Each link to another node has its own turns, so a full one leaves no other idle.
const (
	firstTurns, leastTurns, mostTurns = 2, 1, 16
	// Pieces that need no copy share the turns of the node itself, and are as many as those of all its links and theirs.
	mostOwnTurns = 4 * mostTurns
	// A large piece takes a turn for each turnBytes.
	turnBytes = 512 << 10
	// A quick node is kept busy by so many waiting bytes. More would only need memory, which is dear to touch.
	mostQueuedBytes = 24 << 20
	// Long links have these limits again for each farRoundTrip, and up to farFactor times in all.
	farRoundTrip, farFactor = 10 * time.Millisecond, 4
	// A turn is slow if it waits for other work so many times as long as an overdue piece does.
	slowTurn = 3
)

func forDistance(limit int, roundTrip time.Duration) int {
	return limit * min(1+int(roundTrip/farRoundTrip), farFactor)
}

// turnSupply is a supply whose size follows the time that turns take.
type turnSupply struct {
	supply
	shrunkAt time.Time
	usual    time.Duration
}

// backlog is how long those will take that wait in one of its queues.
func (s *turnSupply) backlog(q *queue) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := 0
	for _, w := range q.waiters {
		waiting += min(w.amount, s.size)
	}
	return s.usual * time.Duration(waiting) / time.Duration(s.size)
}

// turnsTo returns the model's queue for the link to a node.
func (a *Controller) turnsTo(peer round.NodeName) (*queue, *turnSupply) {
	stored, _ := a.Supplies.turns.LoadOrStore(peer, &turnSupply{supply: supply{size: firstTurns}})
	link := stored.(*turnSupply)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.turns[peer] == nil {
		a.turns[peer] = link.addQueue()
	}
	return a.turns[peer], link
}

// takeTurn waits for longer than other queues do, because the piece has crossed the bank's link already.
func (a *Controller) takeTurn(
	ctx context.Context, peer round.NodeName, bytes int, place Place,
) (end func(succeeded bool), err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	turns, link := a.turnsTo(peer)
	amount := max(1, (bytes+turnBytes/2)/turnBytes)
	a.queuedBytes.Add(int64(bytes))
	release, err := turns.takeUntil(ctx, amount, place)
	a.queuedBytes.Add(-int64(bytes))
	if err != nil {
		return nil, err
	}
	roundTrip := a.Supplies.RoundTrip()
	r := a.pieces.read(pieceQueue, roundTrip)
	alone := min(r.quickest, longestQuickest)
	most := forDistance(mostTurns, roundTrip)
	if peer == a.Self {
		most = mostOwnTurns
	}
	began, limit := time.Now(), alone+slowTurn*(r.allowed-alone)
	return func(succeeded bool) {
		if took := time.Since(began); succeeded {
			link.adjust(began, took, limit, amount, most)
		}
		release()
	}, nil
}

// adjust shrinks the supply by how slow a turn was, and only once for all the turns that were slow together.
func (s *turnSupply) adjust(began time.Time, took, limit time.Duration, amount, most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	usual := cmp.Or(s.usual, took)
	s.usual = usual + (took-usual)/4
	if took > limit && began.After(s.shrunkAt) {
		s.size, s.shrunkAt = max(int(time.Duration(s.size)*limit*2/3/took), leastTurns), time.Now()
	} else if took < limit/2 && s.next() != nil {
		s.size = min(s.size+amount, most)
	}
}
