package blobs

import (
	"bytes"
	"errors"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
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

func (d *disk) Get(name string, buf []byte) ([]byte, error) {
	d.reads.Begin()
	defer d.reads.End()
	defer d.reading.begin(name)()
	data, err := d.Disk.Get(name, buf)
	if isUnknown(err) && !durable.IsShortage(err) {
		d.failedReads.Add(1)
	}
	return data, err
}

// ReadSilence is how long the disk has had something to read, and finished nothing.
// The scrub keeps reading on an idle node.
func (s *Store) ReadSilence() time.Duration {
	return s.disk.reads.Length()
}
