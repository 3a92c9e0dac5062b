package admission

import (
	"slices"
	"sync"
	"sync/atomic"
)

// spareBuffers keeps the buffers that come back, because memory that the kernel
// must map afresh costs more than the piece that is read into it.
type spareBuffers struct {
	mu    sync.Mutex
	list  []*buffer
	arena arena
}

// buffer goes back to the spares when the last of its users has released it.
type buffer struct {
	data   []byte
	free   func()
	users  atomic.Int32
	spares *spareBuffers
}

// get returns a buffer of at least some size, with one user.
func (s *spareBuffers) get(bytes int) *buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.take(bytes)
	if b == nil {
		b = &buffer{spares: s}
		b.data, b.free = s.arena.allocate(bytes)
	}
	b.users.Store(1)
	return b
}

// take prefers the buffer that was used last, which may still be in the processor's
// cache. If none fits it frees one, so that there are never more than were in use at once.
func (s *spareBuffers) take(bytes int) *buffer {
	for i, b := range slices.Backward(s.list) {
		if bytes <= len(b.data) && len(b.data) <= 2*bytes {
			s.list = slices.Delete(s.list, i, i+1)
			return b
		}
	}
	if len(s.list) > 0 {
		s.list[0].free()
		s.list = slices.Delete(s.list, 0, 1)
	}
	return nil
}

func (b *buffer) release() {
	if b.users.Add(-1) == 0 {
		b.spares.mu.Lock()
		defer b.spares.mu.Unlock()
		b.spares.list = append(b.spares.list, b)
	}
}
