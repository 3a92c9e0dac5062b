package blobs

import (
	"container/list"
	"sync"
	"time"
)

// writeLine has the writes that are under way, the oldest first. However long the line is at a slow disk,
// its first place keeps changing hands. If that stops, a write hangs, even though others may get past it.
type writeLine struct {
	mu      sync.Mutex
	writes  list.List
	movedAt time.Time
}

func (l *writeLine) join() (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writes.Len() == 0 {
		l.movedAt = time.Now()
	}
	place := l.writes.PushBack(nil)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.writes.Front() == place {
			l.movedAt = time.Now()
		}
		l.writes.Remove(place)
	}
}

// StuckWrite is for how long one write has been the oldest under way.
func (s *Store) StuckWrite() time.Duration {
	l := &s.disk.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writes.Len() == 0 {
		return 0
	}
	return time.Since(l.movedAt)
}
