package daemon_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAVoterOutlivesADatabaseThatIsCutShort(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "bug 213", "the node ended when its database was cut short") {
		return
	}
	// Whether a cut ends the node depends on which page etcd touches next. It does in most clusters.
	for range 15 {
		c := clustertest.Up(t, clustertest.Small())
		node, operator := c.Nodes()[0], clustertest.Operator(t, c)
		for _, file := range must.Get(filepath.Glob(filepath.Join(node.DataDir, "ledger", "log-*", "member", "snap", "db"))) {
			must.Do(os.Truncate(file, 0))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for i := uint64(0); clock.Sleep(ctx, 50*time.Millisecond); i++ {
			_, _ = operate.SetCap(ctx, operator, "bank-0001", 998+i%2) // This only gives the ledger writes to apply.
			if c.Pid(node.Name) == 0 {
				t.Fatal("the node ended when its database was cut short")
			}
		}
		must.Do(c.Kill())
	}
}
