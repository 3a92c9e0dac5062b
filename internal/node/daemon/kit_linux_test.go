package daemon_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestANodeWaitsForADiskThatFailsToReadItsKit(t *testing.T) {
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	node := c.Nodes()[0]
	must.Do(c.Kill(node.Name))
	startWithUnreadable(t, c, node, filepath.Join(node.Dir, kit.FederationFile))
}

// A founder has its genesis in its data folder until its first start.
func TestAFounderWaitsForADiskThatFailsToReadItsGenesis(t *testing.T) {
	t.Parallel()
	c := clustertest.Create(t, clustertest.Small())
	nodes := c.Nodes()
	startWithUnreadable(t, c, nodes[0], filepath.Join(nodes[0].DataDir, kit.GenesisFile), nodes[1].Name, nodes[2].Name)
}

func TestANodeWaitsForADiskThatFailsToReadItsLedgerFolder(t *testing.T) {
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	node := c.Nodes()[0]
	must.Do(c.Kill(node.Name))
	peers := filepath.Join(node.DataDir, "ledger", "peers")
	must.Do(must.Get(os.OpenFile(peers, os.O_CREATE, 0o600)).Close()) // The node may not have written it yet.
	startWithUnreadable(t, c, node, peers)
}

// startWithUnreadable starts a node while a file fails to be read. It then mends that, and starts the others.
func startWithUnreadable(t *testing.T, c *devcluster.Cluster, node devcluster.Node, file string, others ...string) {
	ctx := clustertest.Context(t)
	repair := makeUnreadable(file)
	must.Do(c.Launch(node.Name))
	for !bytes.Contains(must.Get(os.ReadFile(node.LogPath())), []byte("input/output error")) {
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			t.Fatal("the node does not say what it waits for")
		}
	}
	repair()
	for _, name := range others {
		must.Do(c.Launch(name))
	}
	if err := c.WaitReady(ctx, node.Name); err != nil {
		t.Errorf("the node did not go on by itself: %v", err)
	}
}

func makeUnreadable(file string) (repair func()) {
	must.Do(os.Rename(file, file+".sound"))
	must.Do(os.Symlink("/proc/self/mem", file)) // To read its start is an I/O error.
	return func() { must.Do(os.Rename(file+".sound", file)) }
}
