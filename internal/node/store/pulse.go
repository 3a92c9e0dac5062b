package store

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	pulseFile = temporaryPrefix + "pulse"
)

// pulse tells a disk that has stopped from one that is busy. A piece may wait
// long for its turn on a busy disk, but some write or other is always ending.
type pulse struct {
	mu sync.Mutex
	// owedSince is when the probe under way began or, if later, when a write last
	// ended. It is zero between probes.
	owedSince time.Time
}

func (p *pulse) set(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owedSince = t
}

// beat notes that a write has reached the disk.
func (p *pulse) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.owedSince.IsZero() {
		p.owedSince = time.Now()
	}
}

// TakePulse syncs one byte every few seconds until ctx ends, so that Silence
// can tell of a disk that hangs while the store is idle.
func (s *Store) TakePulse(ctx context.Context) {
	for clock.Sleep(ctx, timing.DiskProbeEvery) {
		s.pulse.set(time.Now())
		// A failure is an answer too, and those who write will meet it themselves.
		if f, err := os.OpenFile(filepath.Join(s.root, pulseFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_, _ = f.WriteAt([]byte{'\n'}, 0)
			_ = f.Sync()
			f.Close()
		}
		s.pulse.set(time.Time{})
	}
}

// Silence returns how long the disk has had TakePulse's byte to write, and has
// finished neither that nor anything else.
func (s *Store) Silence() time.Duration {
	s.pulse.mu.Lock()
	defer s.pulse.mu.Unlock()
	if s.pulse.owedSince.IsZero() {
		return 0
	}
	return time.Since(s.pulse.owedSince)
}
