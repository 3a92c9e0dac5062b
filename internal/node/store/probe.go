package store

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	probeFile = temporaryPrefix + "probe"
)

// ProbeDisk syncs one byte every few seconds until ctx ends, so that Silence
// can tell of a disk that hangs while the store is idle.
func (s *Store) ProbeDisk(ctx context.Context) {
	for clock.Sleep(ctx, timing.DiskProbeEvery) {
		s.silence.Begin()
		// A failure is an answer too, and those who write will meet it themselves.
		if f, err := os.OpenFile(filepath.Join(s.root, probeFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_, _ = f.WriteAt([]byte{'\n'}, 0)
			_ = f.Sync()
			f.Close()
		}
		s.silence.End()
	}
}

// Silence returns how long the disk has had ProbeDisk's byte to write, and has
// finished neither that nor anything else.
func (s *Store) Silence() time.Duration {
	return s.silence.Length()
}
