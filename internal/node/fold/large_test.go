package fold

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
)

// Bug 292. With a billion parameters, a standby may put off its copy for a minute.
func TestALargeRoundsStandbyPutsOffTheLastSumOnlyIfItHasEveryPiece(t *testing.T) {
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
			if _, err := c.try(); err != nil { // The round may publish after this step, and no piece is gathered then.
				t.Fatal(err)
			}
			if hasMissedOne {
				x.expectSums(3, x.a, c)
			} else {
				x.expectSums(1, c)
			}
		})
	}
}
