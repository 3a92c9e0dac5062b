package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// seniority is a lock that goes to whoever has waited longest. The zero value is free.
type seniority struct {
	mu      sync.Mutex
	isHeld  bool
	waiters []*senior // the earliest first
}

type senior struct {
	since   time.Time
	granted chan struct{}
}

// take is for a caller that has waited since some time. It is false if ctx ends first.
func (s *seniority) take(ctx context.Context, since time.Time) bool {
	w := &senior{since, make(chan struct{})}
	s.mu.Lock()
	if !s.isHeld {
		s.isHeld = true
		s.mu.Unlock()
		return true
	}
	at, _ := slices.BinarySearchFunc(s.waiters, since, func(other *senior, since time.Time) int {
		return cmp.Or(other.since.Compare(since), -1)
	})
	s.waiters = slices.Insert(s.waiters, at, w)
	s.mu.Unlock()
	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if at = slices.Index(s.waiters, w); at >= 0 {
		s.waiters = slices.Delete(s.waiters, at, at+1)
	}
	return at < 0
}

func (s *seniority) passOn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isHeld = len(s.waiters) > 0; s.isHeld {
		close(s.waiters[0].granted)
		s.waiters = slices.Delete(s.waiters, 0, 1)
	}
}
