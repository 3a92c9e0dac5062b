package daemon_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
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

// Bug 198. A trial with the same kits retained one round, and one of its disks comes to a running ledger.
func TestADiskFromATrialDoesNotBringTheTrialsOrders(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	ctx, c, stray := withATrialsDisk(t)
	must.Do(c.Launch(stray.Name))
	awaitRefusal(ctx, t, c, stray)

	// It has kept the trial's log, so the next start ends in the same way.
	must.Do(os.Remove(stray.LogPath()))
	must.Do(c.Launch(stray.Name))
	awaitRefusal(ctx, t, c, stray)

	must.Do(os.RemoveAll(stray.DataDir))
	must.Do(c.Start(ctx, stray.Name))
	operator := clustertest.Operator(t, c)
	clustertest.Submit(t, c, 3, 0, 1, 2, 3)
	must.Get(operator.Await(ctx, 3, clustertest.Patience))
	must.Get(operator.Conn(round.NodeName(stray.Name)).Round(ctx, 1))
}

// What is left of bug 198. The others do not answer as the node starts.
func TestADiskFromATrialThatStartsAloneDoesNotBringTheTrialsOrders(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "bug 198", "LOST: an order of the trial has expired round 1") {
		return
	}
	ctx, c, stray := withATrialsDisk(t)
	signalOthers := func(signal syscall.Signal) {
		for _, node := range c.Nodes()[1:] {
			must.Do(c.Signal(node.Name, signal))
		}
	}
	signalOthers(syscall.SIGSTOP)
	must.Do(os.Remove(stray.LogPath()))
	must.Do(c.Launch(stray.Name))
	for !hasLogged(stray, "started") && clock.Sleep(ctx, timing.QuickRetry) {
	}
	signalOthers(syscall.SIGCONT)
	awaitRefusal(ctx, t, c, stray)
}

// withATrialsDisk returns a cluster that has published two rounds. Its first node is down, and has the trial's disk.
func withATrialsDisk(t *testing.T) (context.Context, *devcluster.Cluster, devcluster.Node) {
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
	return ctx, c, stray
}

func hasLogged(node devcluster.Node, text string) bool {
	log, _ := os.ReadFile(node.LogPath()) // it may not be there yet
	return strings.Contains(string(log), text)
}

// awaitRefusal waits until the node with the trial's disk has said why it cannot start, and has exited.
func awaitRefusal(ctx context.Context, t *testing.T, c *devcluster.Cluster, stray devcluster.Node) {
	sound := clustertest.Operator(t, c).Conn(round.NodeName(c.Nodes()[1].Name))
	for clock.Sleep(ctx, timing.QuickRetry) {
		hasRefused := hasLogged(stray, "founded twice with the same kits") && stray.Pid() == 0
		if _, err := sound.Round(ctx, 1); refusal.Is(err, refusal.Expired) {
			t.Fatal("LOST: an order of the trial has expired round 1")
		} else if err == nil && hasRefused {
			return
		}
	}
	t.Fatalf("the node with the trial's disk has not stopped:\n%s", stray.LogTail())
}
