package client_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const promiseOfSums = "promise 12, that no two sums differ by one bank's numbers"

func summedSpec(banks, holders int) dealer.Spec {
	spec := specOf(3, banks, holders)
	spec.Federation.Model = model.Layout{{Name: "counts", Shape: []int{100}, Dtype: model.Int64}}
	return spec
}

// sumAmong has bank i send its numbers to round 1, for a sum among some banks and no others, or with none among any.
func (w *world) sumAmong(i int, banks ...string) error {
	dir := dealer.BankDir(w.dir, bankName(i))
	options := client.Options{LeastQuorum: len(banks)}
	if len(banks) > 0 {
		options.Among = client.RosterDigest(banks)
	}
	bank := client.ConnectThrough(must.Get(client.Open(dir, options)), w.networkOf(must.Get(kit.Open(dir))))
	_, err := bank.SubmitIntegers(w.Context(), 1, slices.Repeat([]int64{7}, 100))
	return err
}

// editClaims has a function see, and change, each claim on its way to a node.
func (w *world) editClaims(edit func(*record.Claim)) {
	w.intercept(func(e *exchange) {
		var claim record.Claim
		if strings.HasSuffix(e.URL.Path, "/commit") && json.Unmarshal(e.body, &claim) == nil {
			edit(&claim)
			e.body = must.Get(json.Marshal(claim))
		}
		e.deliver()
	})
}

func TestOneNodeCannotConfirmAFalseRoster(t *testing.T) {
	inMemory(t, summedSpec(3, 0), func(w *world) {
		others, all := []string{bankName(0), bankName(1), "left-out"}, []string{bankName(2), bankName(1), bankName(0)}
		w.expectRefusal(promiseOfSums, "other banks", w.sumAmong(0, others...), client.ErrTerms, "not among just")
		for _, lie := range []round.Hash{{}, round.Among(all)} {
			w.editClaims(func(claim *record.Claim) { claim.Among = lie })
			w.expectRefusal(promiseOfSums, "a changed claim", w.sumAmong(0, others...), client.ErrBadUpdate, "did not sign")
		}
		w.intercept(nil)
		for i := range 3 {
			must.Do(w.sumAmong(i, all...))
		}
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
	})
}

func TestASumAmongSomeBanksNeedsThemAll(t *testing.T) {
	inMemory(t, summedSpec(4, 0), func(w *world) {
		dir, all := dealer.BankDir(w.dir, bankName(0)), []string{bankName(0), bankName(1), bankName(2), bankName(3)}
		bank := must.Get(client.Open(dir, client.Options{Among: client.RosterDigest(all)}))
		_, err := client.ConnectThrough(bank, w.networkOf(must.Get(kit.Open(dir)))).
			SubmitIntegers(w.Context(), 1, make([]int64, 100))
		w.expectRefusal(promiseOfSums, "a quorum of three", err, client.ErrTerms, "a quorum of them all")
	})
}

// The bank looks for a sum with its numbers just before round 1 publishes, and comes to round 2 just after.
func TestNumbersThatAreRepeatedAsTheirSumPublishesAreHeldToItsBanks(t *testing.T) {
	t.Run("one key", func(t *testing.T) { repeatAsTheSumPublishes(t, summedSpec(4, 0)) })
	t.Run("key holders", func(t *testing.T) { repeatAsTheSumPublishes(t, summedSpec(4, 4)) })
}

func repeatAsTheSumPublishes(t *testing.T, spec dealer.Spec) {
	inMemory(t, spec, func(w *world) {
		send := func(n uint64, i int) error {
			_, err := w.bank(i).SubmitIntegers(w.Context(), n, slices.Repeat([]int64{7}, 100))
			return err
		}
		for i := range 3 {
			must.Do(send(1, i))
		}
		hasCome, isOpen, answer := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		come := sync.OnceFunc(func() { close(hasCome) })
		w.intercept(func(e *exchange) {
			if strings.HasSuffix(e.URL.Path, "/rounds/2/begin") {
				come()
				<-isOpen
			}
			e.deliver()
		})
		go func() { answer <- send(2, 0) }()
		<-hasCome
		must.Do(send(1, 3))
		w.within(time.Minute, "round 2 opens", func(s *rules.State) bool { return s.Newest == 2 })
		close(isOpen)
		w.expectRefusal(promiseOfSums, "the same numbers", <-answer, client.ErrTerms, "in the sum of round 1")
	})
}

// A bank whose shares named other banks than its claim would keep the holders from unmasking the round.
func TestANodeTakesNoSharesForOtherBanksThanTheClaimNames(t *testing.T) {
	inMemory(t, summedSpec(3, 4), func(w *world) {
		k := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0))))
		w.editClaims(func(claim *record.Claim) {
			claim.Among = round.Hash{}
			must.Do(claim.Sign(k.Credentials, k.Federation.Genesis, 1, claim.Terms))
		})
		err := w.sumAmong(0, bankName(0), bankName(1), "left-out")
		w.expectRefusal("promise 10, that a fault costs only time", "such shares", err, client.ErrBadUpdate, "not those")
	})
}

// The first sum was among banks 0, 1 and 2. Every node now lies: they keep the shares that banks 0 and 1
// send for the next sum, and ask each holder to add them to those of bank 3, which works with them.
func TestHoldersOpenNoSumInWhichAnOutsiderTakesABanksPlace(t *testing.T) {
	inMemory(t, summedSpec(4, 4), func(w *world) {
		var mu sync.Mutex
		kept := map[round.Bank]*holders.Envelope{}
		w.editClaims(func(claim *record.Claim) {
			mu.Lock()
			defer mu.Unlock()
			e := new(holders.Envelope)
			must.Do(json.Unmarshal(claim.Envelope, e))
			kept[e.Header.Bank], claim.Weight = e, 0 // No honest node gets the claim as it was.
		})
		for i := range 3 {
			w.sumAmong(i, bankName(0), bankName(1), bankName(2))
		}
		w.sumAmong(3)
		for seat := range 4 {
			w.stop(holderName(seat))
			k := must.Get(kit.Open(dealer.HolderDir(w.dir, holderName(seat))))
			h := must.Get(holder.Open(holder.Config{
				Dir: filepath.Join(k.Dir, holder.DataDir), Credentials: k.Credentials, Terms: k.Federation.Terms, Log: discard,
			}))
			unmask := func(banks ...int) *refusal.Error {
				call := holders.Call{Unmask: &holders.Unmask{}}
				for _, i := range banks {
					e := kept[round.Bank(bankName(i))]
					share := holders.Share{Header: e.Header, Sealed: e.Sealed[seat]}
					call.Scope = e.Header.Scope
					h.Answer(holders.Call{Scope: call.Scope, Check: &holders.Check{Charter: &e.Charter, Share: share}})
					call.Unmask.Banks = append(call.Unmask.Banks, holders.Listed{Bank: e.Header.Bank, Nonce: e.Header.Nonce()})
				}
				return h.Answer(call).Refusal
			}
			for _, banks := range [][]int{{0, 1, 3}, {0, 1, 2, 3}} {
				if refused := unmask(banks...); refused == nil || refused.Code != refusal.Terms {
					t.Fatalf("promise 13, that no bank can read another's update: banks %v got %v", banks, refused)
				}
			}
			if refused := unmask(0, 1, 2); refused != nil {
				t.Errorf("the banks of the first sum got %v", refused)
			}
		}
	})
}

func TestNodesGiveNoBankTheTotalsOfDifferentQuestions(t *testing.T) {
	inMemory(t, summedSpec(3, 0), func(w *world) {
		for i, question := range []string{"", "moments", "histogram"} { // The curious bank signs none.
			dir := dealer.BankDir(w.dir, bankName(i))
			bank := must.Get(client.Open(dir, client.Options{Start: question}))
			bank = client.ConnectThrough(bank, w.networkOf(must.Get(kit.Open(dir))))
			must.Get(bank.SubmitIntegers(w.Context(), 1, slices.Repeat([]int64{7}, 100)))
		}
		_, err := w.bank(0).Fetch(w.Context(), 1, wait)
		w.expectRefusal(promiseOfSums, "a fetch", err, client.ErrBadUpdate, "did not all ask the same")

		w.intercept(func(e *exchange) { // An altered client asks for the aggregate all the same.
			e.URL.Path = strings.Replace(e.URL.Path, "/manifest", "/shards/0/aggregate", 1)
			e.deliver()
		})
		_, err = w.bank(1).Fetch(w.Context(), 1, 0)
		w.expectRefusal(promiseOfSums, "a download", err, client.ErrBadUpdate, "did not all ask the same")
	})
}

// Honest nodes withhold that aggregate, but a compromised one could hand it to a bank.
func TestKeyHoldersUnmaskNoTotalsOfDifferentQuestions(t *testing.T) {
	if knownbug.Stands(t, "K22", "the key holders have unmasked") {
		return
	}
	inMemory(t, summedSpec(3, 4), func(w *world) {
		for i, question := range []string{"moments", "moments", "histogram"} {
			bank := w.bankWith(i, client.Options{Start: question})
			must.Get(bank.SubmitIntegers(w.Context(), 1, slices.Repeat([]int64{7}, 100)))
		}
		if p, err := w.operator.Await(w.Context(), 1, time.Minute); err == nil && len(p.Manifest.KeySums) > 0 {
			w.Fatal("the key holders have unmasked the totals of different questions")
		}
	})
}
