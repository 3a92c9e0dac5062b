package transport

// A caller's key may be in a device that takes seconds for a signature, and makes one at a time. TLS asks for it in the
// middle of a handshake. That wait is the caller's own, so it never counts as a node's silence. And since a node does
// not wait long for a handshake, such a caller greets one node after another, and resumes that session for all its calls.

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Device is what a Dialer knows of the signing of its caller's key.
type Device interface {
	// Signing returns how long the last signature took, and when the device was last at work, which is now if it is.
	// Both are zero if there is no device.
	Signing() (took time.Duration, busyAt time.Time)
	// DeviceRefusal is not nil once the device will be asked for no further signature.
	DeviceRefusal() error
}

// greeting is held by the one ping of this process that may need a signature next.
var greeting = make(chan struct{}, 1)

// needsGreeting reports whether a new connection may have no session to resume, and the key is in a device.
func (l *liveness) needsGreeting() bool {
	if l.device == nil {
		return false
	}
	if took, _ := l.device.Signing(); took == 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failed || l.heardAt.IsZero()
}

// greet has all the calls that would each need a signature share one ping.
func (l *liveness) greet(ctx context.Context) {
	if !l.needsGreeting() {
		return
	}
	l.mu.Lock()
	p := l.startPing()
	l.mu.Unlock()
	select {
	case <-p.done:
	case <-ctx.Done():
	}
}

// takeTurn waits until a ping may begin its handshake. The turn passes on when done is closed, or as soon as the
// device stands idle, since the node may be silent.
func (l *liveness) takeTurn(done chan struct{}) {
	if !l.needsGreeting() {
		return
	}
	l.awaitsTurn.Store(true)
	greeting <- struct{}{}
	l.awaitsTurn.Store(false)
	go func() {
		defer func() { <-greeting }()
		for {
			began := time.Now()
			took, _ := l.device.Signing()
			clock.Await(context.Background(), done, nil, min(took, timing.RoundTrip))
			select {
			case <-done:
				return
			default:
			}
			if !l.hasSignedSince(began) {
				return
			}
		}
	}()
}

// hasSignedSince reports whether the caller may have been waiting for its own device since some time.
func (l *liveness) hasSignedSince(t time.Time) bool {
	if l.device == nil {
		return false
	}
	_, busyAt := l.device.Signing()
	return l.awaitsTurn.Load() || busyAt.After(t)
}
