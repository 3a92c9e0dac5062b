package history

import (
	"io"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestASlowerDuplicateLeavesTheLocalTensorsThatGotTheReceipt(t *testing.T) {
	d := Dir(t.TempDir())
	err := d.KeepLocal(1, "secret", func(slow io.Writer) error {
		must.Get(slow.Write([]byte("slow")))
		must.Do(d.KeepLocal(1, "secret", func(quick io.Writer) error { _, err := quick.Write([]byte("quick")); return err }))
		return refusal.New(refusal.Duplicate, "a test")
	})
	if kept := keptIn(d); !refusal.Is(err, refusal.Duplicate) || kept != "quick" {
		t.Errorf("the duplicate got %v, and the bank keeps %v", err, kept)
	}
}

func TestARepeatWithAChangedFileLeavesTheLocalTensorsThatCount(t *testing.T) {
	if knownbug.Stands(t, "bug 407", "has the changed file's") {
		return
	}
	d := Dir(t.TempDir())
	for _, code := range []refusal.Code{refusal.Unavailable, refusal.Duplicate} { // The first call's update counts.
		_ = d.KeepLocal(1, "secret", func(w io.Writer) error {
			must.Get(io.WriteString(w, string(code)))
			return refusal.New(code, "a test")
		})
	}
	if keptIn(d) != string(refusal.Unavailable) {
		t.Fatal("the bank has the changed file's local tensors")
	}
}

func keptIn(d Dir) (kept string) {
	must.Do(d.WithLocal([]string{"secret"}, func(local io.ReaderAt, _ round.Number) error {
		kept = string(must.Get(io.ReadAll(io.NewSectionReader(local, 0, 100))))
		return nil
	}))
	return kept
}
