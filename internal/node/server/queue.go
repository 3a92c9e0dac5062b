package server

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	maxWaiters = 4096
	// maxQueueWait is short because another replica may be free, and a bank
	// that is turned away keeps its ticket.
	maxQueueWait = 4 * time.Second
	aheadOfAll   = math.MinInt64 // as a ticket
)

// queue lends a bounded amount of something, to the lowest ticket first.
type queue struct {
	mu      sync.Mutex
	size    int
	lent    int
	waiters []*waiter // by ticket
}

type waiter struct {
	ticket  int64
	amount  int
	granted chan struct{}
}

// take waits for an amount, or returns the refusal Overloaded. Only the first
// call of release does anything.
func (q *queue) take(ctx context.Context, amount int, ticket int64) (release func(), err error) {
	if !q.wait(ctx, &waiter{ticket, amount, make(chan struct{})}) {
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
	at, _ := slices.BinarySearchFunc(q.waiters, w.ticket, func(other *waiter, ticket int64) int {
		return cmp.Or(cmp.Compare(other.ticket, ticket), -1)
	})
	q.waiters = slices.Insert(q.waiters, at, w)
	q.grant()
	q.mu.Unlock()

	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
	case <-time.After(maxQueueWait):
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

// grant serves waiters in order. One always fits, however large.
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

func (q *queue) halfLent() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return 2*q.lent > q.size
}
