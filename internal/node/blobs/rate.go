package blobs

import (
	"sync"
	"time"
)

// rateMemory is after how much writing the earlier writes count half.
const rateMemory = 10 * time.Second

// writeRate measures how fast a disk takes pieces while it has any to take. A queue does not lower that.
type writeRate struct {
	mu       sync.Mutex
	underWay int
	since    time.Time
	busy     time.Duration
	bytes    int64
}

func (r *writeRate) begin(bytes int) (end func()) {
	r.count(1, 0)
	return func() { r.count(-1, bytes) }
}

func (r *writeRate) count(writes, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay > 0 {
		r.busy += time.Since(r.since)
	}
	r.underWay, r.since, r.bytes = r.underWay+writes, time.Now(), r.bytes+int64(bytes)
	if r.busy > rateMemory {
		r.busy, r.bytes = r.busy/2, r.bytes/2
	}
}

// WriteTime is how long the disk has lately needed for so many bytes of pieces, or 0 if it has had none.
func (s *Store) WriteTime(bytes int64) time.Duration {
	r := &s.disk.rate
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes == 0 {
		return 0
	}
	return time.Duration(float64(r.busy) * float64(bytes) / float64(r.bytes))
}
