package blobs

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/round"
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
