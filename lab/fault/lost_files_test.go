package fault_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// mendingTime only ends the wait for something that never happens. The cluster needs a few seconds.
const mendingTime = clustertest.Patience

func (w *world) untilADiskMayGo() {
	w.Helper()
	w.until("a disk may be taken away", func(s *api.Status) bool { return s.Disks != nil && s.Disks.Complete })
}

// mustFetchSoon is check for one bank, with an end to the wait.
func (w *world) mustFetchSoon(bank int, n uint64) {
	w.Helper()
	if _, err := w.banks[bank].Fetch(w.briefly(mendingTime), n, mendingTime); err != nil {
		status := must.Get(w.operator.Status(w.ctx))
		w.Fatalf("round %d cannot be fetched: %v\nthe status says: %s", n, err, status.Why)
	}
	w.check(n)
}

func (w *world) flipAByteOfResult(node string, n round.Number, shard int, hash round.Hash) {
	w.Helper()
	names := must.Get(filepath.Glob(filepath.Join(w.dataDir(node), "store/rounds/*/results/*", hash.String())))
	if len(names) != 1 {
		w.Fatalf("%s has %d such files for shard %d of round %d", node, len(names), shard, n)
	}
	data := must.Get(os.ReadFile(names[0]))
	data[len(data)/2] ^= 1
	w.must(os.WriteFile(names[0], data, 0o600))
}

// Three banks' updates are on three disks. The fourth bank's receipt closes the round, which publishes
// while only two nodes work. Those lose their stores before the third has the result. The fourth bank
// still has its ciphertext, and the ledger still has every receipt, so nothing need be lost.
func TestBankMendsAPublishedRoundWhoseTwoReplicasLostTheirDisks(t *testing.T) {
	w := newWorld(t, 3, workload.Kill, workload.Pause)
	w.publishAndLoseTwoDisks()
	if err := w.trySubmit(w.ctx, 1, 3); !refusal.Is(err, refusal.Duplicate) {
		t.Fatalf("got %v", err)
	}
	w.mustFetchSoon(3, 1)
}

// The fourth bank never asks for that round again. It only goes on to the next, and another bank fetches.
func TestABankMendsAnEarlierRoundWhenItSubmitsToTheNext(t *testing.T) {
	spec := clustertest.Small()
	spec.Nodes, spec.Holders, spec.Federation.ReplaceAfter = 3, 4, 3*time.Second
	w := newWorldOf(t, spec, workload.Kill, workload.Pause)
	w.publishAndLoseTwoDisks()
	w.until("the status names the bank", func(s *api.Status) bool {
		// On a slow machine the paused node may have been sent the piece, and then nothing is lacking.
		return s.Rounds[0].Phase == round.Retired ||
			strings.Contains(strings.Join(s.Warnings, " "), "the piece of bank-0004 from nowhere")
	})
	// A bank looks back for only a moment, and leaves the rest to its next call.
	for n := uint64(2); ; n++ {
		w.submit(n, 0, 1, 2, 3)
		if _, err := w.banks[0].Fetch(w.briefly(20*time.Second), 1, mendingTime); err == nil || w.ctx.Err() != nil {
			break
		}
	}
	w.check(1)
}

func (w *world) publishAndLoseTwoDisks() {
	w.submit(1, 0, 1, 2)
	w.untilADiskMayGo()
	replicas := w.placement(1)[0]
	resume := w.apply(workload.Pause, string(replicas.Standby()))
	w.submit(1, 3)
	must.Get(w.operator.Await(w.ctx, 1, time.Hour))
	restart := w.apply(workload.Kill, string(replicas[0]), string(replicas[1]))
	for _, name := range replicas.Active() {
		w.must(os.RemoveAll(filepath.Join(w.dataDir(string(name)), "store")))
	}
	resume()
	restart()
	w.must(w.cluster.WaitReady(w.ctx))
}

// Promise 11: the updates are on three disks, and two of those are lost. The operator then revokes the two
// dead nodes, as one does with machines that were stolen. The third replica is paused just then.
func TestRevokingTwoDeadNodesLosesNoUpdateThatWasOnThreeDisks(t *testing.T) {
	w := newWorldWith(t, 7, time.Hour, workload.Wipe, workload.Pause)
	w.submit(1, 0, 1, 2)
	w.untilADiskMayGo()
	replicas := w.placement(1)[0]
	dead := []string{string(replicas[0]), string(replicas[1])}
	w.apply(workload.Wipe, dead...)
	w.settled(dead...)
	resume := w.apply(workload.Pause, string(replicas.Standby()))
	for _, node := range dead {
		w.operate("revoke", "--wait=0s", "--node", node)
	}
	time.Sleep(5 * time.Second) // for which the new replicas ask the paused one in vain
	resume()
	w.submit(1, 3)
	w.mustFetchSoon(3, 1)
}

// An aggregate is only its shard's sum with the low bits rounded away, and every replica keeps that sum.
func TestAggregateIsMadeAgainFromItsSum(t *testing.T) {
	w := newWorld(t, 3)
	w.wholeRound(1)
	w.wholeRound(2) // so that round 1 is no longer served from memory
	w.untilRetired(1)
	w.untilRetired(2)
	w.untilADiskMayGo()
	result := must.Get(w.operator.Await(w.ctx, 1, 0)).Manifest.Shards[0]
	for _, node := range w.cluster.Nodes() {
		w.flipAByteOfResult(node.Name, 1, 0, result.Aggregate)
	}
	w.mustFetchSoon(1, 1)
}

// 'sealedsum plan' sizes a disk for the pieces of two rounds, and a cluster of three goes on with a node down.
func TestPiecesOfPublishedRoundsDoNotPileUpWhileOneOfThreeNodesIsDown(t *testing.T) {
	w := newWorld(t, 3, workload.Kill)
	w.settled()
	w.apply(workload.Kill, "node-3")
	for n := uint64(1); n <= 6; n++ {
		w.wholeRound(n)
	}
	var kept []string
	for ctx := w.briefly(mendingTime); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		kept = must.Get(filepath.Glob(filepath.Join(w.dataDir("node-1"), "store/rounds/*/pieces")))
		if len(kept) <= 2 {
			return
		}
	}
	t.Fatalf("node-1 still has the pieces of %d published rounds", len(kept))
}

// The runbook's test for taking a disk away is followed to the letter, on a cluster in which
// the disk in question has the last sound copy of a file.
func TestStatusDoesNotLetTheLastSoundCopyGo(t *testing.T) {
	w := newWorldWith(t, 3, time.Hour, workload.Wipe)
	w.wholeRound(1)
	w.wholeRound(2)
	w.untilRetired(1)
	w.untilRetired(2)
	w.untilADiskMayGo()
	publication := must.Get(w.operator.Await(w.ctx, 1, 0))
	for _, node := range []string{"node-1", "node-2"} {
		for shard, result := range publication.Manifest.Shards {
			for _, hash := range slices.Compact([]round.Hash{result.Aggregate, result.Sum}) {
				w.flipAByteOfResult(node, 1, shard, hash)
			}
		}
	}
	w.operate("status", "--reread")
	w.apply(workload.Wipe, "node-3")()
	w.mustFetchSoon(1, 1)
	w.must(operate.Audit(w.ctx, w.operator, publication))
}

// Round 1 has lost one shard on every disk. That is no reason to leave round 2 without a backup.
func TestBackupSavesWhatIsLeftWhenOneResultIsLost(t *testing.T) {
	w := newWorld(t, 3)
	w.wholeRound(1)
	w.wholeRound(2)
	w.untilRetired(1)
	w.untilRetired(2)
	w.untilADiskMayGo()
	for _, node := range w.cluster.Nodes() {
		w.poll("its partial sums, which could stand in for the result, have gone", func() bool {
			_, err := os.Stat(filepath.Join(w.dataDir(node.Name), "store/rounds/1/partials"))
			return err != nil
		})
	}
	for _, node := range w.cluster.Nodes() {
		w.must(os.RemoveAll(filepath.Join(w.dataDir(node.Name), "store/rounds/1/results/0")))
	}
	dir := w.TempDir()
	w.backUpTheRest(dir)
	w.operate("audit", "--export", dir, "--from=2")
	w.mustBeRestorable(dir, 1)
	w.restoreAndGoOn(dir)
}

// Only the banks could mend such a round, so the nodes never call it lost. They may have deleted their ciphertext.
func TestBackupGoesOnWithoutARoundThatWasLostBeforeItRetired(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 3)
	w.must(w.cluster.Kill("node-3"))
	w.wholeRound(1)
	w.wholeRound(2)
	w.must(w.cluster.Kill())
	for _, node := range w.cluster.Nodes() {
		for _, lost := range []string{"results/0", "partials", "pieces"} {
			w.must(os.RemoveAll(filepath.Join(w.dataDir(node.Name), "store/rounds/1", lost)))
		}
	}
	w.must(w.cluster.Start(w.ctx))
	w.untilRetired(2)
	dir := w.TempDir()
	// It first tries for as long as it is told to. On a slow machine that may be too short for its other calls.
	w.untilShown("round 1 is left out", func() string {
		output, _ := exec.CommandContext(w.ctx, filepath.Join(clustertest.Binaries(w), "sealedsum"),
			"backup", "--kit", w.cluster.OperatorKit(), "--out", dir, "--retry-for=3s").CombinedOutput()
		return string(output)
	})
	w.operate("audit", "--export", dir, "--from=2")
	w.must(must.Get(backup.Open(dir, w.operator.Kit())).CheckBackup())
}

// No disk has the manifest of round 1 any more, so the cluster has no need of the leaving node for it.
func TestDrainDoesNotWaitForAManifestThatTheLeavingNodeLacksToo(t *testing.T) {
	w := newWorld(t, 4, workload.Kill)
	w.wholeRound(1)
	w.wholeRound(2)
	w.operate("settings", "--retain-rounds=1", "--expire-now")
	w.until("round 1 has expired", func(s *api.Status) bool { return s.Rounds[0].Round == 2 })
	w.loseTheFirstManifestAndDrain()
}

// The successors cannot check the banks' signatures of a retained round without its manifest, and do not wait for them.
func TestDrainDoesNotWaitForARetainedRoundWhoseManifestIsLost(t *testing.T) {
	w := newWorld(t, 4, workload.Kill)
	w.wholeRound(1)
	w.wholeRound(2)
	w.untilRetired(1)
	w.loseTheFirstManifestAndDrain()
}

func TestADrainAndABackupGoOnWithoutALostResultOrLostSignaturesAndNameThem(t *testing.T) {
	w := newWorld(t, 4, workload.Kill)
	for n := range uint64(2) {
		w.wholeRound(n + 1)
		w.untilRetired(round.Number(n + 1))
	}
	w.untilADiskMayGo()
	restart := w.apply(workload.Kill)
	for _, node := range w.cluster.Nodes() {
		for _, lost := range []string{"1/results/0", "1/partials", "1/pieces", "2/consents-0", "2/drafts"} {
			w.must(os.RemoveAll(filepath.Join(w.dataDir(node.Name), "store/rounds", lost)))
		}
	}
	restart()
	w.must(w.cluster.WaitReady(w.ctx))
	w.until("the status names both losses", func(s *api.Status) bool {
		return s.IsLost(1, round.LostResults) && s.IsLost(2, round.LostConsents)
	})
	drain, dir := w.operate("node", "drain", "node-1"), w.TempDir()
	if !strings.Contains(drain, "results of rounds 1 to 1") || !strings.Contains(drain, "consents of rounds 2 to 2") {
		w.Errorf("the drain does not name both losses: %s", drain)
	}
	saved := w.backUpTheRest(dir)
	if !strings.Contains(saved, "round 1 is left out") || !strings.Contains(saved, "round 2 lacks the signatures") {
		w.Errorf("the backup does not name both losses: %s", saved)
	}
	w.must(must.Get(backup.Open(dir, w.operator.Kit())).CheckBackup())
}

func (w *world) loseTheFirstManifestAndDrain() {
	w.untilRetired(2)
	w.untilADiskMayGo()
	restart := w.apply(workload.Kill)
	for _, node := range w.cluster.Nodes() {
		w.must(os.RemoveAll(filepath.Join(w.dataDir(node.Name), "store/manifests/0/1")))
		w.must(os.RemoveAll(filepath.Join(w.dataDir(node.Name), "store/rounds/1/drafts"))) // or it is not lost
	}
	restart()
	w.must(w.cluster.WaitReady(w.ctx))
	must.Get(operate.SetDraining(w.ctx, w.operator, "node-1", true))
	waiting := ""
	for ctx := w.briefly(mendingTime); ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		waiting = must.Get(operate.Order(w.ctx, w.operator, policy.Instruction{Remove: "node-1"})).Waiting
		if waiting == "" {
			dir := w.TempDir()
			w.backUpTheRest(dir)
			w.mustBeRestorable(dir, 1)
			return
		}
	}
	w.Fatalf("the drain does not end: %s", waiting)
}

// restoreAndGoOn restores a backup that lacks a file of round 1. Round 2, new rounds and new backups must all work.
func (w *world) restoreAndGoOn(dir string) {
	w.must(w.cluster.Kill())
	for _, n := range w.cluster.Nodes() {
		w.must(os.RemoveAll(n.DataDir))
	}
	w.must(devrestore.Restore(w.cluster, dir, 100))
	w.must(w.cluster.Launch())
	w.resumeAt(100)
	w.wholeRound(100)
	must.Get(w.banks[1].Fetch(w.ctx, 2, mendingTime))
	w.operate("status", "--reread")
	again := w.TempDir()
	w.backUpTheRest(again)
	w.mustBeRestorable(again, 1)
}

// backUpTheRest backs up a cluster that has lost a file of round 1. The command must fail, and name that round.
func (w *world) backUpTheRest(dir string) string {
	w.Helper()
	output, err := exec.CommandContext(w.ctx, filepath.Join(clustertest.Binaries(w), "sealedsum"),
		"backup", "--kit", w.cluster.OperatorKit(), "--out", dir).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "of round 1 of model default. The rest is saved") {
		w.Fatalf("a backup that lacks a file of round 1 ends with %v: %s", err, output)
	}
	return string(output)
}

// mustBeRestorable checks a backup that lacks a file of one round. The backup and the status must both say so.
func (w *world) mustBeRestorable(dir string, lost round.Number) {
	w.Helper()
	b := must.Get(backup.Open(dir, w.operator.Kit()))
	w.must(b.CheckBackup())
	if found := must.Get(b.Audit(0, 0)); !slices.Equal(found.Lost, []round.Number{lost}) || len(b.Warnings) == 0 {
		w.Errorf("the backup does not name the loss of round %d: %+v, %q", lost, found, b.Warnings)
	}
	w.until("the status names the loss", func(s *api.Status) bool {
		return strings.Contains(strings.Join(s.Warnings, " "), "are lost")
	})
}

// All three copies of one old manifest rot. That is beyond the promises, and the backup still has it.
func TestALostManifestStopsNeitherBackupsNorTheRemovalOfADeadNode(t *testing.T) {
	spec := clustertest.Small()
	spec.Nodes, spec.Federation.ReplaceAfter, spec.Federation.RetainRounds = 4, 3*time.Second, 2
	w := newWorldOf(t, spec)
	for n := uint64(1); n <= 4; n++ {
		w.wholeRound(n)
	}
	w.settled()
	w.must(w.cluster.Kill())
	for _, n := range w.cluster.Nodes() {
		path := filepath.Join(n.DataDir, "store", "manifests", "0", "1")
		if data, err := os.ReadFile(path); err == nil {
			data[len(data)/2] ^= 1
			w.must(os.WriteFile(path, data, 0o600))
		}
	}
	w.must(w.cluster.Start(w.ctx))
	w.wholeRound(5)

	dir := t.TempDir()
	w.backUpTheRest(dir)
	w.must(must.Get(backup.Open(dir, w.operator.Kit())).CheckBackup())
	w.must(w.cluster.Kill("node-4"))
	// For all that the others know, it has the last copy. So an operator must sign that it will not come back.
	w.operate("revoke", "--wait=0s", "--node", "node-4")
	var why string
	if _, err := operate.Drain(w.briefly(mendingTime), w.operator, "node-4", func(s string) { why = s }); err != nil {
		t.Errorf("a dead node cannot be removed: %s", why)
	}
}

// Two replicas publish a round, and their disks rot before the third has anything. No bank is there to send again.
func TestAResultOutlivesRotOnBothDisksBeforeTheThirdHasIt(t *testing.T) {
	w := newWorld(t, 3, workload.Kill, workload.Bitrot)
	w.settled()
	restart := w.apply(workload.Kill, "node-3")
	w.submit(1, 0, 1, 2, 3)
	publication := must.Get(w.operator.Await(w.ctx, 1, clustertest.Patience))
	w.apply(workload.Bitrot, "node-1", "node-2")
	w.must(operate.Audit(w.ctx, w.operator, publication))
	restart()
	w.untilRetired(1)
	// From here on, only what has reached a disk is left.
	w.apply(workload.Kill)()
	w.must(w.cluster.WaitReady(w.ctx))
	w.check(1)
}
