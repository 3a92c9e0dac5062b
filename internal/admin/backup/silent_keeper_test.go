package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestABackupWithHolesNamesTheNodesThatMayFillThem(t *testing.T) {
	if testing.Short() {
		t.Skip("long: waits for the nodes to give up on a file")
	}
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.RetainRounds = 1
	c, ctx, dir := clustertest.Up(t, spec), clustertest.Context(t), t.TempDir()
	operator := clustertest.Operator(t, c)
	for n := range uint64(4) {
		clustertest.Submit(t, c, n+1, 0, 1, 2, 3)
		must.Get(operator.Await(ctx, round.Number(n+1), clustertest.Patience))
	}
	must.Do(c.Kill())
	for _, node := range c.Nodes() {
		must.Do(os.RemoveAll(filepath.Join(node.DataDir, "store", "manifests", "0", "1")))
	}
	must.Do(c.Start(ctx))
	must.Do(c.Kill("node-3"))
	said := strings.Join(must.Get(From(operator).Backup(ctx, dir)).Warnings, "\n")
	if !strings.Contains(said, "round 1") || !strings.Contains(said, "node-3, bring") {
		t.Errorf("node-3 may have the last copy, but the backup says: %s", said)
	}
}
