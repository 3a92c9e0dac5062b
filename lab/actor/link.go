package actor

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	// linkLead is how far a link may run ahead of its speed before it sleeps,
	// so that a fast link does not sleep for every few kilobytes.
	linkLead = 4 * time.Millisecond
	// linkSlack is how much lost time a link may make up, as a socket's buffer
	// would. Without it, every late wake-up would slow the link.
	linkSlack = 20 * time.Millisecond
	// linkStep is the most time that one read may take on a slow link.
	linkStep     = 50 * time.Millisecond
	minStepBytes = 64
)

// A link is one direction of a bank's network connection, shared by all its calls.
type link struct {
	bytesPerSecond float64 // 0 is unlimited

	mu     sync.Mutex
	freeAt time.Time // when all that was carried so far has passed
}

// step shortens p to what the link carries in one go.
func (l *link) step(p []byte) []byte {
	if l.bytesPerSecond == 0 {
		return p
	}
	return p[:min(len(p), max(int(l.bytesPerSecond*linkStep.Seconds()), minStepBytes))]
}

// carry returns when n more bytes have passed.
func (l *link) carry(ctx context.Context, n int) error {
	if l.bytesPerSecond == 0 || n == 0 {
		return nil
	}
	l.mu.Lock()
	now := time.Now()
	if l.freeAt.IsZero() {
		l.freeAt = now
	} else if now.Sub(l.freeAt) > linkSlack {
		l.freeAt = now.Add(-linkSlack)
	}
	l.freeAt = l.freeAt.Add(time.Duration(float64(n) / l.bytesPerSecond * float64(time.Second)))
	wait := l.freeAt.Sub(now)
	l.mu.Unlock()
	if wait <= linkLead {
		return nil
	}
	clock.Sleep(ctx, wait)
	return ctx.Err()
}
