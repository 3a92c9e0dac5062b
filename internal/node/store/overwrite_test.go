package store

import (
	"errors"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestOverwriteChangesOnlyBytesThatAFileHas(t *testing.T) {
	s := must.Get(Open(t.TempDir(), 0))
	if s.Overwrite("note", 0, []byte("x")) == nil {
		t.Error("it writes to a file that is gone")
	}
	must.Do(errors.Join(s.Put("note", []byte("abcd")), s.Overwrite("note", 1, []byte("XY"))))
	if s.Overwrite("note", 3, []byte("ZZ")) == nil {
		t.Error("it writes beyond the end")
	}
	if got := string(must.Get(s.Get("note", nil))); got != "aXYd" {
		t.Error(got)
	}
}
