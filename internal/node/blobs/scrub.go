package blobs

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	// The scrub reads sound files again at about 20 MB/s, and rests between two sweeps.
	scrubBytesPerSecond = 20e6
	scrubRest           = 10 * time.Second
	// scrubSlowdown applies while pieces come in faster than the scrub reads.
	scrubSlowdown = 10
	// manifestsPerScrub keeps an archive of many years from delaying the other files.
	manifestsPerScrub = 32
)

// scrubQueue is how far the scrub has come. It outlasts a pass, so that every file
// has its turn however often the ledger changes.
type scrubQueue struct {
	files        []File
	resumeAt     time.Time
	nextManifest int
	buf          []byte
	written      int64 // the disk's count when the last file was read
}

// refill starts a new sweep if the last one has ended.
func (q *scrubQueue) refill(sound []File) {
	if len(q.files) > 0 {
		return
	}
	var manifests []File
	for _, f := range sound {
		if f.kind == manifest {
			manifests = append(manifests, f)
		} else {
			q.files = append(q.files, f)
		}
	}
	slices.Reverse(manifests) // with the oldest first, a new one moves no other
	for range min(manifestsPerScrub, len(manifests)) {
		q.nextManifest = (q.nextManifest + 1) % len(manifests)
		q.files = append(q.files, manifests[q.nextManifest])
	}
	q.resumeAt = time.Now().Add(scrubRest)
}

// scrub reads files from the queue, slowly, until the pass ends or damage is found.
// It only looks: a failed read goes into the inventory, and the next pass repairs the file.
func (s *Store) scrub(ctx context.Context, q *scrubQueue, headChanged <-chan struct{}, until time.Time) {
	for {
		if wait := min(time.Until(q.resumeAt), time.Until(until)); wait > 0 {
			clock.Await(ctx, headChanged, s.damageFound, wait)
		}
		if time.Now().Before(q.resumeAt) || len(q.files) == 0 {
			return
		}
		f, state := q.files[0], s.state()
		q.files = q.files[1:]
		if isUnneeded(state, f) || !s.Holds(f) {
			continue
		}
		data, err := s.Load(f, q.buf)
		if cap(data) > cap(q.buf) {
			q.buf = data
		}
		q.pauseAfter(len(data), s.disk.written.Load())
		if err != nil || isOver(ctx, headChanged) || time.Now().After(until) {
			return
		}
	}
}

func (q *scrubQueue) pauseAfter(bytesRead int, written int64) {
	pause := time.Duration(float64(bytesRead) / scrubBytesPerSecond * float64(time.Second))
	if written-q.written > int64(bytesRead) {
		pause *= scrubSlowdown
	}
	q.resumeAt, q.written = time.Now().Add(pause), written
}
