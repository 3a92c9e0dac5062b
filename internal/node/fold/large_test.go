package fold

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
)

// Bug 292. The round waits for that copy.
func TestALargeRoundsStandbyCopiesTheLastSumAtOnce(t *testing.T) {
	for _, hasMissedOne := range []bool{false, true} {
		withCluster(t, func(t *testing.T, x *cluster) {
			c := x.c
			c.Files = blobs.New(blobs.Config{Self: c.name, View: c.View, Disk: c.disk, Peers: x, Log: c.Log, LargeBytes: 1})
			x.upload(1, x.a, x.b) // Its sum stands for this one.
			x.checkpoint()
			x.work(x.a, x.b, c)
			x.upload(2, x.a, x.b, c)
			if hasMissedOne {
				x.upload(3, x.a, x.b)
			}
			x.close()
			x.work(x.a, x.b)
			if _, err := c.try(); err != nil {
				t.Fatal(err)
			}
			if hasMissedOne {
				x.expectSums(3, x.a, c)
			} else {
				x.expectSums(2, x.a, c)
			}
		})
	}
}
