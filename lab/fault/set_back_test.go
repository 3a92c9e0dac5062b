package fault_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Bug 7. Two disks of three go back, and the third node has missed round 2. Its log is the newest,
// but it had seen the other two get further than their disks now say.
func TestTwoOldDisksOfThreeThatTheThirdKnowsToBeOldStopTheLedger(t *testing.T) {
	w := newWorld(t, 3, workload.Kill, workload.Rollback)
	w.settled()
	w.must(w.rig.Snapshot("node-1", "node-2"))
	ledgerOf := func(node string) etcdfiles.Folder { return etcdfiles.Folder(filepath.Join(w.dataDir(node), "ledger")) }
	copied := map[string]recovery.Position{}
	for _, node := range []string{"node-1", "node-2"} {
		w.poll("its log can be read", func() bool {
			c, err := ledgerOf(node).Load() // It may fail while etcd writes.
			if err == nil {
				copied[node] = c.Log.Last()
			}
			return err == nil && c.Damage == nil
		})
	}
	w.wholeRound(1)
	w.poll("node-3 has noted how far the others are", func() bool {
		var noted struct{ Held map[string]recovery.Position }
		w.must(ledgerOf("node-3").ReadNote("peers", &noted))
		return noted.Held["node-1"].After(copied["node-1"]) && noted.Held["node-2"].After(copied["node-2"])
	})
	startIgnorant := w.apply(workload.Kill, "node-3")
	w.wholeRound(2)
	w.apply(workload.Rollback, "node-1", "node-2")()
	startIgnorant()
	w.poll("the voters say why they wait", func() bool {
		if s, err := w.operator.Conn("node-1").Status(w.briefly(time.Second)); err == nil {
			t.Fatalf("LOST: the latest round has gone back from 2 to %d", s.LatestPublished)
		}
		return strings.Contains(w.curl("node-1", "/readyz"), "node-1, node-2 have lost entries")
	})
	w.operate("recover", "--first-round=100", "--yes")
	w.resumeAt(100)
	w.check(1)
	w.wholeRound(100)
}
