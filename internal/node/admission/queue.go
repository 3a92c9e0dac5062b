package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const maxWaiters = 4096

// queue lends a bounded amount of something, to the lowest place first.
type queue struct {
	mu      sync.Mutex
	size    int
	lent    int
	waiters []*waiter // by place
}

type waiter struct {
	place   Place
	amount  int
	granted chan struct{}
}

// take waits for an amount, or returns the refusal Overloaded. The wait is short,
// because another replica may be free. Only the first call of release does anything.
func (q *queue) take(ctx context.Context, amount int, place Place) (release func(), err error) {
	if !q.wait(ctx, &waiter{place, amount, make(chan struct{})}) {
		return nil, errBusy()
	}
	return sync.OnceFunc(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.lent -= amount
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
	case <-time.After(timing.QueueWait):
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
func (q *queue) grant() {
	for len(q.waiters) > 0 && (q.lent == 0 || q.lent+q.waiters[0].amount <= q.size) {
		q.lent += q.waiters[0].amount
		close(q.waiters[0].granted)
		q.waiters = slices.Delete(q.waiters, 0, 1)
	}
}

// contended reports whether anyone is waiting.
func (q *queue) contended() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiters) > 0
}

func (q *queue) held() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lent
}
