package daemon_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/node/daemon"
	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A second container on the same volume has ports of its own, as this copy of the kit has.
func TestASecondProcessIsKeptOffARunningNodesDataFolder(t *testing.T) {
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	node, second := c.Nodes()[0], t.TempDir()
	for _, file := range must.Get(os.ReadDir(node.Dir)) {
		if file.Type().IsRegular() && !strings.HasPrefix(file.Name(), ".") {
			content := must.Get(os.ReadFile(filepath.Join(node.Dir, file.Name())))
			must.Do(os.WriteFile(filepath.Join(second, file.Name()), content, 0o600))
		}
	}
	config := node.NodeConfig
	const anyPort = "127.0.0.1:0"
	config.Listen, config.AdminListen = anyPort, anyPort
	config.Ledger.ListenClient, config.Ledger.ListenPeer = anyPort, anyPort
	must.Do(config.Write(second))

	wantRefusal := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "another process is using "+node.DataDir) {
			t.Fatalf("%s beside the running node: %v", what, err)
		}
	}
	wantRefusal("an override", daemon.Override(second, voter.Overriding{Gone: []string{"node-2", "node-3"}}, nil))
	wantRefusal("a second node", daemon.Run(clustertest.Context(t), second, slog.New(slog.DiscardHandler)))

	// The lock ends with its process.
	must.Do(c.Kill(node.Name))
	must.Do(c.Start(clustertest.Context(t), node.Name))
}

// Bug 224. A process on another machine deletes the sign of a node that seems dead. Here it then ends at once.
func TestANodeStartsAfreshWhenAnotherProcessHasTakenItsDataFolder(t *testing.T) {
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	ctx := clustertest.Context(t)
	signs := func() []string { return must.Get(filepath.Glob(filepath.Join(c.Nodes()[0].DataDir, "in-use-*"))) }
	if len(signs()) != 1 {
		t.Fatalf("a running node has the signs %q", signs())
	}
	must.Do(os.Remove(signs()[0]))
	for len(signs()) == 0 {
		if !clock.Sleep(ctx, timing.QuickRetry) {
			t.Fatal("the node runs on without its sign")
		}
	}
	must.Do(c.WaitReady(ctx))
}
