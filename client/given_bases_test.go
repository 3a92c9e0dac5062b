package client_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (w *training) giveBaseTo(bank int, weights model.Slice[float32]) error {
	u := client.Update{Round: w.after + 1, Base: w.after, Source: weights, Parameters: len(weights)}
	must.Get(w.bank(bank).Refresh(w.Context()))
	return w.bank(bank).GiveBase(w.Context(), u)
}

// widenAfterRound1 returns a function that gives that round's result, with a new tensor that is full of one value.
func (w *training) widenAfterRound1() func(float32) []float32 {
	key, wider := w.firstKey(), append(slices.Clone(pretrained), model.Tensor{Name: "x", Shape: []int{600}})
	w.within(time.Minute, "round 1", func(s *rules.State) bool { return s.Newest == 1 })
	must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Reshape: &policy.Shape{
		Layout: wider, Plan: must.Get(plan.New(key.Plan().ForLayout(wider).ForZeros(true))), BaseKey: key.ID(),
	}}))
	result := w.round(1, 0, 1, 2).Values
	return func(v float32) []float32 { return slices.Concat(result, slices.Repeat([]float32{v}, 600)) }
}

func TestASecondGiftReplacesTheFirstUntilAMoveIsSent(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		with := w.widenAfterRound1()
		must.Do(w.giveBaseTo(0, with(3.1)))
		w.base = with(3)
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, w.base))
		}
		want := w.sendAll(2, 0, 1, 2)
		w.expectRefusal(oneBase, "a third gift", w.giveBaseTo(0, with(3.1)), client.ErrBadUpdate, "already sent")
		w.expectAll(2, want, 0, 1, 2)
		w.expectRefusal(oneBase, "a wrong result", w.giveBaseTo(0, with(3)), client.ErrBadUpdate, "not the result")
	})
}

func TestBanksWhoseNewTensorsDifferedGiveThemAgain(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		with := w.widenAfterRound1()
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, with(float32(1+bank))))
			must.Do(w.send(2, bank, trained(with(float32(1+bank)), bank, 2)))
		}
		w.manifest(2)
		w.expectRefusal(oneBase, "three heads", w.fetch(0, 2), client.ErrBadUpdate, "base --after 2")
		w.after, w.base = 2, with(7)
		must.Do(w.giveBaseTo(0, with(7.1)))
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, w.base))
		}
		w.round(3, 0, 1, 2)
		w.joins(3)
	})
}

func TestAHandedBaseOutvotesNobodyAndGivesWayToTheCommonOne(t *testing.T) {
	for name, old := range map[string][]int{"most of a round": {0}, "half of a round": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			spec := specOfDifferences(6, 0)
			spec.Federation.Quorum = len(old) + 2 // The gifts outlast the deadline.
			spec.Federation.OuterRate, spec.Federation.OuterMomentum = 0.7, 0.9
			inTraining(t, spec, func(w *training) {
				momentum := make([]float64, len(w.base))
				stepped := func(want []float64) []float64 {
					for i, from := range widened(w.base) {
						momentum[i] = 0.9*momentum[i] + want[i] - from
						want[i] = from + 0.7*(want[i]-from+0.9*momentum[i])
					}
					return want
				}
				w.expectAll(1, stepped(w.sendAll(1, 0, 1, 2, 5)), 0, 1, 2)
				w.answerWith("/base/", func(e *exchange) { e.refuse(refusal.New(refusal.NotHeld, "it is lost")) })
				must.Do(w.giveBaseTo(3, w.base))
				must.Do(w.giveBaseTo(4, w.base))
				w.intercept(nil)
				w.expectAll(2, stepped(w.sendAll(2, append(old, 3, 4)...)), 0, 1, 2, 3, 4)
				if signed := w.manifest(2).Bases(); len(signed) != 1 || len(signed[0].Banks) != len(old) {
					w.Errorf("the banks signed %v", signed)
				}
			})
		})
	}
}

func TestAMoveFromALostRoundNeedsThatRoundsBase(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.goingBack(func() { w.round(1, 0, 1, 2) })
		w.state()
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return s.SkipTo(10) }))
		authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
		must.Get(operate.Resume(w.Context(), w.operator, must.Get(authority.Confirm(10, 0))))
		must.Do(w.giveFirstBase(initialWeights()))
		must.Do(os.RemoveAll(w.stateOf(0, "")))
		w.expectRefusal("promise 6", "such a move", w.send(10, 0, trained(w.base, 0, 10)), client.ErrStale, "no copy")
	})
}

func TestABankCatchesUpThroughARoundWithWeakerTerms(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.RetainRounds = 24
	inTraining(t, spec, func(w *training) {
		w.within(time.Minute, "round 1", func(s *rules.State) bool { return s.Newest == 1 })
		must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{Quorum: new(4)}))
		w.round(1, 0, 1, 2)
		w.round(2, 0, 1, 2, 3)
		w.acceptQuorum(3, 4)
		w.joins(3)
		w.expectRefusal(noForgery, "the weaker round itself", w.fetch(3, 1), client.ErrTerms, "")
	})
}

func TestAFailedReadAtABankDeletesNoBase(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.InitialDigest = round.Hash{}
	inTraining(t, spec, func(w *training) {
		for bank := range 4 {
			must.Do(w.giveBaseTo(bank, w.base))
		}
		heal := w.unreadable(w.states(0)[0])
		if err := w.send(1, 0, w.base); err == nil || refusal.Is(err, refusal.BadUpdate) {
			w.Errorf("a base that cannot be read is taken for absent: %v", err)
		}
		heal()
		w.round(1, 0, 1, 2)
		heal = w.unreadable(w.stateOf(0, "base/trained-from"))
		w.expectAll(2, w.sendAll(2, 1, 2, 3), 0)
		heal()
		if kept := w.states(0); len(kept) != 3 {
			w.Errorf("without knowing which base is in use, the bank has kept only %v", kept)
		}
	})
}
