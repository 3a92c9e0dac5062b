package daemon_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestANodeWhoseStoreIsDeletedSaysSoAndComesBackWithARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c, ctx := clustertest.Up(t, clustertest.Small()), clustertest.Context(t)
	node := c.Nodes()[0]
	must.Do(os.Rename(filepath.Join(node.DataDir, "store"), filepath.Join(t.TempDir(), "deleted")))
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	for node.Ready(ctx) == nil && clock.Sleep(ctx, timing.Retry) {
	}
	if said := fmt.Sprint(node.Ready(ctx)); !strings.Contains(said, "store is gone") {
		t.Fatalf("the node says: %s", said)
	}
	must.Do(c.Kill(node.Name))
	must.Do(c.Start(ctx))
	for node.Ready(ctx) != nil && clock.Sleep(ctx, timing.Retry) {
	}
	must.Do(node.Ready(ctx))
}
