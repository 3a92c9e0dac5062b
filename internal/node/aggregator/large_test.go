package aggregator

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (x *wholeNodes) mustRetire(n round.Number) {
	x.Helper()
	if !x.within(mendingTime, func() bool { return x.state().Rounds[n].Phase == round.Retired }) {
		x.Fatalf("the result of round %d does not reach three disks\n%s", n, x.describe())
	}
}

func (d *boundedDisk) bytesOf(text string) (bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, data := range d.files {
		if strings.Contains(name, text) {
			bytes += len(data)
		}
	}
	return bytes
}

func TestEachDiskWritesALargeResultOnce(t *testing.T) {
	shape := clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk, before: asLarge(0)}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		var sums, results atomic.Int64
		for _, disk := range x.disks {
			disk.failWith(func(write bool, name string) error {
				if write && strings.Contains(name, "partials") {
					sums.Add(1)
				} else if write && strings.Contains(name, "results") {
					results.Add(1)
				}
				return nil
			})
		}
		x.mustSubmit(1, 0, 1)
		x.mustRetire(1)
		if want := int64(round.Replicas * x.state().Rounds[1].Shards()); sums.Load() != want || results.Load() != want {
			x.Errorf("%d sums and %d recipes were written, want %d of each", sums.Load(), results.Load(), want)
		}
	})
}

func TestALargeResultIsMendedFromAnyOneDiskAndStaysSmall(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			shape := clusterShape{nodes: nodes, banks: 4, quorum: 4, groupBanks: 2, diskBytes: ampleDisk, before: asLarge(0)}
			withWholeNodes(t, shape, func(x *wholeNodes) {
				x.mustSubmit(1, firstBanks(4)...)
				x.mustRetire(1)
				time.Sleep(time.Minute)
				replicas := x.state().Rounds[1].ResultReplicas[0]
				x.disks[replicas[0]].rot("results")
				x.lose(replicas[1])
				time.Sleep(time.Minute)
				x.mustSettle()
				x.lose(replicas[1], replicas[2])
				x.mustSettle()
				x.stop(x.all()...)
				x.start(x.all()...)
				x.mustRead(1)
				stored := 0
				for _, disk := range x.disks {
					stored += disk.bytesOf("results")
				}
				if sums := round.Replicas * updateBytes; stored < sums || stored > sums*11/10 {
					x.Errorf("the disks have %d bytes of results, and three copies of the sum are %d", stored, sums)
				}
			})
		})
	}
}

func TestAResultsSumSharesItsFileWithTheLastPartialSum(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.mustSubmit(1, 0)
		var written sync.Map
		for _, disk := range x.disks {
			disk.failWith(func(write bool, name string) error {
				if write && strings.Contains(name, "results") {
					written.Store(path.Base(name), true)
				}
				return nil
			})
		}
		x.mustSubmit(1, 1)
		x.mustRetire(1)
		for _, result := range x.state().Rounds[1].Results {
			if _, isWritten := written.Load(result.Sum.String()); isWritten && result.Sum != result.Aggregate {
				x.Errorf("the sum %s was written a second time", result.Sum)
			}
			if _, isWritten := written.Load(result.Aggregate.String()); !isWritten {
				x.Errorf("the aggregate %s was not written", result.Aggregate)
			}
		}
	})
}
