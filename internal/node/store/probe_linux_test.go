package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// A pipe in the place of the probe's file holds it up, as a long queue would.
func TestBusyDiskIsNotSilent(t *testing.T) {
	s := open(t, t.TempDir())
	pipe := filepath.Join(s.root, probeFile)
	if err := unix.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	go s.ProbeDisk(t.Context())
	for _, write := range []func(string, []byte) error{s.Put, s.Pack("p").Put} {
		for s.Silence() < 100*time.Millisecond {
			time.Sleep(10 * time.Millisecond)
		}
		began := time.Now()
		if err := write("r/p/a", []byte("x")); err != nil {
			t.Fatal(err)
		}
		if silence := s.Silence(); silence > time.Since(began) {
			t.Errorf("silent for %s, though a write has just ended", silence)
		}
	}
	defer must.Get(os.Open(pipe)).Close()
	for s.Silence() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}
