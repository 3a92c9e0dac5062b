package daemon_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestANodeWaitsForADiskThatFailsToReadItsKit(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Up(t, clustertest.Small()), clustertest.Context(t)
	node := c.Nodes()[0]
	must.Do(c.Kill(node.Name))
	file := filepath.Join(node.Dir, kit.FederationFile)
	must.Do(os.Rename(file, file+".sound"))
	must.Do(os.Symlink("/proc/self/mem", file)) // To read its start is an I/O error.
	must.Do(c.Launch(node.Name))
	for !bytes.Contains(must.Get(os.ReadFile(node.LogPath())), []byte("input/output error")) {
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			t.Fatal("the node does not say what it waits for")
		}
	}
	must.Do(os.Rename(file+".sound", file))
	if err := c.WaitReady(ctx, node.Name); err != nil {
		t.Errorf("the node did not go on by itself: %v", err)
	}
}
