package clock

import (
	"sync"
	"time"
)

// Silence tells a disk that has stopped from one that is busy. On a busy disk one
// operation may wait long for its turn, but some operation or other is always ending.
// The zero value is ready for use.
type Silence struct {
	mu       sync.Mutex
	underWay int
	// since is when an operation last ended or, if none was under way then, when the next began.
	since time.Time
}

// Begin notes that an operation is under way, until End is called for it.
func (s *Silence) Begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay == 0 {
		s.since = time.Now()
	}
	s.underWay++
}

// End notes that an operation has ended. A failure is an answer too.
func (s *Silence) End() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay--
	s.since = time.Now()
}

// Break notes that the disk has finished something for which Begin was not called.
func (s *Silence) Break() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since = time.Now()
}

// Length is how long the disk has had something to do, and has finished nothing.
func (s *Silence) Length() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay == 0 {
		return 0
	}
	return time.Since(s.since)
}
