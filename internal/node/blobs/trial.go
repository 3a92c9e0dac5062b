package blobs

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const trialFile = "trial"

// Trial stores data and reads it back, so that another node can time this one's disk.
// Callers that overlap share one attempt, since each would add to a slow disk's queue.
func (s *Store) Trial(data []byte) error {
	_, err, _ := s.trials.Do("", func() (any, error) {
		// It bypasses the record of failed writes, which is about files that matter.
		if err := s.disk.Put(trialFile, data); err != nil {
			return nil, err
		}
		read, err := s.disk.Get(trialFile, nil)
		if err == nil && !bytes.Equal(read, data) {
			err = errors.New("it read back other bytes")
		}
		return nil, errors.Join(err, s.disk.Remove(trialFile))
	})
	if err != nil {
		return refusal.New(refusal.Unavailable, "the disk of %s failed a trial: %v", s.self, err)
	}
	return nil
}

// reads tells a disk that has stopped answering reads from one that is busy,
// on which some read or other is always ending.
type reads struct {
	mu       sync.Mutex
	underWay int
	// owedSince is when a read last ended or, if none was under way then, when the next began.
	owedSince time.Time
}

func (r *reads) add(delta int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay == 0 || delta < 0 {
		r.owedSince = time.Now()
	}
	r.underWay += delta
}

func (d *disk) Get(name string, buf []byte) ([]byte, error) {
	d.reads.add(1)
	defer d.reads.add(-1)
	return d.Disk.Get(name, buf)
}

// ReadSilence is how long the disk has had something to read, and finished nothing.
// The scrub keeps reading on an idle node.
func (s *Store) ReadSilence() time.Duration {
	r := &s.disk.reads
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay == 0 {
		return 0
	}
	return time.Since(r.owedSince)
}
