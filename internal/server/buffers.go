package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/refusal"
)

const (
	maxWaiters    = 4096
	maxBufferWait = 20 * time.Second
)

// buffers lends a bounded amount of memory, to the lowest ticket first.
type buffers struct {
	pool sync.Pool

	mu      sync.Mutex
	size    int
	lent    int
	waiters []*waiter // by ticket
}

type waiter struct {
	ticket  int64
	bytes   int
	granted chan struct{}
}

func newBuffers(bytes int) *buffers { return &buffers{size: bytes} }

// take returns a buffer, or the refusal Overloaded.
func (b *buffers) take(ctx context.Context, bytes int, ticket int64) (buf []byte, release func(), err error) {
	if !b.reserve(ctx, &waiter{ticket, bytes, make(chan struct{})}) {
		return nil, nil, refusal.New(refusal.Overloaded, "this node is busy with earlier uploads; try again shortly")
	}
	pooled, _ := b.pool.Get().(*[]byte)
	if pooled == nil || cap(*pooled) < bytes {
		fresh := make([]byte, bytes)
		pooled = &fresh
	}
	return (*pooled)[:bytes], func() {
		b.pool.Put(pooled)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.lent -= bytes
		b.grant()
	}, nil
}

func (b *buffers) reserve(ctx context.Context, w *waiter) bool {
	b.mu.Lock()
	if len(b.waiters) >= maxWaiters {
		b.mu.Unlock()
		return false
	}
	at, _ := slices.BinarySearchFunc(b.waiters, w.ticket, func(other *waiter, ticket int64) int {
		return cmp.Or(cmp.Compare(other.ticket, ticket), -1)
	})
	b.waiters = slices.Insert(b.waiters, at, w)
	b.grant()
	b.mu.Unlock()

	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
	case <-time.After(maxBufferWait):
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	at = slices.Index(b.waiters, w)
	if at >= 0 {
		b.waiters = slices.Delete(b.waiters, at, at+1)
		b.grant()
	}
	return at < 0
}

// grant serves waiters in order. One piece always fits, however large.
func (b *buffers) grant() {
	for len(b.waiters) > 0 && (b.lent == 0 || b.lent+b.waiters[0].bytes <= b.size) {
		b.lent += b.waiters[0].bytes
		close(b.waiters[0].granted)
		b.waiters = slices.Delete(b.waiters, 0, 1)
	}
}

// contended reports whether anyone is waiting.
func (b *buffers) contended() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiters) > 0
}
