package base

import (
	"os"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAStateThatCannotBeReadIsNotDeleted(t *testing.T) {
	st := Store(t.TempDir())
	s := first(st)
	must.Do(s.file.Close())
	s.file = must.Get(os.OpenFile(s.path, os.O_WRONLY, 0))
	if s.Verify() == nil {
		t.Fatal("the read did not fail")
	}
	must.Do(s.Close())
	if len(st.List()) != 1 {
		t.Error("one failed read has cost the base")
	}
}

func TestNoStateIsDeletedWhileANoteOfItsUseCannotBeRead(t *testing.T) {
	st := Store(t.TempDir())
	for _, name := range []Name{{Round: 1}, {Round: 2}, {Round: 3}} {
		must.Do(os.WriteFile(st.path(name.String()), nil, 0o600))
	}
	must.Do(os.Mkdir(st.path(string(TrainedFrom)), 0o700))
	st.Prune()
	if len(st.List()) != 3 {
		t.Error("a state that may be in use was deleted")
	}
}
