package client_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// In these tests the ledger goes back in a way that its voters cannot see, and only a bank or one store knows better.

// goingBack runs do, and then restarts every node on the ledger as it was before. Only the named keep their stores.
func (w *world) goingBack(do func(), keeping ...string) {
	w.goingBackTo(do, func(node string) {
		if !slices.Contains(keeping, node) {
			must.Do(os.RemoveAll(w.diskOf(node)))
		}
	})
}

// goingBackWithoutManifests is goingBack, but the one store that is kept has lost its manifests.
// So no round that it saw publish can be put back.
func (w *world) goingBackWithoutManifests(do func(), keeping string) {
	w.goingBackTo(do, func(node string) {
		lost := w.diskOf(node)
		if node == keeping {
			lost = filepath.Join(lost, "manifests")
		}
		must.Do(os.RemoveAll(lost))
	})
}

// goingBackTo is goingBack with any change to the disk of each node, while that is stopped.
func (w *world) goingBackTo(do func(), changeDisk func(node string)) {
	var ops []ledger.Op
	for _, e := range must.Get(w.store.List(w.Context(), "")) {
		ops = append(ops, ledger.Op{Key: e.Key, Value: e.Value})
	}
	do()
	for i := range w.genesis.Nodes {
		w.stop(nodeName(i))
	}
	w.store = ledgertest.NewMemory()
	must.Get(w.store.Txn(w.Context(), nil, ops))
	w.ledger = ledger.New(w.store, must.Get(w.genesis.Policy(w.nodeKit(nodeName(0)).Credentials)), "", discard)
	go w.ledger.Run(w.Context())
	for i := range w.genesis.Nodes {
		changeDisk(nodeName(i))
		w.start(nodeName(i))
	}
	time.Sleep(time.Second)
}

// expectStop has three banks that know of nothing submit to round 1. Then an operator gives that round up.
func (w *world) expectStop() {
	w.Helper()
	for i := 3; i < 6; i++ {
		bank := w.bank(i)
		_, err := bank.Submit(w.Context(), 1, 1, constant(bank, 0))
		w.expectRefusal("promise 5, that rounds never go back", "a lost round", err, client.ErrUnavailable, "the ledger")
	}
	time.Sleep(30 * time.Second) // three deadlines
	if latest := w.state().Latest; latest != 0 {
		w.Fatalf("LOST: round %d has published with other banks", latest)
	}
	for i := range w.genesis.Nodes {
		status := must.Get(w.node(nodeName(i)).Status.Status(w.Context()))
		if !status.Blocked || !strings.Contains(status.Why, "The rounds have stopped") {
			w.Errorf("%s says: %s", nodeName(i), status.Why)
		}
	}
	must.Do(operate.Abandon(w.Context(), w.operator, 1, "the ledger lost it"))
	w.within(wait, "round 2 opens", func(s *rules.State) bool { return s.Newest == 2 })
	w.submit(2, 3, 4, 5)
	w.within(wait, "round 2 publishes", func(s *rules.State) bool { return s.Latest == 2 && s.Stop == nil })
}

func TestABankThatShowsALostRoundStopsTheCluster(t *testing.T) {
	submit := func(n uint64) func(*world) error {
		return func(w *world) error {
			bank := w.bank(0)
			_, err := bank.Submit(w.Context(), n, 1, constant(bank, 7))
			return err
		}
	}
	fetch := func(n uint64) func(*world) error {
		return func(w *world) error {
			_, err := w.bank(0).Fetch(w.Context(), n, 0)
			return err
		}
	}
	for name, call := range map[string]func(*world) error{
		"it submits again": submit(1), "it submits to the next": submit(2),
		"it fetches again": fetch(1), "it fetches the latest": fetch(client.Latest),
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 6, 0), func(w *world) {
				w.goingBack(func() { w.play(1, 0, 1, 2) })
				must.Do(os.RemoveAll(w.stateOf(0, "receipts"))) // The manifest must do by itself.
				if call(w) == nil {
					w.Fatal("the call has succeeded")
				}
				w.expectStop()
			})
		})
	}
	t.Run("it has only a receipt", func(t *testing.T) {
		inMemory(t, specOf(3, 6, 0), func(w *world) {
			w.goingBack(func() { w.submit(1, 0) })
			w.expectRefusal("promise 2", "a lost receipt", submit(1)(w), client.ErrVerificationFailed, "has forgotten")
			w.expectStop()
		})
	})
	t.Run("the round has closed again", func(t *testing.T) {
		inMemory(t, specOf(3, 6, 0), func(w *world) {
			w.goingBack(func() { w.play(1, 0, 1, 2) })
			w.submit(1, 3, 4, 5)
			w.stop(nodeName(1), nodeName(2))
			w.forgeRound(1, func(r *round.Round) { r.Phase, r.ClosedAt = round.Closed, time.Now() })
			_ = fetch(1)(w)
			w.start(nodeName(1))
			w.start(nodeName(2))
			time.Sleep(30 * time.Second) // three deadlines
			if w.state().Latest != 0 {
				w.Error("LOST: round 1 has published with other banks")
			}
		})
	})
}

// A bank spends most of a round like this.
func TestABankThatOnlyWaitsShowsItsReceiptAfterAnOutage(t *testing.T) {
	inMemory(t, specOf(3, 6, 0), func(w *world) {
		fetched := make(chan error, 1)
		w.goingBack(func() {
			w.submit(1, 0)
			go func() {
				_, err := w.bank(0).Fetch(w.Context(), 1, time.Hour)
				fetched <- err
			}()
			time.Sleep(time.Second)
			w.stop(nodeName(0), nodeName(1), nodeName(2))
			time.Sleep(10 * time.Second)
		})
		time.Sleep(10 * time.Second) // for the bank's next attempt
		w.expectStop()
		w.expectRefusal("promise 2", "a lost receipt", <-fetched, client.ErrUnavailable, "the ledger has lost writes")
	})
}

// An existing etcd cluster has no override, so abandoning must be enough.
func TestAnOperatorCanEndAStopForARoundThatHasNotOpened(t *testing.T) {
	inMemory(t, specOf(3, 6, 0), func(w *world) {
		w.goingBackWithoutManifests(func() { w.play(1, 0, 1, 2); w.play(2, 0, 1, 2) }, nodeName(0))
		for n := round.Number(1); n <= 2; n++ {
			w.within(wait, "it opens, and is stopped", func(s *rules.State) bool { return s.Newest == n && s.Stopped() != nil })
			must.Do(operate.Abandon(w.Context(), w.operator, n, "the ledger lost it"))
		}
		w.within(wait, "round 3 opens", func(s *rules.State) bool { return s.Newest == 3 })
		w.stop(nodeName(1)) // so that the node which knew better must take part
		w.submit(3, 3, 4, 5)
		w.within(wait, "round 3 publishes", func(s *rules.State) bool { return s.Latest == 3 && s.Stop == nil })
	})
}

// One operator may abandon an empty round, and a round whose receipts the ledger has lost looks empty.
func TestARoundWithLostReceiptsIsNotAbandonedAsEmpty(t *testing.T) {
	inMemory(t, specOf(3, 6, 0), func(w *world) {
		w.goingBack(func() { w.submit(1, 0); time.Sleep(time.Second) }, nodeName(0))
		w.within(wait, "the rounds stop", func(s *rules.State) bool { return s.Stopped() != nil })
		err := operate.AbandonForItsKey(w.Context(), w.operator, 1, true)
		if err == nil || !strings.Contains(err.Error(), "may have lost receipts") {
			w.Errorf("the order gives %v", err)
		}
	})
}

func TestOneStoreOfFiveThatIsAheadStopsEveryNode(t *testing.T) {
	for name, do := range map[string]func(*world){
		"a published round": func(w *world) { w.play(1, 0, 1, 2) },
		"a receipt":         func(w *world) { w.submit(1, 0); time.Sleep(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(5, 6, 0), func(w *world) {
				w.goingBackWithoutManifests(func() { do(w) }, nodeName(4))
				w.expectStop()
			})
		})
	}
}

func TestNoBankStopsAClusterThatHasLostNothing(t *testing.T) {
	inMemory(t, specOf(4, 6, 0), func(w *world) {
		bankKit := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0))))
		bank := remote.New(bankKit, w.networkOf(bankKit))
		show := func(what string, n round.Number, proof record.Proof) {
			w.Helper()
			must.Do(bank.Show(w.Context(), n, proof))
			if err := w.state().Stopped(); err != nil {
				w.Fatalf("%s has stopped the rounds: %v", what, err)
			}
		}
		receipt := func(signer *kit.Kit, n round.Number, e record.Entry) record.Proof {
			signature := must.Get(signer.Credentials.Sign(api.PurposeReceipt, e.ReceiptMessage(n)))
			return record.Proof{Entry: e, Receipt: signature}
		}
		w.play(1, 0, 1, 2)
		w.submit(2, 0)
		honest, revoked := w.nodeKit(nodeName(0)), w.nodeKit(nodeName(3))
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "node", Name: nodeName(3)}))
		later := func(vouchers ...*identity.Credentials) record.Proof {
			m := w.manifest(1)
			m.Round = 2
			return record.Proof{Manifest: roundtest.Vouch(m, vouchers...).Bytes()}
		}
		filed, invented := w.state().ReceiptsInView(2)[0].Entry, record.Entry{Bank: "bank-1", Weight: 1}
		show("garbage", 2, record.Proof{Manifest: []byte("garbage")})
		show("a manifest that has published", 1, record.Proof{Manifest: w.manifest(1).Bytes()})
		show("one voucher", 2, later(honest.Credentials))
		show("a revoked node's voucher", 2, later(honest.Credentials, revoked.Credentials))
		show("a receipt that is in the ledger", 2, receipt(honest, 2, filed))
		show("a receipt that the bank has signed itself", 2, receipt(bankKit, 2, invented))
		show("a revoked node's receipt", 2, receipt(revoked, 2, invented))
		show("one node's receipt for a far round", 1000, receipt(honest, 1000, invented))
		vouched := later(honest.Credentials, w.nodeKit(nodeName(1)).Credentials)
		must.Do(operate.Abandon(w.Context(), w.operator, 2, "a drill"))
		show("a round that was given up", 2, vouched)
	})
}

func TestAStopEndsWhenItsNodeIsRevoked(t *testing.T) {
	inMemory(t, specOf(4, 3, 0), func(w *world) {
		liar := w.nodeKit(nodeName(3)).Credentials
		w.submit(1, 0, 1, 2)
		w.expect(1, 0, 1, 2)
		stop := func(s *rules.State) (*rules.Change, error) { return s.StopFor(1<<60, liar, nil) }
		must.Get(w.ledger.Update(w.Context(), stop))
		if err := w.state().Stopped(); err == nil || !strings.Contains(err.Error(), nodeName(3)) {
			w.Fatalf("the stop does not name its node: %v", err)
		}
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "node", Name: nodeName(3)}))
		w.stop(nodeName(3))
		w.play(2, 0, 1, 2)
	})
}

// Nobody can tell this from a receipt that the ledger has lost. The stop is an honest node's, so it must say whose
// word it took, or the operator would revoke the wrong one.
func TestANodeNamesTheSignerOfAReceiptThatItStopsFor(t *testing.T) {
	inMemory(t, specOf(4, 6, 0), func(w *world) {
		log := must.Get(os.Create(filepath.Join(w.dir, "log")))
		w.Cleanup(func() { log.Close() })
		w.log = slog.New(slog.NewTextHandler(log, nil))
		for i := range 3 {
			w.stop(nodeName(i))
			w.start(nodeName(i))
		}
		w.submit(1, 0)
		w.stop(nodeName(3))
		invented := record.Entry{Bank: "bank-1", Weight: 1}
		signature := must.Get(w.nodeKit(nodeName(3)).Credentials.Sign(api.PurposeReceipt, invented.ReceiptMessage(1)))
		bankKit := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(1))))
		proof := record.Proof{Entry: invented, Receipt: signature}
		must.Do(remote.New(bankKit, w.networkOf(bankKit)).Show(w.Context(), 1, proof))
		w.within(wait, "the rounds stop", func(s *rules.State) bool { return s.Stopped() != nil })
		if why := must.Get(w.operator.Status(w.Context())).Why; !strings.Contains(why, "a receipt by "+nodeName(3)) {
			w.Errorf("the status does not name the node that made the receipt up: %s", why)
		}
		if text := string(must.Get(os.ReadFile(log.Name()))); !strings.Contains(text, "signed_by="+nodeName(3)) {
			w.Errorf("no log names the node that made the receipt up:\n%s", text)
		}
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "node", Name: nodeName(3)}))
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "a receipt was made up"))
		w.within(wait, "round 2 opens", func(s *rules.State) bool { return s.Newest == 2 })
		w.play(2, 0, 2, 3)
	})
}
