package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestALinkReplacesAFileAndOutlivesItsFirstName(t *testing.T) {
	s := must.Get(Open(t.TempDir(), 0))
	if s.Link("b/second", "a/first") == nil {
		t.Error("a file that does not exist was linked")
	}
	must.Do(s.Put("a/first", []byte("sum")))
	must.Do(s.Put("b/second", []byte("rot")))
	must.Do(s.Link("b/second", "a/first"))
	must.Do(s.Link("b/second", "a/first"))
	must.Do(s.Remove("a"))
	if got := must.Get(s.Get("b/second", nil)); string(got) != "sum" {
		t.Errorf("the second name has %q", got)
	}
	if left := must.Get(os.ReadDir(filepath.Join(s.root, "b"))); len(left) != 1 {
		t.Errorf("the folder has %v", left)
	}
}
