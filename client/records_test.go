package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (w *world) offer(i int, n uint64, value float32) error {
	bank := w.bank(i)
	_, err := bank.Submit(w.Context(), n, 1, constant(bank, value))
	return err
}

func (w *world) firstKey() *ckks.Key {
	return must.Get(ckks.ParseKey(must.Get(must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0)))).KeyFiles())[0].PEM))
}

// A bank's records are what it holds the cluster to, so it must not go on without one.
func TestABankStopsIfItCannotReadOrKeepARecord(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "operator", Name: "mallory"}))
		w.play(1, 0, 1, 2)
		w.submit(2, 0, 1, 2)
		state, saved := w.stateOf(0, ""), filepath.Join(w.TempDir(), "state")
		must.Do(os.CopyFS(saved, os.DirFS(state)))
		spoilers := map[string]func(path string){
			"is a file":      func(path string) { must.Do(os.RemoveAll(path)); must.Do(os.WriteFile(path, nil, 0o600)) },
			"cannot be made": func(path string) { must.Do(os.RemoveAll(path)); must.Do(os.Symlink("nowhere/at/all", path)) },
			"has rotten files": func(path string) {
				for _, file := range must.Get(filepath.Glob(path + "/*.json")) {
					must.Do(os.WriteFile(file, []byte("{}"), 0o600))
				}
			},
		}
		spoil := func(folder, how string) {
			must.Do(os.RemoveAll(state))
			must.Do(os.CopyFS(state, os.DirFS(saved)))
			spoilers[how](filepath.Join(state, folder))
		}
		for _, folder := range []string{"results", "witnesses", "notices", "first-use", "receipts"} {
			for how := range spoilers {
				spoil(folder, how)
				if w.fetch(0, 2) == nil && (folder != "receipts" || how != "cannot be made") {
					w.Errorf("promise 4, that a bank keeps what it has seen: it fetched though %s %s", folder, how)
				}
			}
		}
		for _, c := range [][2]string{
			{"results", "is a file"}, {"abandoned", "is a file"}, {"outbox", "is a file"}, {"outbox", "cannot be made"},
		} {
			spoil(c[0], c[1])
			if w.offer(0, 3, 0) == nil || w.state().IsReceiptInView(3, "bank-0") {
				w.Fatalf("promise 4, that a bank keeps what it has seen: it submitted though %s %s", c[0], c[1])
			}
		}
		for range 2 { // the second time it is a duplicate
			spoil("receipts", "cannot be made")
			if !strings.Contains(fmt.Sprint(w.offer(0, 3, 0)), "its receipt could not be kept") {
				w.Error("promise 1: a bank did not say that it has not kept its receipt")
			}
		}
	})
}

func TestARetrySendsTheKeptCiphertextOnlyForTheSameUpdate(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		var nonces []round.Nonce
		w.intercept(func(e *exchange) {
			var claim record.Claim
			if !strings.HasSuffix(e.URL.Path, "/commit") || json.Unmarshal(e.body, &claim) != nil {
				e.deliver()
				return
			}
			nonces = append(nonces, claim.Nonce)
			e.refuse(refusal.New(refusal.BadRequest, "not now"))
		})
		bank := w.bank(0)
		for i, update := range []struct {
			weight uint64
			value  float32
		}{{1, 1}, {1, 1}, {2, 1}, {1, 2}} {
			bank.Submit(w.Context(), 1, update.weight, constant(bank, update.value))
			if isKept := nonces[len(nonces)-1] == nonces[0]; isKept != (i < 2) {
				w.Errorf("promise 6, that the average is of what the banks sent: for try %d, the first ciphertext is sent: %v",
					i, isKept)
			}
		}
		w.expectRefusal("promise 6", "a value beyond the bound", w.offer(0, 1, 9), client.ErrBadUpdate, "")
	})
}

func TestABankNeverGoesBackToAnOlderKey(t *testing.T) {
	const promise = "promise 4, that no node brings back a key which an expelled bank holds"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		old := w.firstKey()
		next := must.Get(ckks.GenerateKey(old.Plan()))
		must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{Key: new(sharing.ForNodes(next))}))
		w.submit(1, 2)
		// The last bank is not told from which round, and learns that by using the key.
		for i, from := range []round.Number{2, 2, 0} {
			must.Do(kit.InstallKey(dealer.BankDir(w.dir, bankName(i)), next.ID(), next.Marshal(), from))
		}
		w.submit(1, 0, 1)
		w.expect(1, 0, 1, 2)
		must.Do(w.fetch(2, 1))
		w.submit(2, 0, 1, 2)
		w.show(w.forge(2, func(m *record.Manifest) { m.Key = sharing.ForNodes(old) }))
		for _, bank := range []int{0, 2} {
			w.expectRefusal(promise, "a result under the old key",
				w.fetch(bank, 2), client.ErrVerificationFailed, "replaced in round 2")
		}
		w.intercept(nil)
		w.expect(2, 0, 1, 2)
		must.Do(w.fetch(2, 1))
	})
}

func TestABankFollowsANewShapeOnlyWithinWhatItAgreedTo(t *testing.T) {
	const promise = "promise 12, that no operator can expose a bank"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		key := w.firstKey()
		reshape := func(parameters int, bound float64, base round.KeyID) {
			request := key.Plan().Request
			request.Parameters, request.Bound = parameters, bound
			must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{
				Reshape: &policy.Shape{Layout: model.Flat(parameters), Plan: must.Get(plan.New(request)), BaseKey: base},
			}))
		}
		reshape(200, 8, key.ID())
		w.play(1, 0, 1, 2)
		for i := range 3 {
			w.expectRefusal(promise, "values in the old shape", w.offer(i, 2, 0), client.ErrBadUpdate, "has a new shape")
		}
		reshape(200, 4, key.ID())
		w.submit(2, 0, 1, 2)
		must.Do(os.Remove(w.stateOf(0, "shapes.json")))
		w.expect(2, 0, 1, 2)
		w.expect(1, 0, 1, 2)
		w.expectRefusal(promise, "another bound", w.offer(1, 3, 0), client.ErrTerms, "not what this bank has agreed to")
		if bound := w.bank(1).Bound(); bound != 8 {
			w.Errorf("%s: a bank would clip its values to %v", promise, bound)
		}
		w.expectRefusal(promise, "a round that has closed", w.offer(1, 2, 0), client.ErrDuplicate, "")

		reshape(200, 8, round.KeyID{1})
		must.Do(operate.Abandon(w.Context(), w.operator, 3, "a test"))
		time.Sleep(time.Second)
		w.expectRefusal(promise, "another base key", w.offer(1, 4, 0), client.ErrWrongKey, "")
	})
}

// changeShares has a bank cheat with the shares in its claim.
func (w *world) changeShares(cheat func(*holders.Envelope)) {
	w.intercept(func(e *exchange) {
		var claim record.Claim
		var envelope holders.Envelope
		if strings.HasSuffix(e.URL.Path, "/commit") && json.Unmarshal(e.body, &claim) == nil &&
			json.Unmarshal(claim.Envelope, &envelope) == nil {
			cheat(&envelope)
			claim.Envelope = must.Get(json.Marshal(envelope))
			e.body = must.Get(json.Marshal(claim))
		}
		e.deliver()
	})
}

func TestABankThatCheatsWithItsSharesGetsNoReceipt(t *testing.T) {
	const promise = "promise 13, that a receipt means that the holders have the upload's shares"
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		for _, c := range []struct {
			cheat func(*holders.Envelope)
			code  client.Code
			words string
		}{
			{func(e *holders.Envelope) { e.Sealed = e.Sealed[1:] }, client.ErrBadUpdate, "not those of this upload"},
			{func(e *holders.Envelope) { e.Sealed[1] = nil }, client.ErrBadUpdate, "not those of this upload"},
			{func(e *holders.Envelope) {
				e.Sealed[1] = make([]byte, round.MaxSealedBytes+1)
			}, client.ErrBadUpdate, "not those of this upload"},
			{func(e *holders.Envelope) { e.Header.Weight++ }, client.ErrBadUpdate, "not those of this upload"},
			{func(e *holders.Envelope) { e.Header.Terms.Quorum++ }, client.ErrBadUpdate, "not those of this upload"},
			{func(e *holders.Envelope) { e.Header.Masked++ }, client.ErrStale, "in the belief"},
			{func(e *holders.Envelope) { e.Charter.Panel.Threshold++ }, client.ErrWrongKey, "another threshold"},
			{func(e *holders.Envelope) { e.Header.Signature.Value[9]++ }, client.ErrBadUpdate, "did not sign these shares"},
			{func(e *holders.Envelope) { e.Sealed[1][9]++ }, client.ErrRejectedUpdate, "says holder-2"},
		} {
			w.changeShares(c.cheat)
			w.expectRefusal(promise, "a cheat", w.offer(3, 1, 0), c.code, c.words)
		}

		// A bad share for a holder that is away passes. When that one is back, the bank is named.
		w.stop("holder-2")
		time.Sleep(5 * time.Second)
		must.Do(w.offer(3, 1, 0))
		w.intercept(nil)
		w.startHolder("holder-2")
		time.Sleep(time.Second)
		w.submit(1, 0, 1)
		named := false
		for i := range 3 {
			for _, rejection := range w.node(nodeName(i)).Relay.Rejections(w.state()) {
				named = named || strings.Contains(rejection.Reason, "bank-3 gave holder-2 a bad share while it was away")
			}
		}
		if !named {
			w.Errorf("%s: the bank that gave a bad share is not named", promise)
		}

		// The round now needs each of the other three, and says whom it is waiting for.
		w.stop("holder-3")
		time.Sleep(30 * time.Second)
		described := fmt.Sprint(w.node(nodeName(0)).Relay.Describe(w.state()))
		if w.state().Latest != 0 || !strings.Contains(described, "bank-3") {
			w.Errorf("%s: the holders are %s", promise, described)
		}
		w.startHolder("holder-3")
		w.manifest(1)
	})
}

func TestWithHoldersValuesMoveOnOnlyFromARoundThatLeftThemOut(t *testing.T) {
	const promise = "promise 13, that no two sums differ by one bank's update"
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		w.intercept(func(e *exchange) {
			if e.from.Name == "bank-3" && strings.HasSuffix(e.URL.Path, "/commit") {
				e.refuse(refusal.New(refusal.RoundClosed, "too late"))
			} else {
				e.deliver()
			}
		})
		w.expectRefusal(promise, "a late update", w.offer(3, 1, 1), client.ErrRoundClosed, "")
		w.intercept(nil)
		w.play(1, 0, 1, 2)
		must.Do(w.offer(3, 2, 1))
		must.Do(operate.Abandon(w.Context(), w.operator, 2, "a test"))
		w.expectRefusal(promise, "an abandoned round", w.fetch(3, 2), client.ErrAbandoned, "")
		w.expectRefusal(promise, "its values", w.offer(3, 3, 1), client.ErrTerms, "were sent to round 2")
		w.play(3, 0, 1, 2, 3)

		// A bank that has its receipt knows that its values are in that sum, and may send them again.
		must.Do(w.offer(2, 4, float32(2)+float32(3)/100))
	})
}

func TestABankRefusesAPlacementThatDoesNotFitTheManifest(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		w.show(w.forge(1, func(m *record.Manifest) { m.Key.Residue.Ciphertexts++; m.Shards = append(m.Shards, m.Shards[0]) }))
		err := w.operator.Download(w.Context(),
			&remote.Publication{Manifest: must.Get(w.operator.Manifest(w.Context(), 1, record.Short, wait))}, api.Aggregate, nil)
		if !strings.Contains(fmt.Sprint(err), "the placement and the manifest of round 1 disagree") {
			w.Errorf("%s: %v", noForgery, err)
		}
	})
}

func TestANodeWhoseDiskFailsSignsNothingAndComesBack(t *testing.T) {
	inMemory(t, specOf(4, 3, 0), func(w *world) {
		w.submit(1, 0, 1)
		name := w.state().Rounds[1].ResultReplicas[0][0]
		node := w.node(string(name))
		node.isBroken.Store(true)
		w.submit(1, 2)
		w.within(20*time.Second, "promise 10, that a node whose disk fails is replaced", func(s *rules.State) bool {
			if s.CurrentReport(1, name).Signature.Value != nil {
				w.Fatal("promise 1: a node vouched for what it could not store")
			}
			return len(s.UsableNodes()) == 3 && isRetired(1)(s)
		})
		w.expect(1, 0, 1, 2)
		node.isBroken.Store(false)
		w.within(20*time.Second, "a node whose disk works again is used again", func(s *rules.State) bool {
			return len(s.UsableNodes()) == 4
		})
	})
}

func TestANodeObjectsToALedgerThatTakesSomethingBack(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		expect := func(objection string) {
			w.Helper()
			time.Sleep(5 * time.Second)
			if got := fmt.Sprint(w.node(nodeName(0)).Witness.Objection()); !strings.Contains(got, objection) {
				w.Errorf("%s: the node's objection is %q, want %q", noForgery, got, objection)
			}
		}
		w.play(1, 0, 1, 2)
		w.forgeRound(2, func(r *round.Round) { r.Quorum-- })
		expect("does not have the key and the terms")

		// Round 1 is taken out of the chain, to suit a bank that was told that it never published.
		w.forgeRound(2, func(r *round.Round) { r.Quorum++; r.Previous = 0 })
		bank := w.bank(2)
		must.Get(bank.SubmitAfter(w.Context(), 2, 0, 1, constant(bank, 0)))
		w.submit(2, 0, 1)
		expect("bank-2 believes that round 1 did not publish")

		must.Get(operate.SetCap(w.Context(), w.operator, "bank-0", 9))
		time.Sleep(5 * time.Second)
		w.stop(nodeName(0))
		must.Get(w.store.Txn(w.Context(), nil, []ledger.Op{
			{Key: "sealedsum/v1/state/order/"}, {Key: "sealedsum/v1/state/tick", Value: []byte("ordinary")},
		}))
		w.start(nodeName(0))
		expect("order 1, which this node has seen, is gone")
	})
}

func TestANewKeyNeedsConsentIfAnythingAboutItsHoldersDiffers(t *testing.T) {
	panel := func(threshold int, sealKey, signKey byte) *holders.Panel {
		card := holders.Card{Name: "holder-1", SealKey: []byte{sealKey}, SignKey: []byte{signKey}}
		return &holders.Panel{Threshold: threshold, Seats: []holders.Seat{{Card: card}}}
	}
	present := panel(3, 1, 1)
	for next, same := range map[*holders.Panel]bool{
		panel(3, 1, 1): true, panel(2, 1, 1): false, panel(3, 2, 1): false, panel(3, 1, 2): false, nil: false,
	} {
		if present.Equal(next) != same {
			t.Errorf("promise 13, that whoever makes a key cannot choose who holds it: %+v", next)
		}
	}
}
