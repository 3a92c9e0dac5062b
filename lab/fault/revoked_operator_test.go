package fault_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// A node is down while an operator is revoked, and comes back while the others are. That operator has it give up
// the open round. Its ledger then outranks the true one, which has two receipts in that round.
func TestARevokedOperatorsRecoveryDoesNotReplaceTheLedger(t *testing.T) {
	w := newWorld(t, 3)
	stolen := filepath.Join(t.TempDir(), "mallory")
	w.must(must.Get(dealer.Open(w.cluster.AuthorityDir())).OperatorKit(stolen, dealer.Operator{Name: "mallory"}))
	w.wholeRound(1)
	misled := w.settled().WithLedgerRole("voter")[0]
	knowing := w.namesWithout(misled)
	w.must(w.cluster.Kill(misled))
	w.operate("revoke", "--operator", "mallory")
	w.submit(2, 0, 1)
	for _, name := range knowing {
		w.untilOrderIsKept(name)
	}
	w.must(w.cluster.Kill(knowing...))
	w.must(w.cluster.Launch(misled))
	w.command("sealedsum", "recover", "--kit", stolen, "--gone", strings.Join(knowing, ","), "--first-round=100", "--yes")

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
