package daemon_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// What is left of bug 198. A trial with the same kits retained one round, and one of its disks joins a running ledger.
func TestADiskFromATrialDoesNotBringTheTrialsOrders(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "bug 198", "LOST: an order of the trial has expired round 1") {
		return
	}
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	stray, trialsDisk := c.Nodes()[0], filepath.Join(t.TempDir(), "data")
	retainOne := policy.Instruction{Amend: &policy.Amendment{RetainRounds: new(1)}}
	must.Get(operate.Order(ctx, clustertest.Operator(t, c), retainOne))
	awaitFile(ctx, t, c.Nodes(), filepath.Join("orders", policy.FirstModel, "0"), "retain")
	must.Do(c.Kill())
	must.Do(os.Rename(stray.DataDir, trialsDisk))
	for _, node := range c.Nodes() {
		must.Do(os.RemoveAll(node.DataDir))
		must.Get(exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsumd"), "init", "--kit", node.Dir).Output())
	}
	must.Do(c.Start(ctx))
	operator := clustertest.Operator(t, c)
	for n := round.Number(1); n <= 2; n++ {
		clustertest.Submit(t, c, uint64(n), 0, 1, 2, 3)
		must.Get(operator.Await(ctx, n, clustertest.Patience))
	}

	must.Do(c.Kill(stray.Name))
	must.Do(os.RemoveAll(stray.DataDir))
	must.Do(os.Rename(trialsDisk, stray.DataDir))
	must.Do(c.Launch(stray.Name))
	for clock.Sleep(ctx, timing.QuickRetry) {
		if _, err := operator.Conn(round.NodeName(c.Nodes()[1].Name)).Round(ctx, 1); refusal.Is(err, refusal.Expired) {
			t.Fatal("LOST: an order of the trial has expired round 1")
		}
	}
}
