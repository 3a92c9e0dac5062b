package aggregator

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestARoundDoesNotWaitForAReplicaThatAnswersAndIsSlow(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 5, banks: 2, quorum: 2, diskBytes: ampleDisk, before: asBusy}, func(x *wholeNodes) {
		x.disks["node-3"].sumSlowdown.Store(int64(time.Minute))
		began := time.Now()
		x.mustSubmit(1, 0, 1)
		if !x.within(time.Hour, func() bool { return x.state().Latest == 1 }) || time.Since(began) > 10*time.Second {
			x.Errorf("the round took %v", time.Since(began))
		}
		x.mustRead(1)
	})
}

func TestNoReplicaIsSetAsideIfAllAreSlow(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 5, banks: 2, quorum: 2, diskBytes: ampleDisk, before: asBusy}, func(x *wholeNodes) {
		for _, disk := range x.disks {
			disk.sumSlowdown.Store(int64(2 * time.Second))
		}
		x.mustSubmit(1, 0, 1)
		x.mustRetire(1)
		if slices.ContainsFunc(x.state().Nodes, func(n round.Node) bool { return n.Lapses > 0 }) {
			x.Errorf("a node was set aside: %+v", x.state().Nodes)
		}
	})
}

func TestRoundsRetireWithoutANodeThatIsOnlyQuiet(t *testing.T) {
	for i := range 4 {
		shape := clusterShape{nodes: 4, banks: 2, quorum: 2, diskBytes: ampleDisk, before: func(x *wholeNodes) {
			x.genesis.Settings.ReplaceAfter = 24 * time.Hour
		}}
		withWholeNodes(t, shape, func(x *wholeNodes) {
			time.Sleep(5 * time.Second)
			x.stop(nodeName(i))
			x.mustSubmit(1, 0, 1)
			x.mustRetire(1)
			if node, _ := x.state().Node(nodeName(i)); node.Down || !node.Quiet {
				x.Errorf("the node is %+v", node)
			}
		})
	}
}
