package aggregator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// failReads has a disk fail every read of a round's files that it has.
func (x *wholeNodes) failReads(node round.NodeName) {
	disk := x.disks[node]
	disk.failWith(func(write bool, name string) error {
		if !write && strings.HasPrefix(name, "rounds/") && disk.files[name] != nil {
			return errors.New("input/output error")
		}
		return nil
	})
}

func TestADiskThatFailsItsReadsIsUnfitUntilItHeals(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1)
		x.mustRetire(1)
		x.failReads("node-1")
		node := must.Get(x.node("node-1"))
		node.Blobs.Reread()
		for range 20 {
			time.Sleep(3 * time.Second)
			if h := node.Status.Health(); !strings.Contains(h.Problem, "cannot read") || h.Unfinished == 0 {
				x.Fatalf("its problem is %q, and %d files are unfinished", h.Problem, h.Unfinished)
			}
		}
		x.disks["node-1"].failWith(nil)
		if !x.within(time.Minute, func() bool { return node.Status.Health().Unfinished == 0 }) {
			x.Errorf("it has healed, and its problem is %q", node.Status.Health().Problem)
		}
	})
}

func TestACopyThatCannotBeReadDoesNotCountForAReceipt(t *testing.T) {
	shape := openRoundOf(1)
	shape.nodes = 4
	withWholeNodes(t, shape, func(x *wholeNodes) {
		replicas := x.state().Rounds[1].Groups[0][0]
		x.failReads(replicas.Standby())
		x.takeReceipt(0)
		x.lose(replicas.Active()...)
		x.mustSubmit(1, 1)
		x.mustRead(1)
	})
}

func TestReceiptsGoOnThoughADiskGarblesEveryRead(t *testing.T) {
	withWholeNodes(t, openRoundOf(1), func(x *wholeNodes) {
		disk := x.disks["node-3"]
		disk.failWith(func(write bool, name string) error {
			if !write && strings.HasPrefix(name, "rounds/") {
				clear(disk.files[name])
			}
			return nil
		})
		if waited := x.takeReceipt(0); waited > time.Minute {
			x.Errorf("the bank waited %s", waited)
		}
		if problem := must.Get(x.node("node-3")).Status.Health().Problem; !strings.Contains(problem, "cannot read") {
			x.Errorf("the node's problem is %q", problem)
		}
	})
}
