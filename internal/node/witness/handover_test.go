package witness

import (
	"encoding/json"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// leave stops a node as a failure of its ledger does, and returns how long that took.
func (n *node) leave() time.Duration {
	began := time.Now()
	n.HandOver(n.x.Context())
	n.x.nodes.Delete(n.self)
	return time.Since(began)
}

// expectNoVoucherWithoutTheReceipt closes round 1 without bank-0.
func (n *node) expectNoVoucherWithoutTheReceipt() {
	n.x.Helper()
	n.x.DeleteReceipts()
	n.x.Receive(1)
	n.x.Step()
	n.RunLoops(n.report)
	n.StoreResults(nil, 0, 1)
	n.x.ExpectAfter(never, noDroppedReceipt+", a voucher", n.vouches)
	n.expectObjection("a says that it has seen the receipt of bank-0")
}

func TestAWitnessThatIsKeptFromJoiningStillTestifies(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		x.prepare("a", a.Disk).ReadNotes()
		x.start("b").expectNoVoucherWithoutTheReceipt()
	})
}

func TestAWitnessThatIsStoppedThroughItsLedgerIsStillHeard(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		if took := a.leave(); took != 0 {
			t.Errorf("it stays for %v, for a node that is simply dead", took)
		}
		b.restart().expectNoVoucherWithoutTheReceipt()
	})
}

// The liar stops b, has a confirm a receipt meanwhile, and then stops a.
func TestAWitnessStaysUntilANodeThatWasStoppedBeforeItIsBack(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		b.leave()
		a = a.restart()
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		go a.leave()
		pass(handOverWithin / 2)
		b = x.prepare("b", b.Disk)
		b.ReadNotes()
		pass(never)
		b.restart().expectNoVoucherWithoutTheReceipt()
	})
}

func TestANodeDoesNotStayForEverToHandOver(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		b.leave()
		if took := a.leave(); took != 0 {
			t.Errorf("it has nothing new to tell, and stays for %v", took)
		}
		a = a.restart()
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		if took := a.leave(); took != handOverWithin {
			t.Errorf("it stays for %v, want %v", took, handOverWithin)
		}
	})
}

func TestANodeThatHandedOverAndStaysDeadHoldsUpNoRound(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		a.leave()
		x.Receive(1)
		must.Do(b.confirm("bank-1"))
		x.Step()
		b.RunLoops(b.report)
		b.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", b.vouches)
	})
}

func TestANodeSignsNothingAfterItsHandover(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.leave()
		x.Receive(0)
		if a.confirm("bank-0") == nil || a.View.Behind() == nil {
			t.Error("it serves banks, or confirms a receipt of which it has told nobody")
		}
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher of which it has told nobody", a.vouches)
	})
}

func TestAHandoverCountsForNothingOnceItsKeyIsRevoked(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b, stolen := x.start("b"), kits.Issue(identity.Subject{Role: identity.Node, Name: "a"}).Self()
		q := &api.Inquiry{Handover: api.Handover{b.modelID(): {Commitment: api.Commitment{Lists: api.Lists{Round: 99}}}}}
		q.Commitment.By = stolen
		must.Get(b.Testify("a", q))
		x.Receive(0)
		if b = b.restart(); b.confirm("bank-0") == nil {
			t.Fatal("the handover counts for nothing anyway")
		}
		x.Order(policy.Instruction{Revoke: &round.Revocation{Serial: stolen.Serial}})
		must.Do(b.confirm("bank-0"))
	})
}

// Node b was told of the close only in memory, and both are then stopped.
func TestNoLateReceiptIsConfirmedOnceTheVoucherIsStoppedThroughItsLedger(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, stop func()) {
		b := x.start("b")
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
		stop()
		b.leave()
		a.leave()
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		if b.restart().confirm("bank-1") == nil {
			t.Error("promise 7: b confirms a receipt in a round that a has vouched for")
		}
	})
}

func TestANodeVouchesOnlyOnceItsDraftsAreOnItsDisk(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.Disk.Fail(blobstest.Put, "drafts", errBroken)
		x.Receive(0)
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher for a round whose manifest a forger could take away", a.vouches)
		a.Disk.Intercept(nil)
		pass(time.Second)
		x.ExpectAfter(0, "the voucher", a.vouches)
	})
}

// On the wire a model takes as little as `"1":{}`.
func TestAHandoverCannotGrowOnTheDisk(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b, q := x.start("b"), &api.Inquiry{Handover: api.Handover{}}
		for i := range 50_000 {
			q.Handover[strconv.Itoa(i)] = api.Seen{}
		}
		_, _ = b.Testify("c", q)
		if note, _ := b.Disk.Get(handoversFile, nil); len(note) > 4<<20 {
			t.Errorf("a request of 550 kB has taken %d bytes of the disk", len(note))
		}
	})
}

// It has 300 banks with the longest names, in a closed round and an open one of every model.
func TestALargeHonestHandoverIsTaken(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		receipts, q := map[round.Bank]round.Hash{}, &api.Inquiry{Handover: api.Handover{}}
		for i := range 300 {
			receipts[round.Bank(fmt.Sprintf("%0*d", round.MaxNameBytes, i))] = round.Hash{1}
		}
		for model := range byte(1 + policy.MaxAddedModels) {
			q.Handover[round.Hash{model}.String()] = api.Seen{
				Receipts: map[round.Number]map[round.Bank]round.Hash{1: receipts, 2: receipts},
			}
		}
		if size := len(must.Get(json.Marshal(q))); size > 1<<20 {
			t.Errorf("it takes %d bytes, over half of what a request may have", size)
		}
		must.Get(x.start("b").Testify("a", q))
	})
}

// A node that stops again at once may not have started all its models.
func TestAHandoverOfOneModelOutlivesOneThatLacksIt(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		a.leave()
		must.Get(b.Testify("a", &api.Inquiry{Handover: api.Handover{"another model": {}}}))
		b.restart().expectNoVoucherWithoutTheReceipt()
	})
}

// Bug 13. A stand-in reads its notes before the first model does, whose note has every node's handover.
func TestAHandoverToAStandInErasesNoOther(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		a.leave()
		b = x.prepare("b", b.Disk)
		config := b.Config
		config.First = b.Service
		standIn := New(config)
		standIn.ReadNotes()
		_, _ = standIn.Testify("c", &api.Inquiry{Handover: api.Handover{"any": {}}}) // It may refuse.
		b.join().expectNoVoucherWithoutTheReceipt()
	})
}

// Bug 13. c is the liar, and a write takes 100 ms.
func TestAFloodOfHandoversDoesNotHoldUpAnHonestOne(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, q := x.start("a"), &api.Inquiry{Handover: api.Handover{"model": {}}}
		a.Disk.Intercept(func(blobstest.Operation, string) error { time.Sleep(100 * time.Millisecond); return nil })
		for range 200 {
			go a.Testify("c", q)
		}
		pass(time.Millisecond)
		began := time.Now()
		if _, err := a.Testify("b", q); err != nil || time.Since(began) >= timing.ProbeTimeout {
			t.Errorf("the handover took %v, so the node that stops has given up: %v", time.Since(began), err)
		}
	})
}

// Bug 148.
func TestANodeThatHandsOverAccusesNobody(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.leave()
		x.Receive(0)
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher", a.vouches)
		if err := a.Objection(); err != nil {
			t.Errorf("the status would say that a node may be lying: %v", err)
		}
	})
}
