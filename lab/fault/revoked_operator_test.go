package fault_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// missARevocationOfAnOperator has a node be down while an operator is revoked, and come back while the others are.
// It also returns the arguments with which that operator would have it go on alone.
func (w *world) missARevocationOfAnOperator() (misled string, knowing, recovery []string) {
	stolen := filepath.Join(w.TempDir(), "mallory")
	w.must(must.Get(dealer.Open(w.cluster.AuthorityDir())).OperatorKit(stolen, dealer.Operator{Name: "mallory"}))
	w.wholeRound(1)
	misled = w.settled().WithLedgerRole("voter")[0]
	knowing = w.namesWithout(misled)
	w.must(w.cluster.Kill(misled))
	w.operate("revoke", "--operator", "mallory")
	w.submit(2, 0, 1)
	for _, name := range knowing {
		w.untilOrderIsKept(name)
	}
	w.must(w.cluster.Kill(knowing...))
	w.must(w.cluster.Launch(misled))
	return misled, knowing, []string{
		"recover", "--kit", stolen, "--gone", strings.Join(knowing, ","), "--yes",
	}
}

// The authority has not been told of the revocation. After that recovery, the misled node's ledger
// outranks the true one, which has two receipts in that round.
func TestARevokedOperatorsRecoveryDoesNotReplaceTheLedger(t *testing.T) {
	w := newWorld(t, 3)
	misled, knowing, recovery := w.missARevocationOfAnOperator()
	w.command("sealedsum", append(recovery, clustertest.WithPermit(w, w.cluster, "--first-round=100")...)...)

	w.must(w.cluster.Launch(knowing...))
	w.poll("the misled node has set its ledger aside", func() bool {
		if w.hasLogged(knowing[0], "setting aside") || w.hasLogged(knowing[1], "setting aside") {
			t.Fatal("LOST: the true ledger has given way to that of the revoked operator")
		}
		return w.hasLogged(misled, "what a revoked node")
	})
	w.settled()
	w.until("round 2 has its receipts", func(s *api.Status) bool { return s.OpenRound == 2 && s.Receipts == 2 })
	w.submit(2, 2, 3)
	w.check(2)
	w.wholeRound(3)
}

// Bug 581. The node has missed the revocation, but the authority has struck that operator off.
func TestARevokedOperatorCannotHaveRoundsGivenUp(t *testing.T) {
	w := newWorld(t, 3)
	misled, knowing, recovery := w.missARevocationOfAnOperator()
	w.must(must.Get(dealer.Open(w.cluster.AuthorityDir())).Forget("mallory"))
	wantRefusal := func(words string, args ...string) {
		program := filepath.Join(clustertest.Binaries(w), "sealedsum")
		output, err := exec.CommandContext(w.ctx, program, args...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), words) {
			t.Fatalf("%v gives %v: %s", args, err, output)
		}
	}
	recovery, plan := append(recovery, "--first-round=100"), filepath.Join(t.TempDir(), "plan.json")
	wantRefusal("only if the authority permits it", recovery...)
	w.command("sealedsum", append(recovery, "--out", plan)...)
	wantRefusal("struck off", "key", "confirm", "--authority", w.cluster.AuthorityDir(), "--plan", plan, "--out", plan)
	wantRefusal("struck off", append(recovery, clustertest.WithPermit(w, w.cluster, "--first-round=100")[1])...)

	// Nor does the node obey a program without the command's own check.
	conn := w.operator.Conn(round.NodeName(misled))
	word := api.Recovery{Start: must.Get(conn.Standing(w.ctx)).Start, Gone: knowing, FirstRound: 100}
	if err := conn.Recover(w.ctx, word); err == nil || !strings.Contains(err.Error(), "only if the authority permits") {
		t.Fatalf("a call with no permit gives %v", err)
	}
	w.must(w.cluster.Launch(knowing...))
	w.until("round 2 has its receipts", func(s *api.Status) bool { return s.OpenRound == 2 && s.Receipts == 2 })
}

// That recovery needs no permit. The node hears the same as if that operator had never been revoked, and the
// others were really gone.
func TestANodeThatMissedARevocationDoesNotObeyThatOperator(t *testing.T) {
	if knownbug.Stands(t, "the rest of bug 522", "the node has obeyed a revoked operator") {
		return
	}
	w := newWorld(t, 3)
	_, _, recovery := w.missARevocationOfAnOperator()
	recovery = append(recovery, "--missed-nothing")
	command := exec.CommandContext(w.ctx, filepath.Join(clustertest.Binaries(w), "sealedsum"), recovery...)
	if output, err := command.CombinedOutput(); err == nil {
		t.Fatalf("the node has obeyed a revoked operator: %s", output)
	}
}
