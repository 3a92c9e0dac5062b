package daemon_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// etcd lists its folder of snapshots every 30 s, to delete old files, and halts if it cannot.
func TestAFailedListingDoesNotEndTheNode(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	node := c.Nodes()[0]
	pid := node.Pid()
	awaitInLog := func(text string, times int) {
		for bytes.Count(must.Get(os.ReadFile(node.LogPath())), []byte(text)) < times {
			if node.Pid() != pid || !clock.Sleep(ctx, timing.Retry) {
				t.Fatal("the node exited after a failed listing")
			}
		}
	}
	repair := makeUnreadable(filepath.Join(node.Dir, kit.FederationFile)) // The disk still fails at the next start.
	for !bytes.Contains(must.Get(os.ReadFile(node.LogPath())), []byte("failed to purge snap")) {
		// The node may notice first that its database is missing, and fetch another.
		for _, dir := range must.Get(filepath.Glob(filepath.Join(node.DataDir, "ledger", "log-*", "member", "snap"))) {
			if node.Ready(ctx) == nil {
				_ = os.Rename(dir, dir+".away") // The next turn tries again.
			}
		}
		if !clock.Sleep(ctx, timing.Retry) {
			t.Fatal("etcd has not met the fault")
		}
	}
	awaitInLog("the disk fails to read what the node starts from", 2)
	repair()
	awaitInLog(`"msg":"started"`, 2)
	must.Do(c.WaitReady(ctx))
	must.Do(c.Kill(c.Nodes()[1].Name)) // The next order needs its vote.
	must.Get(operate.SetCap(ctx, clustertest.Operator(t, c), "bank-0001", 998))
}
