package witness

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const noDroppedReceipt = "promise 2, that a round does not publish without a receipted update"

func (n *node) restart() *node { return n.x.prepare(n.self, n.Disk).join() }

// confirm has the node confirm the receipt of a bank in round 1.
func (n *node) confirm(bank round.Bank) error {
	s := n.x.State()
	receipt, _ := s.ReceiptOf(1, bank)
	return n.Witness(n.x.Context(), s, receipt)
}

func twoGroups(s *policy.Settings) { s.GroupBanks = 1 }

func TestANodeRemembersAReceiptThroughARestart(t *testing.T) {
	for name, see := range map[string]func(*node){
		"that it confirmed": func(a *node) { must.Do(a.confirm("bank-0")) },
		"that it only read": func(a *node) { a.RunLoops(a.report)() },
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a := x.start("a")
			x.Receive(0)
			see(a)
			x.DeleteReceipts()
			x.Receive(1)
			x.Step()
			a = a.restart()
			a.RunLoops(a.report)
			a.StoreResults(nil, 0, 1)
			x.ExpectAfter(never, noDroppedReceipt+", a voucher without a receipt "+name, a.vouches)
			a.expectObjection("the receipt of bank-0")
		})
	}
}

func TestANodeConfirmsOnlyWhatIsOnItsDiskAndWasThereAtTheClose(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.Receive(0)
		a.Disk.Fail(blobstest.Put, witnessFile, errBroken)
		if a.confirm("bank-0") == nil {
			t.Error("it confirms a receipt that a restart would make it forget")
		}
		a.Disk.Intercept(nil)
		x.Step()
		must.Do(a.confirm("bank-0"))
		a = a.restart()
		x.Receive(1)
		for _, phase := range []round.Phase{round.Closed, round.Open} {
			x.Forge(func(r *round.Round) { r.Phase = phase })
			if a.confirm("bank-1") == nil || !a.HasSeenClosed(1) {
				t.Errorf("promise 7: it confirms a receipt from after the close, in a round that is now called %s", phase)
			}
			must.Do(a.confirm("bank-0"))
		}
	})
}

// Node a and the liar confirm a receipt while b is away. The liar deletes it, and b is then its second voucher.
func TestANodeThatWasAwayVouchesForNoRoundWithoutAConfirmedReceipt(t *testing.T) {
	deleteReceiptWhileAway(t, func(*cluster) {})
}

// To b this looks just like a round in which a has died and nobody lies, which must publish.
func TestNoRoundPublishesWithoutAReceiptWhoseWitnessIsOutOfReach(t *testing.T) {
	if knownbug.Stands(t, "bug 13", "b vouches for a round without a confirmed receipt") {
		return
	}
	deleteReceiptWhileAway(t, func(x *cluster) { x.nodes.Delete(round.NodeName("a")) })
}

func deleteReceiptWhileAway(t *testing.T, then func(*cluster)) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		then(x)
		x.DeleteReceipts()
		x.Receive(1)
		x.Step()
		b := x.start("b")
		b.RunLoops(b.report)
		b.StoreResults(nil, 0, 1)
		pass(never)
		if b.vouches(x.State()) {
			x.Error("b vouches for a round without a confirmed receipt")
		}
	})
}

// The liar shows a the close, and keeps it from b. It has a's voucher, and b's confirmation of a later receipt.
func TestANodeThatMissedTheCloseConfirmsNoLateReceipt(t *testing.T) {
	reopenWhileAway(t, func(*cluster) {})
}

// To b this looks just like a round that is still open, in which a has died and nobody lies.
func TestNoLateReceiptIsConfirmedWhileTheVoucherIsOutOfReach(t *testing.T) {
	if knownbug.Stands(t, "bug 14", "b confirms a receipt in a round that a has vouched for") {
		return
	}
	reopenWhileAway(t, func(x *cluster) { x.nodes.Delete(round.NodeName("a")) })
}

func reopenWhileAway(t *testing.T, then func(*cluster)) {
	withClosedRound(t, func(x *cluster, a *node, stop func()) {
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
		stop()
		then(x)
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		if x.start("b").confirm("bank-1") == nil {
			x.Error("b confirms a receipt in a round that a has vouched for")
		}
	})
}

// With two vouchers for such a round, every node would look for the manifests of all before it.
func TestANodeVouchesForNoRoundWhoseNumberHasLeapt(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.RunLoops(a.report)
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			head := s.Head
			head.Newest, head.Latest = 1<<40, 1<<40
			return &rules.Change{Head: &head, Drop: []round.Number{1}}, nil
		})
		x.Step()
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher for a round with a huge number", a.vouches)
		a.expectObjection("far beyond")
	})
}

// It takes no uploads then, so the round would wait for ever with nothing to say why.
func TestANodeObjectsToARoundThatHasBeenOpenedAgain(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.RunLoops(a.report)
		x.Receive(0)
		must.Do(a.Objection())
		x.Step()
		must.Do(a.Objection())
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		a.expectObjection("round 1 is open in the ledger")
		x.Order(policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "it was forged"}})
		x.Step()
		must.Do(a.Objection())
	})
}

// While one of three nodes is down no round retires, and the whole note is written again at each close.
func TestTheNoteKeepsNoReceiptsOfRoundsThatHavePublished(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.RunLoops(a.report)
		for n := range round.Number(4) {
			x.Receive(0, 1)
			x.Step()
			x.Commit(func(s *rules.State) (*rules.Change, error) {
				r, head := *s.Current(), s.Head
				r.Phase, r.Results, head.Latest = round.Published, make([]round.Result, r.Shards()), n+1
				return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
			})
			if n == 1 {
				x.DeleteReceipts()
				pass(time.Second) // in which the node lists the ledger again
			}
			x.Step()
		}
		x.Receive(0)
		note, added, _ := a.notes.memory.Read()
		for _, receipt := range added {
			note.Add(receipt)
		}
		// The list of round 2 lacks its receipts, and round 4 is the one that the node has committed to.
		for n, want := range map[round.Number]int{1: 0, 2: 2, 3: 0, 4: 2, 5: 1} {
			if got := len(note.Rounds[n].Receipts); got != want {
				x.Errorf("the note has %d receipts of round %d, want %d", got, n, want)
			}
		}
		a = a.restart()
		must.Do(a.confirm("bank-1"))
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			return &rules.Change{Head: new(s.Head), Retire: []round.Number{1}}, nil
		})
		if s := x.State(); a.checkBeforeFinalSum(x.Context(), s, s.Rounds[1]) == nil {
			x.Error(noDroppedReceipt + ": it would sign for round 1 without its receipts")
		}
	})
}

// The node has seen nothing of round 1, which may have published.
func TestANodeVouchesForNoRoundThatPassesOverAnother(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			second, head := *s.Current(), s.Head
			second.Number, head.Newest = 2, 2
			return &rules.Change{Head: &head, Rounds: []*round.Round{&second}, Drop: []round.Number{1}}, nil
		})
		x.Receive(0)
		x.Step()
		a := x.start("a")
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "promise 12, a voucher for a second history", a.vouches)
		a.expectObjection("passes over round 1")
	})
}
