package campaign

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func options(t *testing.T, duration time.Duration) Options {
	return Options{Seed: 1, Duration: duration, Patience: clustertest.Patience, Record: io.Discard, Log: t.Output()}
}

func requireSound(t *testing.T, report *history.Report, err error) {
	t.Helper()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d rounds, %d abandoned, calls %v, faults %v", report.Rounds, report.Abandoned, report.Calls, report.Faults)
	t.Log("the checks applied so often:", report.Applied)
	for _, v := range report.Violations {
		t.Errorf("%s: %s", v.Check, v.Detail)
	}
}

func runLocal(t *testing.T, o Options, script func(*nemesis, context.Context) bool) {
	runOn(t, Cluster{Nodes: 3}, o, script)
}

func runOn(t *testing.T, c Cluster, o Options, script func(*nemesis, context.Context) bool) {
	c.Dir, c.Binary = t.TempDir(), filepath.Join(clustertest.Binaries(t), "sealedsumd")
	c.Banks, c.Parameters, c.Profile = 6, 12_000, plan.Compact
	t.Cleanup(func() {
		if cluster, err := devcluster.Open(c.Dir, devcluster.Options{}); err == nil {
			clustertest.Finish(t, cluster)
		}
	})
	report, err := local(t.Context(), c, o, script)
	requireSound(t, report, err)
}

func TestRandomFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	runLocal(t, options(t, 40*time.Second), (*nemesis).strikeAtRandom)
}

func TestRandomFaultsWithTwoGroups(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	runOn(t, Cluster{Nodes: 7, GroupBanks: 1}, options(t, 40*time.Second), (*nemesis).strikeAtRandom)
}

func TestAbandonedRoundsUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 20*time.Second)
	o.Seed, o.AbandonOneIn = 2, 2
	runLocal(t, o, (*nemesis).strikeAtRandom)
}

func TestKeyHoldersUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 40*time.Second)
	o.Seed = 4
	runOn(t, Cluster{Nodes: 3, Holders: 4}, o, (*nemesis).strikeAtRandom)
}

func TestOperatorsOrdersUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 20*time.Second)
	o.Seed, o.Administer = 3, true
	runLocal(t, o, (*nemesis).drainAtRandom)
}

func TestTwoModelsUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 30*time.Second)
	o.Seed, o.SecondModel, o.AbandonOneIn = 4, true, 6
	runLocal(t, o, (*nemesis).strikeAtRandom)
}

func TestTwoModelsAreDrainedUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 20*time.Second)
	o.Seed, o.SecondModel, o.Administer = 5, true, true
	runLocal(t, o, (*nemesis).drainAtRandom)
}

// The moment that a bank has its receipt, every node loses power and one its
// disk too, each in turn. No bank sends a receipted update again.
func TestReceiptOutlivesAnyDiskAndAllPower(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	runLocal(t, options(t, 0), func(n *nemesis, ctx context.Context) bool {
		for _, node := range n.nodes {
			n.awaitReceipt(n.Patience)
			n.strike(ctx, blackout, []string{node}, 0)
			if !n.settle(ctx) || !n.expectWhole(ctx) {
				return false
			}
		}
		return true
	})
}

// An ack that is sent while its fsync is under way is as a rule made good before
// the receipt exists. Here the fsync is by far the slower.
func TestReceiptWaitsForSlowFsyncs(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	runLocal(t, options(t, 0), func(n *nemesis, ctx context.Context) bool {
		for range 3 {
			n.strike(ctx, brownout, n.nodes, 0)
			if !n.settle(ctx) {
				return false
			}
		}
		return true
	})
}

// The ledger's voters are among the nodes that lose their disks, and with key holders some banks cheat meanwhile.
func TestReceiptsOutliveTwoDisksOnceTheSlackHasPassed(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 0)
	o.Harsh = true
	runOn(t, Cluster{Nodes: 5, Holders: 4}, o, (*nemesis).loseTwoDisks)
}

func TestEveryFounderIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	runLocal(t, options(t, 0), func(n *nemesis, ctx context.Context) bool {
		for _, founder := range n.nodes {
			if !n.replaceNode(ctx, founder) {
				return false
			}
		}
		n.strike(ctx, blackout, n.nodes[:1], 0)
		return n.settle(ctx)
	})
}

func TestLowBitsAndLettersUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 40*time.Second)
	o.Seed, o.Training, o.Mail = 6, true, true
	runLocal(t, o, (*nemesis).strikeAtRandom)
}

func TestExactSumsUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 20*time.Second)
	o.Seed = 7
	runOn(t, Cluster{Nodes: 3, Summed: true}, o, (*nemesis).strikeAtRandom)
}

func TestLyingNodeUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	o := options(t, 40*time.Second)
	o.Seed, o.Liar = 8, true
	runLocal(t, o, (*nemesis).strikeAtRandom)
}

func TestEachDisasterUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for action, nodes := range map[workload.Action]int{
		lateVoter: 5, revokeNode: 3, override: 3, restore: 3,
	} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			runOn(t, Cluster{Nodes: nodes}, options(t, 0), func(n *nemesis, ctx context.Context) bool {
				n.must(n.rig.Snapshot())
				return n.awaitHealth(ctx) && n.bringAbout(ctx, action)
			})
		})
	}
}

var withCalamities = flag.Bool("calamities", false, "strike each calamity once, on three nodes and on five")

// Each passes only if the cluster waits, names what it waits for, and then loses no more than the operator gave up.
func TestCalamitiesUnderLoad(t *testing.T) {
	if !*withCalamities {
		t.Skip("run with -calamities")
	}
	for _, action := range calamities {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(action, "-", nodes), func(t *testing.T) {
				t.Parallel()
				o := options(t, 0)
				o.Calamities = true
				runOn(t, Cluster{Nodes: nodes}, o, func(n *nemesis, ctx context.Context) bool {
					return n.strikeCalamity(ctx, action)
				})
			})
		}
	}
}

func TestAgainstRunningCluster(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Deadline = time.Second
	report, err := Against(t.Context(), clustertest.Up(t, spec).Dir, options(t, 0))
	requireSound(t, report, err)
}
