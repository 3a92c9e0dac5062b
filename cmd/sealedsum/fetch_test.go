package main

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAFetchDeletesOnlyWhatKilledFetchesLeftOfItsFile(t *testing.T) {
	dir, old := t.TempDir(), time.Now().Add(-time.Hour)
	files := []struct {
		name    string
		written time.Time
		stays   bool
	}{
		{"base[1]." + rand.Text(), old, false},
		{"base[1]." + rand.Text(), time.Now().Add(time.Hour), true},
		{"base1." + rand.Text(), old, true},
		{"base[1].OLD", old, true},
	}
	for _, f := range files {
		must.Do(os.WriteFile(filepath.Join(dir, f.name), nil, 0o600))
		must.Do(os.Chtimes(filepath.Join(dir, f.name), f.written, f.written))
	}
	must.Do(writeAtomically(filepath.Join(dir, "base[1]"), func(io.Writer) error { return nil }))
	for _, f := range files {
		if durable.MayExist(filepath.Join(dir, f.name)) != f.stays {
			t.Errorf("%s should stay: %v", f.name, f.stays)
		}
	}
}
