package fault_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Bug 7. Two founders get back their disks from before the cluster grew, and the third has been down since.
// None of the three knows of the two new voters, which have every write and are calling them.
func TestFoundersWithDisksFromBeforeTheClusterGrewHearTheNewVoters(t *testing.T) {
	w := newWorld(t, 3, workload.Kill, workload.Rollback)
	w.settled()
	founders := w.cluster.Nodes()
	federation := must.Get(kit.ReadFederation(founders[0].Dir))
	var configs []kit.NodeConfig
	for _, n := range founders {
		configs = append(configs, must.Get(kit.ReadNodeConfig(n.Dir)))
	}
	w.must(w.rig.Snapshot("node-1", "node-2"))
	startThird := w.apply(workload.Kill, "node-3")
	for range 2 {
		w.must(w.cluster.Start(w.ctx, must.Get(w.cluster.AddNode("")).Name))
	}
	// AddNode rewrites every kit on this machine. A real node's kit is on another.
	for i, config := range configs {
		w.must(federation.Write(founders[i].Dir))
		w.must(config.Write(founders[i].Dir))
	}
	w.until("a new node votes", func(s *api.Status) bool { return len(s.WithLedgerRole("leader", "voter")) > 2 })
	w.wholeRound(1)
	w.submit(2, 0, 1)

	startTwo := w.apply(workload.Rollback, "node-1", "node-2")
	startThird()
	startTwo()
	w.poll("node-1 answers", func() bool {
		s, err := w.operator.Conn("node-1").Status(w.ctx)
		if err == nil && (s.LatestPublished != 1 || s.Receipts != 2) {
			t.Fatalf("LOST: the latest round is %d, and the open one has %d receipts", s.LatestPublished, s.Receipts)
		}
		return err == nil
	})
	w.submit(2, 2, 3)
	w.check(2)
}
