package daemon_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Bug 198. A trial with the same kits retained one round and revoked a bank, and one of its disks comes back.
func TestADiskFromATrialDoesNotBringTheTrialsOrders(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	for _, how := range []string{
		"into a running cluster", "without its marker", "with only its log to go by", "with nothing to go by",
		"overridden, after a full stop",
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
			stray, trialsDisk := c.Nodes()[0], filepath.Join(t.TempDir(), "data")
			sealedsumd := func(args ...string) {
				must.Get(exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsumd"), args...).Output())
			}
			trial := clustertest.Operator(t, c)
			must.Get(operate.Amend(ctx, trial, policy.Amendment{RetainRounds: new(1), ExpireNow: true}))
			must.Get(operate.Revoke(ctx, trial, round.Revocation{Role: "bank", Name: "bank-0001"}))
			awaitFile(ctx, t, c.Nodes(), filepath.Join("orders", policy.FirstModel, "0"), "revoke")
			markers := filepath.Join(stray.DataDir, "founding-*")
			for len(must.Get(filepath.Glob(markers))) == 0 && clock.Sleep(ctx, timing.QuickRetry) {
			}
			must.Do(c.Kill())
			switch how {
			case "without its marker": // as the first release left it
				must.Do(os.Remove(must.Get(filepath.Glob(markers))[0]))
			case "with only its log to go by": // The note of the voters is up to a second behind.
				must.Do(os.Remove(must.Get(filepath.Glob(markers))[0]))
				must.Do(os.RemoveAll(filepath.Join(stray.DataDir, "ledger", "peers")))
			case "with nothing to go by":
				must.Do(os.Remove(must.Get(filepath.Glob(markers))[0]))
				must.Do(os.RemoveAll(filepath.Join(stray.DataDir, "ledger")))
			case "overridden, after a full stop": // Its log then has a later epoch, and names no other voter.
				sealedsumd(clustertest.WithPermit(t, c,
					"override", "--kit", stray.Dir, "--gone", "node-2,node-3", "--first-round=100")...)
				must.Do(c.Start(ctx, stray.Name))
				must.Do(c.Kill())
			}
			must.Do(os.Rename(stray.DataDir, trialsDisk))
			for _, node := range c.Nodes() {
				must.Do(os.RemoveAll(node.DataDir))
				must.Do(os.RemoveAll(filepath.Join(node.Dir, "founded"))) // as in another copy of the kit
				sealedsumd("init", "--kit", node.Dir)
			}
			must.Do(c.Start(ctx))
			operator := clustertest.Operator(t, c)
			play := func(n round.Number) {
				clustertest.Submit(t, c, uint64(n), 0, 1, 2, 3)
				must.Get(operator.Await(ctx, n, clustertest.Patience))
			}
			play(1)
			play(2)

			stopped := []string{stray.Name}
			if strings.HasSuffix(how, "full stop") {
				stopped = []string{"node-1", "node-2", "node-3"}
			}
			must.Do(c.Kill(stopped...))
			must.Do(os.RemoveAll(stray.DataDir))
			must.Do(os.Rename(trialsDisk, stray.DataDir))
			must.Do(c.Launch(stopped...))
			if len(stopped) > 1 {
				awaitReadiness(ctx, t, c.Nodes()[1], "is from one time and that of node-1 from the other")
			} else {
				awaitReadiness(ctx, t, stray, "founded twice")
				play(3) // The others go on, with the bank that the trial revoked.
			}

			must.Do(c.Kill(stray.Name))
			must.Do(os.RemoveAll(stray.DataDir))
			must.Do(c.Start(ctx, stray.Name))
			if orders := must.Get(operator.Orders(ctx)); len(orders) > 0 {
				t.Errorf("the ledger has %d of the trial's orders", len(orders))
			}
			if _, err := operator.Await(ctx, 1, 0); err != nil {
				t.Errorf("LOST: round 1 (expired: %t): %v", refusal.Is(err, refusal.Expired), err)
			}
		})
	}
}

// awaitReadiness waits until a node gives a reason for not being ready, and no other advice.
func awaitReadiness(ctx context.Context, t *testing.T, node devcluster.Node, reason string) {
	t.Helper()
	var said []byte
	for !strings.Contains(string(said), reason) {
		if string(said) == "ready\n" || !clock.Sleep(ctx, timing.QuickRetry) {
			t.Fatalf("%s does not say %q, but %s", node.Name, reason, said)
		}
		if resp, err := http.Get(node.AdminURL() + "/readyz"); err == nil {
			said, _ = io.ReadAll(resp.Body)
			resp.Body.Close()
		}
	}
	if strings.Contains(string(said), "override") {
		t.Errorf("%s advises an override, which could start the trial's ledger: %s", node.Name, said)
	}
}
