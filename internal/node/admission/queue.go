package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const maxWaiters = 4096

// supply is a bounded amount of something, which the queues of all models draw on.
type supply struct {
	mu     sync.Mutex
	size   int
	total  int // what all the queues have lent
	queues []*queue
}

// queue lends from a supply on behalf of one model, to the lowest place first.
type queue struct {
	*supply
	lent    int
	waiters []*waiter // by place
}

func newQueue(size int) *queue { return (&supply{size: size}).addQueue() }

func (s *supply) addQueue() *queue {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queues = append(s.queues, &queue{supply: s})
	return s.queues[len(s.queues)-1]
}

type waiter struct {
	place   Place
	amount  int
	granted chan struct{}
}

// take waits for an amount, or returns the refusal Overloaded. The wait is short,
// because another replica may be free. Only the first call of release does anything.
func (q *queue) take(ctx context.Context, amount int, place Place) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.QueueWait)
	defer cancel()
	return q.takeUntil(ctx, amount, place)
}

// takeUntil is take for as long as ctx lives.
func (q *queue) takeUntil(ctx context.Context, amount int, place Place) (release func(), err error) {
	if !q.wait(ctx, &waiter{place, amount, make(chan struct{})}) {
		return nil, errBusy()
	}
	return sync.OnceFunc(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.lent, q.total = q.lent-amount, q.total-amount
		q.grant()
	}), nil
}

func (q *queue) wait(ctx context.Context, w *waiter) bool {
	q.mu.Lock()
	if len(q.waiters) >= maxWaiters {
		q.mu.Unlock()
		return false
	}
	at, _ := slices.BinarySearchFunc(q.waiters, w.place, func(other *waiter, place Place) int {
		return cmp.Or(cmp.Compare(other.place, place), -1)
	})
	q.waiters = slices.Insert(q.waiters, at, w)
	q.grant()
	q.mu.Unlock()

	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	at = slices.Index(q.waiters, w)
	if at >= 0 {
		q.waiters = slices.Delete(q.waiters, at, at+1)
		q.grant()
	}
	return at < 0
}

// grant serves waiters in order. When nothing is lent, an amount of any size fits.
func (s *supply) grant() {
	for q := s.next(); q != nil && (s.total == 0 || s.total+q.waiters[0].amount <= s.size); q = s.next() {
		q.lent, s.total = q.lent+q.waiters[0].amount, s.total+q.waiters[0].amount
		close(q.waiters[0].granted)
		q.waiters = slices.Delete(q.waiters, 0, 1)
	}
}

// next returns the queue to serve: of those with a waiter, the one that holds the
// least. So a model may use everything while no other wants any, and however long its
// line is, it cannot keep another from an equal part.
func (s *supply) next() (next *queue) {
	for _, q := range s.queues {
		if len(q.waiters) > 0 &&
			(next == nil || cmp.Or(cmp.Compare(q.lent, next.lent), cmp.Compare(q.waiters[0].place, next.waiters[0].place)) < 0) {
			next = q
		}
	}
	return next
}

// wanted reports whether anyone is waiting, for any model.
func (s *supply) wanted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next() != nil
}

// isHalfLent reports whether all models together hold more than half of the supply.
func (s *supply) isHalfLent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return 2*s.total > s.size
}

func (q *queue) held() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lent
}
