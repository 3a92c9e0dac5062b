package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const oneSumWithHolders = "promise 13, that no two sums differ by one bank's update"

// newKeyHeldBy returns a key with the first one's plan, and with these of its holders, if there are any.
func (w *world) newKeyHeldBy(seats ...int) *ckks.Key {
	first := w.firstKey()
	key := must.Get(ckks.GenerateKey(first.Plan()))
	var cards []holders.Card
	for _, seat := range seats {
		cards = append(cards, first.Holders().Seats[seat].Card)
	}
	if cards == nil {
		return key
	}
	return must.Get(key.WithHolders(must.Get(sharing.NewPanel(cards, first.Holders().Threshold))))
}

// reshape orders a new shape, with the first key's limits, for the rounds after the open one.
func (w *world) reshape(layout model.Layout, base round.KeyID) {
	must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{
		Reshape: &policy.Shape{Layout: layout, Plan: w.firstKey().Plan(), BaseKey: base},
	}))
}

func TestABankUsesNoKeyWithOtherHoldersUnasked(t *testing.T) {
	for words, seats := range map[string][]int{"has no key holders": nil, "has other key holders": {1, 0, 2, 3}} {
		t.Run(words, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 4), func(w *world) {
				w.rotateTo(w.newKeyHeldBy(seats...))
				w.submit(1, 0, 1, 2)
				w.manifest(1)
				w.expectRefusal("promise 13, that whoever makes a key cannot choose who holds it", "such a key",
					w.offer(0, 2, 0), client.ErrTerms, words)
			})
		})
	}
}

func TestValuesThatMayBeInASumAreRecognisedUnderANewKey(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		must.Do(w.offer(0, 1, 1))
		w.rotateTo(w.newKeyHeldBy(0, 1, 2, 3))
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "a test"))
		w.expectRefusal(oneSumWithHolders, "the same values", w.offer(0, 2, 1), client.ErrTerms, "were sent to round 1")
		if err := w.offer(0, 2, 2); err != nil {
			w.Errorf("promise 10: other values cannot go under the new key: %v", err)
		}
	})
}

func TestABankThatWasToldItWasLeftOutBelievesThatOverItsReceipt(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		must.Do(w.offer(0, 1, 1))
		w.submit(1, 1, 2)
		w.manifest(1)
		w.refuseCalls("/rounds/1/", refusal.Expired)
		w.expectRefusal(oneSumWithHolders, "a false refusal", w.fetch(0, 1), client.ErrExpired, "")
		w.intercept(nil)
		w.expectRefusal(oneSumWithHolders, "the same values", w.offer(0, 2, 1), client.ErrTerms, "were sent to round 1")
	})
}

func TestABankTellsTheHoldersWhichRoundItBelievesMasked(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "a test"))
		expect := func(n, base uint64, want round.Number) {
			w.Helper()
			got := ^want
			s, bank := w.newStage(), w.bank(0)
			s.change(func() { s.info.Previous = 0 }) // Told of a later result, the bank would send nothing.
			bank.SubmitAfter(w.Context(), n, base, 1, constant(bank, float32(n+base)))
			w.intercept(nil)
			for _, e := range s.envelopes(round.Number(n)) {
				got = e.Header.Masked
			}
			if got != want {
				w.Errorf("%s: in round %d after %d, it believes round %d masked, want %d", oneSumWithHolders, n, base, got, want)
			}
		}
		expect(2, 0, 0) // an operator gave up the only round in between
		must.Do(w.offer(0, 2, 2))
		w.submit(2, 1, 2)
		w.manifest(2)
		expect(3, 0, 2)
	})
}

func TestANodeCannotHoldAShapeToAnOlderKey(t *testing.T) {
	const promise = "promise 12, that no node brings back a key which an expelled bank holds"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		old, next := w.firstKey(), w.newKeyHeldBy()
		w.announce(next)
		w.reshape(model.Flat(100), next.ID())
		w.play(1, 0, 1, 2)
		w.changeMail(func(m *api.Mail) { m.Bundle, m.Key = nil, old.ID() })
		w.expectRefusal(promise, "a key derived from the old one", w.offer(3, 2, 0), client.ErrWrongKey, "derived from")

		// A bank whose nodes had not heard of the change asks again once it is refused.
		var asked atomic.Int64
		w.changeMail(func(m *api.Mail) {
			if asked.Add(1) <= round.VouchersNeeded {
				m.Bundle, m.Key = nil, old.ID()
			}
		})
		w.submit(2, 3)
		w.intercept(nil)
		w.submit(2, 0, 1)
		w.reshape(model.Flat(100), next.ID())
		w.expect(2, 0, 1, 3)

		// Bank 0 knows only the shape before, and is not told of this one by a refusal.
		w.submit(3, 1, 2, 3)
		w.manifest(3)
		if err := w.fetch(0, 3); err != nil {
			w.Errorf("promise 10: a round in a newer shape cannot be fetched: %v", err)
		}
	})
}

func TestARetryUnderANewShapeSendsTheKeptCiphertext(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		bank := w.bank(0)
		w.reshape(model.Flat(100), w.firstKey().ID())
		w.submit(1, 0, 1, 2)
		if !must.Get(bank.Refresh(w.Context())) || must.Get(bank.Refresh(w.Context())) {
			w.Error("a bank should say that the shape has changed, and say so once")
		}
		var nonces []round.Nonce
		w.intercept(func(e *exchange) {
			var claim record.Claim
			if strings.HasSuffix(e.URL.Path, "/commit") && json.Unmarshal(e.body, &claim) == nil {
				nonces = append(nonces, claim.Nonce)
				e.refuse(refusal.New(refusal.BadRequest, "not now"))
			} else {
				e.deliver()
			}
		})
		w.offer(0, 2, 1)
		w.offer(0, 2, 1)
		if len(nonces) < 2 || len(slices.Compact(nonces)) != 1 {
			w.Errorf("promise 2, that a bank can send a lost piece again: two tries had the nonces %v", nonces)
		}
	})
}

func TestABankStopsAtAKeyThatItCannotRead(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		bank := w.bank(0)
		must.Do(kit.InstallKey(dealer.BankDir(w.dir, bankName(0)), round.KeyID{1}, []byte("rot"), 0))
		_, err := bank.Submit(w.Context(), 1, 1, constant(bank, 0))
		if !strings.Contains(fmt.Sprint(err), "a key in") {
			w.Errorf("promise 12, that a bank never goes back to an older key: with its newest damaged, it says %v", err)
		}
	})
}

func TestABankRefusesARoundThatItKnowsToBeLostInARestore(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		path := w.stateOf(0, "notices/0-restore.json")
		must.Do(os.MkdirAll(filepath.Dir(path), 0o700))
		must.Do(os.WriteFile(path, must.Get(durable.EncodeRecord(policy.Notice{At: round.Moment{Newest: 1}})), 0o600))
		w.expectRefusal("promise 4, that a restore leads to no second sum", "a result from the old cluster",
			w.fetch(0, 1), client.ErrAbandoned, "was lost when the cluster was restored")
	})
}

func TestABankThatJoinsWhileAKeyWaitsCanSubmit(t *testing.T) {
	if knownbug.Stands(t, "bug 545", "the newcomer has no receipt: wrong_key") {
		return
	}
	spec := specOf(3, 3, 0)
	spec.Federation.TotalWeight = 60
	inMemory(t, spec, func(in *world) {
		w := &training{world: in}
		must.Get(must.Get(dealer.Open(dealer.AuthorityDir(w.dir))).Rotate(w.TempDir()+"/key.mail", w.newKeyHeldBy()))
		w.enrol(3)
		w.play(1, 0, 1, 2)
		newcomer := w.bank(3)
		if _, err := newcomer.Submit(w.Context(), w.openRound(), 5, constant(newcomer, 1)); err != nil {
			w.Errorf("the newcomer has no receipt: %v", err)
		}
	})
}
