package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// spareFor is how long a buffer is kept without being used. The cache may have borrowed gigabytes for one round.
const spareFor = time.Minute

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
	// countedIn, if set, has its bytes while it is in use.
	countedIn *atomic.Int64
	// spareSince is when it last came back.
	spareSince time.Time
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
		if b.countedIn != nil {
			b.countedIn.Add(-int64(len(b.data)))
		}
		b.spares.mu.Lock()
		defer b.spares.mu.Unlock()
		b.spares.list, b.spareSince = append(b.spares.list, b), time.Now()
	}
}

// FreeSpares gives the machine back the buffers that are no longer used, until ctx ends.
func (s *Supplies) FreeSpares(ctx context.Context) {
	for clock.Sleep(ctx, spareFor) {
		for s.spares.freeOldest() {
		}
	}
}

func (s *spareBuffers) freeOldest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.list) == 0 || time.Since(s.list[0].spareSince) < spareFor {
		return false
	}
	s.list[0].free()
	s.list = slices.Delete(s.list, 0, 1)
	return true
}
