package blobs

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestAReaderDoesNotWaitForAReadThatHangs(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		f := Shard{1, 0}.Result(hash)
		x.remote[f] = content
		disk.Intercept(func(blobstest.Operation, string) error { <-t.Context().Done(); return nil })
		if data, err := x.ReadResult(t.Context(), f); err != nil || string(data) != string(content) {
			t.Errorf("got %q, %v", data, err)
		}
	})
}

func TestANodeWhoseReadsHangDoesNotKeepAnotherWaitingForAFile(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		disk.Intercept(func(blobstest.Operation, string) error { <-t.Context().Done(); return nil })
		answers := make(chan error, 2)
		for range 2 {
			go func() { _, err := x.File(1, 0, hash); answers <- err }()
			time.Sleep(2 * timing.DiskHung)
		}
		if len(answers) == 0 || !refusal.Is(<-answers, refusal.Unavailable) {
			t.Error("the second call should be refused as unavailable")
		}
	})
}
