package history

import (
	"io"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestASlowerDuplicateLeavesTheLocalTensorsThatGotTheReceipt(t *testing.T) {
	d := Dir(t.TempDir())
	err := d.KeepLocal(1, "secret", func(slow *LocalDraft) error {
		must.Get(slow.Write([]byte("slow")))
		must.Do(d.KeepLocal(1, "secret", func(w *LocalDraft) error { _, err := w.Write([]byte("quick")); return err }))
		must.Do(slow.KeepFor(round.Nonce{1}))
		return refusal.New(refusal.Duplicate, "a test")
	})
	if kept := keptIn(d); !refusal.Is(err, refusal.Duplicate) || kept != "quick" {
		t.Errorf("the duplicate got %v, and the bank keeps %v", err, kept)
	}
}

// signAndEnd is a submit that signs its claim, and then ends with a refusal.
func signAndEnd(d Dir, n round.Number, nonce round.Nonce, local string, code refusal.Code) {
	_ = d.KeepLocal(n, "secret", func(w *LocalDraft) error {
		must.Get(io.WriteString(w, local))
		must.Do(w.KeepFor(nonce))
		return refusal.New(code, "a test")
	})
}

func TestARepeatWithAChangedFileLeavesTheLocalTensorsThatCount(t *testing.T) {
	d, receipt := Dir(t.TempDir()), &api.Receipt{}
	receipt.Round, receipt.Nonce = 1, round.Nonce{1}
	signAndEnd(d, 1, receipt.Nonce, "counts", refusal.Unavailable)
	signAndEnd(d, 1, round.Nonce{2}, "second", refusal.Unavailable)
	must.Do(d.KeepReceipt(receipt, time.Time{}))
	signAndEnd(d, 1, round.Nonce{3}, "third", refusal.Duplicate)
	if kept, files := keptIn(d), must.Get(d.files(localDir, "")); kept != "counts" || len(files) != 1 {
		t.Fatalf("the bank keeps %q, in the files %v", kept, files)
	}
}

func TestADraftThatDoesNotCountReplacesNothing(t *testing.T) {
	d := Dir(t.TempDir())
	signAndEnd(d, 1, round.Nonce{1}, "counts", refusal.Unavailable)
	must.Do(d.SettleLocal(1, round.Nonce{1}))
	signAndEnd(d, 2, round.Nonce{2}, "late", refusal.RoundClosed)
	d.NoteLocalIsNewest(3)
	kept, drafts := keptIn(d), must.Get(d.files(localDir, sentSuffix))
	if upTo := must.Get(d.LocalIsNewestUpTo()); kept != "counts" || len(drafts) > 0 || upTo != 3 {
		t.Fatalf("up to round %d the bank keeps %q, and the drafts %v", upTo, kept, drafts)
	}
}

func keptIn(d Dir) (kept string) {
	must.Do(d.WithLocal([]string{"secret"}, func(local io.ReaderAt, _ round.Number) error {
		kept = string(must.Get(io.ReadAll(io.NewSectionReader(local, 0, 100))))
		return nil
	}))
	return kept
}
