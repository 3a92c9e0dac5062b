package fault_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/lab/fault/disk"
)

func overrideWith(w *world, node string, flags ...string) {
	flags = clustertest.WithPermit(w, w.cluster, flags...)
	w.command("sealedsumd", append([]string{"override", "--kit", must.Get(w.cluster.Node(node)).Dir}, flags...)...)
}

// overrideOnAll gives one command on each of some stopped nodes, as the runbook says.
func overrideOnAll(w *world, nodes []string, flags ...string) {
	for _, node := range nodes {
		overrideWith(w, node, flags...)
	}
}

// untilItSays waits for some words in the reason that a node gives for not being ready.
func (w *world) untilItSays(node, words string) {
	w.Helper()
	w.untilShown(words, func() string { return fmt.Sprint(must.Get(w.cluster.Node(node)).Ready(w.ctx)) })
}

// resumeAt lets the rounds of the first model, and of some others, go on after an override or a restore.
func (w *world) resumeAt(first uint64, models ...string) {
	w.Helper()
	w.operate("round", "resume", fmt.Sprint("--first-round=", first), "--retry-for=5m")
	for _, name := range models {
		w.operate("round", "resume", fmt.Sprint("--first-round=", first), "--retry-for=5m", "--model="+name)
	}
	w.until("the first round is open", func(s *api.Status) bool { return uint64(s.OpenRound) == first })
}

// untilOrderIsKept waits until the first model's first order is on a node's disk.
func (w *world) untilOrderIsKept(node string) {
	w.Helper()
	w.poll(node+" has kept the order", func() bool {
		_, err := os.Stat(filepath.Join(w.dataDir(node), "orders", policy.FirstModel, "0"))
		return err == nil
	})
}

func (w *world) wantAbandoned(bank *client.Bank, n uint64) {
	w.Helper()
	if _, err := bank.Fetch(w.ctx, n, clustertest.Patience); !refusal.Is(err, refusal.Abandoned) {
		w.Fatalf("round %d was in doubt, and a bank is told: %v", n, err)
	}
}

// The operator forgets to stop the node. The note would wait for some later start, perhaps without a network.
func TestAnOverrideThatWasNeverNeededDoesNothingLater(t *testing.T) {
	w := newWorld(t, 3)
	node := w.cluster.Nodes()[0]
	wantRefusal := func(words string, flags ...string) {
		output, err := exec.Command(filepath.Join(clustertest.Binaries(w), "sealedsumd"),
			append([]string{"override", "--kit", node.Dir}, flags...)...).CombinedOutput()
		_, noteErr := os.Stat(filepath.Join(node.DataDir, "ledger", "override"))
		if err == nil || !strings.Contains(string(output), words) || noteErr == nil {
			t.Fatalf("override %v: error %v, output %q", flags, err, output)
		}
	}
	wantRefusal("stop the node first", "--gone=node-2,node-3", "--first-round=100")
	w.must(w.cluster.Kill(node.Name))
	wantRefusal("name the voters that are gone")
	wantRefusal("only if the authority permits it", "--gone=node-2,node-3", "--first-round=100")
	permit := clustertest.WithPermit(w, w.cluster, "--first-round=100")[1]
	wantRefusal("has permitted --first-round 100", "--gone=node-2,node-3", "--first-round=200", permit)

	// The other two have a leader, so this override is dropped, and does not act when node-3 is next away.
	w.submit(1, 0)
	overrideWith(w, node.Name, "--gone=node-3", "--disks-are-current")
	w.must(w.cluster.Start(w.ctx, node.Name))
	w.must(w.cluster.Kill())
	w.must(w.cluster.Launch(node.Name, "node-2"))
	w.untilItSays(node.Name, "no answer from node-3")
	time.Sleep(overrideActsWithin)
	w.untilItSays(node.Name, "no answer from node-3")
	w.must(w.cluster.Start(w.ctx))
	w.submit(1, 1, 2, 3)
	w.check(1)
}

// overrideActsWithin is twice the delay before an override acts. A longer wait is only stricter.
const overrideActsWithin = 10 * time.Second

// Only node-3 is gone. The operator overrides on one survivor, and starts the other a little later.
func TestAnOverrideKeepsWhatAVoterThatStartsLaterHolds(t *testing.T) {
	w := newWorld(t, 3)
	w.settled()
	w.must(w.cluster.Kill("node-1"))
	w.wholeRound(1)
	first := must.Get(w.operator.Await(w.ctx, 1, 0)).Manifest.Hash()
	w.submit(2, 0, 1)
	w.must(w.cluster.Kill())
	w.destroy("node-3")
	overrideOnAll(w, []string{"node-1", "node-2"}, "--gone=node-3", "--disks-are-current")
	w.must(w.cluster.Launch("node-1"))
	w.untilItSays("node-1", "no answer from node-2")
	time.Sleep(overrideActsWithin)
	w.untilItSays("node-1", "no answer from node-2")
	w.must(w.cluster.Launch("node-2"))
	w.until("round 1 is still the latest", func(s *api.Status) bool { return s.LatestPublished == 1 })
	if now := must.Get(w.operator.Await(w.ctx, 1, 0)).Manifest.Hash(); now != first {
		t.Fatalf("round 1 was published as %.8s, and now as %.8s", first, now)
	}
	w.submit(2, 2, 3)
	w.check(2)
}

// Only one voter is gone. But the disk of the other that took the writes has gone back without a trace.
func TestAnOverrideBesideASilentlyOldDiskLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 3)
	w.settled()
	w.must(w.cluster.Kill())
	snapshot := must.Get(disk.TakeSnapshot(w.dataDir("node-1"), filepath.Join(t.TempDir(), "snapshot")))
	w.must(w.cluster.Start(w.ctx))
	w.settled()
	w.must(w.cluster.Kill("node-2"))
	w.wholeRound(1)
	w.must(w.cluster.Kill())
	w.destroy("node-3")
	w.must(snapshot.Restore(w.dataDir("node-1")))
	left := []string{"node-1", "node-2"}
	overrideOnAll(w, left, "--gone=node-3")
	w.must(w.cluster.Launch(left...))
	w.untilItSays("node-1", "--first-round") // It offers --disks-are-current too, unless node-2 knows better.
	if s, err := w.operator.Status(w.briefly(overrideActsWithin)); err == nil {
		t.Fatalf("LOST: round %d is open again", s.OpenRound)
	}
	w.untilItSays("node-1", "--first-round")

	w.must(w.cluster.Kill())
	overrideOnAll(w, left, "--gone=node-3", "--first-round=100")
	w.must(w.cluster.Launch(left...))
	w.resumeAt(100)
	w.wantAbandoned(w.banks[0], 1)
	w.wholeRound(100)
}

// Two voters of three are gone with their disks, so the loss is real. The ledger must not go on as if it were not.
func TestAnOverrideThatMayLoseWritesGivesUpTheRoundsInDoubt(t *testing.T) {
	w := newWorld(t, 3)
	w.settled()
	w.must(w.cluster.Kill("node-1"))
	w.submit(1, 0)
	// The ledger of node-1 has no trace of this model, which opens its round 1.
	const header = `{"base":{"dtype":"F32","shape":[1000],"data_offsets":[0,4000]}}`
	path := filepath.Join(w.TempDir(), "update")
	w.must(os.WriteFile(path, slices.Concat([]byte{byte(len(header)), 7: 0}, []byte(header), make([]byte, 4000)), 0o600))
	w.operate("model", "add", "cards", path)
	w.untilShown(`"open_round":1\b`, func() string { return w.operate("status", "--model=cards", "--json") })
	w.untilOrderIsKept("node-2")
	w.must(w.cluster.Kill())
	for _, node := range w.cluster.Nodes()[1:] {
		w.must(os.RemoveAll(filepath.Join(node.DataDir, "ledger")))
	}
	overrideWith(w, "node-1", "--gone=node-2,node-3", "--first-round=100")
	w.must(w.cluster.Launch())
	w.untilShown("cards", func() string { return w.operate("log", "--retry-for=5m") })
	w.resumeAt(100, "cards")
	w.wantAbandoned(w.banks[0], 1)
	w.wholeRound(100)
	w.untilShown(`"open_round":100\b`, func() string { return w.operate("status", "--model=cards", "--json") })
}

// Two machines of three publish a round while the third is down, and are then lost for good. The operator
// follows the runbook. Whatever only they held is lost, but banks have the round, and no second sum may follow.
func TestAnOverrideDoesNotPublishARoundASecondTime(t *testing.T) {
	const first = 1 << 39 // Nothing may count through the gap.
	w := newWorld(t, 3)
	w.submit(1, 0, 1, 2)
	w.until("three disks have the updates", func(s *api.Status) bool { return s.Disks.Complete })
	w.must(w.cluster.Kill("node-3"))
	w.submit(1, 3)
	w.check(1)
	w.must(w.cluster.Kill("node-1", "node-2"))

	overrideWith(w, "node-3", "--gone=node-1,node-2")
	w.must(w.cluster.Launch("node-3"))
	w.untilItSays("node-3", "--first-round")
	time.Sleep(overrideActsWithin)
	w.untilItSays("node-3", "--first-round")

	w.must(w.cluster.Kill("node-3"))
	overrideWith(w, "node-3", "--gone=node-1,node-2", fmt.Sprint("--first-round=", first))
	w.must(w.cluster.Launch("node-3"))
	for range 2 { // A new node cannot tell by itself that node-3 has not been revoked.
		name := must.Get(w.cluster.AddNode("")).Name
		overrideWith(w, name, "--gone=node-1,node-2", fmt.Sprint("--first-round=", first))
		w.must(w.cluster.Launch(name))
	}
	w.resumeAt(first)
	w.wantAbandoned(w.banks[1], 1)
	if err := w.trySubmit(w.ctx, 2, 1); err == nil {
		t.Error("a number that may have been used takes an update")
	}
	w.wholeRound(first) // This is fetched by the bank that has seen round 1.
}

// docs/administration.md says of the first round: "add plenty, because skipping numbers costs nothing".
func TestARestoreMaySkipAsManyRoundsAsItLikes(t *testing.T) {
	const first = 1 << 40
	w := newWorld(t, 3)
	w.wholeRound(1)
	backup := filepath.Join(t.TempDir(), "backup")
	w.untilRetired(1)
	w.operate("backup", "--out", backup)
	w.must(w.cluster.Kill())
	for _, n := range w.cluster.Nodes() {
		w.must(disk.Wipe(n.DataDir))
	}
	w.must(devrestore.Restore(w.cluster, backup, first))
	w.must(w.cluster.Launch())
	w.resumeAt(first)
	w.wholeRound(first)
	w.untilRetired(first)
	w.untilSafeToRemoveADisk()
	w.wholeRound(first + 1)
	w.wantAbandoned(w.banks[1], first/2)
	must.Get(w.banks[0].Fetch(w.ctx, 1, 0))
	w.operate("backup", "--out", backup)
	w.operate("audit", "--export", backup)
	w.operate("log")
	w.must(w.cluster.Start(w.ctx, must.Get(w.cluster.AddNode("")).Name))
	w.operate("node", "drain", "node-1")
}

// The disk has an order that the backup lacks, and the restored cluster has put another in its place.
func TestADiskWithOrdersFromBeforeARestoreGoesBackToWork(t *testing.T) {
	w := newWorld(t, 3)
	w.wholeRound(1)
	w.untilRetired(1)
	backup, old := filepath.Join(t.TempDir(), "backup"), w.cluster.Nodes()[0]
	w.operate("backup", "--out", backup)
	w.operate("settings", "--deadline=2h")
	w.wholeRound(2)
	w.untilRetired(2) // so node-1 has long noted the order
	w.must(w.cluster.Kill())
	snapshot := must.Get(disk.TakeSnapshot(old.DataDir, filepath.Join(t.TempDir(), "snapshot")))
	for _, n := range w.cluster.Nodes() {
		w.must(disk.Wipe(n.DataDir))
	}
	w.must(devrestore.Restore(w.cluster, backup, 100))
	w.must(w.cluster.Launch())
	w.resumeAt(100)

	w.must(w.cluster.Kill(old.Name))
	w.must(snapshot.Restore(old.DataDir))
	w.must(w.cluster.Start(w.ctx, old.Name))
	w.untilSafeToRemoveADisk()
	w.must(w.cluster.Kill("node-3")) // No round publishes now unless node-1 vouches for it.
	w.wholeRound(100)
	if log := w.operate("log"); strings.Contains(log, "deadline") {
		t.Errorf("the lost order has replaced one of the restored cluster:\n%s", log)
	}
}
