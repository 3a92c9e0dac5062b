package durable_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAFailedWriteLeavesOnlyTheOldFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "secret")
	for _, text := range []string{"the first", "second"} {
		if err := durable.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := durable.Replace(path, 0o600, func(w io.Writer) error {
		io.WriteString(w, "half of the thi")
		return io.ErrUnexpectedEOF
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
	text, mode, files := must.Get(os.ReadFile(path)), must.Get(os.Stat(path)).Mode(), must.Get(os.ReadDir(dir))
	if string(text) != "second" || mode != 0o600 || len(files) != 1 {
		t.Errorf("it holds %q with mode %v, and the folder has %v", text, mode, files)
	}
}
