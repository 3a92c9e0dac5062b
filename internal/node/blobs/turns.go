package blobs

import (
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// turns lets one caller at a time write a piece. A slow node can get the same piece from its bank and from
// another replica at once. In a pack each write would take room of its own, which no plan allows for.
type turns struct {
	mu sync.Mutex
	// taken has a channel for each piece that is being written, which closes after that.
	taken map[File]chan struct{}
}

// take waits until nobody else is writing any of some pieces, but not for a write that seems to hang.
func (t *turns) take(files ...File) (release func()) {
	own := make(chan struct{})
	var late <-chan time.Time
	for isLate := false; ; {
		other := t.try(files, own, isLate)
		if other == nil {
			break
		}
		if late == nil {
			late = time.After(timing.Transfer)
		}
		select {
		case <-other:
		case <-late:
			isLate = true
		}
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, f := range files {
			if t.taken[f] == own {
				delete(t.taken, f)
			}
		}
		close(own)
	}
}

// try takes all the pieces and returns nil, or takes none and returns the channel of a write that is in the way.
func (t *turns) try(files []File, own chan struct{}, anyway bool) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(files, func(f File) bool { return t.taken[f] != nil }); i >= 0 && !anyway {
		return t.taken[files[i]]
	}
	for _, f := range files {
		t.taken[f] = own
	}
	return nil
}
