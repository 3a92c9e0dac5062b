package clock

import (
	"context"
	"sync"
	"time"
)

// quietAfter is how long an Activity stays busy after the last event. It outlasts an election.
// journal/idle-nodes.md measures what an idle node saves.
const quietAfter = 3 * time.Second

// Activity lets loops that poll do so often while something is going on, and rarely
// otherwise. The next event wakes them at once. The zero value is quiet.
type Activity struct {
	mu      sync.Mutex
	busyEnd time.Time
	wake    chan struct{} // nil unless somebody may be waiting for the next event
}

// Note records an event. It never blocks.
func (a *Activity) Note() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.busyEnd = time.Now().Add(quietAfter)
	if a.wake != nil {
		close(a.wake)
		a.wake = nil
	}
}

// IsQuiet reports whether there has been no event lately.
func (a *Activity) IsQuiet() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return !time.Now().Before(a.busyEnd)
}

// Pause chooses between two pauses. The busy one is cut short as UntilTick says.
// With the quiet one comes a channel that the next event closes.
func (a *Activity) Pause(busy, quiet time.Duration) (time.Duration, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Now().Before(a.busyEnd) {
		return UntilTick(busy), nil
	}
	if a.wake == nil {
		a.wake = make(chan struct{})
	}
	return quiet, a.wake
}

// Sleep waits as Pause says, and reports whether ctx still lives.
func (a *Activity) Sleep(ctx context.Context, busy, quiet time.Duration) bool {
	pause, event := a.Pause(busy, quiet)
	Await(ctx, event, nil, pause)
	return ctx.Err() == nil
}

type routineKey struct{}

// Routine marks a call that nobody is waiting for, and that should not count as an event.
func Routine(ctx context.Context) context.Context { return context.WithValue(ctx, routineKey{}, true) }

// IsRoutine reports whether ctx comes from Routine.
func IsRoutine(ctx context.Context) bool { return ctx.Value(routineKey{}) != nil }
