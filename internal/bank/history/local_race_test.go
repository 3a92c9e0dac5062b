package history

import (
	"io"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestASlowerDuplicateLeavesTheLocalTensorsThatGotTheReceipt(t *testing.T) {
	d := Dir(t.TempDir())
	err := d.KeepLocal(1, "secret", func(slow io.Writer) error {
		must.Get(slow.Write([]byte{5}))
		must.Do(d.KeepLocal(1, "secret", func(quick io.Writer) error { _, err := quick.Write([]byte{1}); return err }))
		return refusal.New(refusal.Duplicate, "a test")
	})
	kept := make([]byte, 1)
	must.Do(d.WithLocal([]string{"secret"}, func(local io.ReaderAt, _ round.Number) error {
		_, err := io.ReadFull(io.NewSectionReader(local, 0, 1), kept)
		return err
	}))
	if !refusal.Is(err, refusal.Duplicate) || kept[0] != 1 {
		t.Errorf("the duplicate got %v, and the bank keeps %v", err, kept)
	}
}
