package client_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

func (w *training) giveBaseTo(bank int, weights model.Slice[float32]) error {
	u := client.Update{Round: w.openRound(), Base: w.after, Source: weights, Parameters: len(weights)}
	must.Get(w.bank(bank).Refresh(w.Context()))
	return w.bank(bank).GiveBase(w.Context(), u)
}

func (w *training) openRound() uint64 {
	w.within(time.Minute, "an open round", func(s *rules.State) bool {
		return s.Rounds[s.Newest] != nil && s.Rounds[s.Newest].Phase == round.Open
	})
	return uint64(w.state().Newest)
}

// orderShape holds from the round after the open one.
func (w *training) orderShape(l model.Layout) {
	w.openRound()
	key := must.Get(dealer.Open(dealer.AuthorityDir(w.dir))).Key()
	must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Reshape: &policy.Shape{
		Layout: l, Plan: must.Get(plan.New(key.Plan().ForLayout(l).ForZeros(true))), BaseKey: key.ID(),
		Holders: sharing.ForNodes(key).Holders,
	}}))
}

var withAdapter = append(slices.Clone(pretrained), model.Tensor{Name: "x", Shape: []int{600}})

func adapted(result []float32, first float32) []float32 {
	return slices.Concat(result[:pretrained.Parameters()], slices.Repeat([]float32{first}, 600))
}

// enrol deals a kit that has only the newest key.
func (w *training) enrol(bank int) {
	name := bankName(bank)
	must.Do(must.Get(dealer.Open(dealer.AuthorityDir(w.dir))).BankKit(dealer.BankDir(w.dir, name), dealer.Bank{Name: name}))
	change := &policy.CapChange{Bank: round.Bank(name), Cap: 10, Least: 5}
	must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Cap: change}))
}

// nesterov is the outer optimizer in float64.
type nesterov struct {
	rate, keep float64
	momentum   []float64
}

// step turns the average of the banks' weights into the round's result.
func (o *nesterov) step(base []float32, average []float64) []float64 {
	o.momentum = append(o.momentum, make([]float64, len(base))...)[:len(base)]
	for i, from := range widened(base) {
		o.momentum[i] = o.keep*o.momentum[i] + average[i] - from
		average[i] = from + o.rate*(average[i]-from+o.keep*o.momentum[i])
	}
	return average
}

// withNewcomers plays round 1. Banks 3 to 5 then join, under a new key.
func withNewcomers(t *testing.T, momentum float32, test func(w *training, outer *nesterov)) {
	spec := specOfDifferences(3, 0)
	spec.Federation.OuterRate, spec.Federation.OuterMomentum, spec.Federation.TotalWeight = 0.7, momentum, 60
	inTraining(t, spec, func(w *training) {
		w.rotate(nil)
		for bank := 3; bank < 6; bank++ {
			w.enrol(bank)
		}
		outer := &nesterov{rate: 0.7, keep: float64(momentum)}
		w.expectAll(1, outer.step(w.base, w.sendAll(1, 0, 1, 2)), 0, 1, 2)
		test(w, outer)
	})
}

// Bugs 324 and 329.
func TestNewcomersTakeTheOuterMomentumFromTheOthers(t *testing.T) {
	for name, banks := range map[string][]int{"most of a round": {0, 3, 4}, "half of a round": {0, 1, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			withNewcomers(t, 0.9, func(w *training, outer *nesterov) {
				must.Do(w.giveBaseTo(3, w.base))
				must.Do(w.giveBaseTo(4, w.base))
				w.expectAll(2, outer.step(w.base, w.sendAll(2, banks...)), 2, 3, 4, 0, 1)
				w.joins(5)
				w.expectAll(3, outer.step(w.base, w.sendAll(3, 3, 4, 5)), 3, 4, 5, 0)
			})
		})
	}
}

func TestNewcomersNeedNoOlderBankToFetch(t *testing.T) {
	withNewcomers(t, 0.9, func(w *training, outer *nesterov) {
		must.Do(w.giveBaseTo(3, w.base))
		must.Do(w.giveBaseTo(4, w.base))
		w.expectAll(2, outer.step(w.base, w.sendAll(2, 3, 4, 0)), 3, 4)
	})
}

func TestAnEarlySnapshotThatNoRoundPinsIsDropped(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.round(1, 0, 1, 2, 3)
		wrong := w.falsify(3)
		offer := func() error {
			pin := &snapshots.Pin{Index: wrong.Encode(), Round: round.Number(w.openRound()), IsEarly: true}
			return w.operator.GiveBase(w.Context(), "node-0", pin, wrong.Chunk)
		}
		must.Do(offer())
		w.joins(3)
		w.round(2, 0, 1, 2)
		time.Sleep(10 * time.Second)
		if durable.MayExist(filepath.Join(w.diskOf("node-0"), snapshots.FolderName, wrong.Tag.String())) {
			w.Errorf("%s: the node has kept a snapshot on one party's word", noForgery)
		}
		wrong.Bytes = snapshots.ChunkBytes
		if err := offer(); !refusal.Is(err, refusal.BadRequest) {
			w.Errorf("a snapshot that is larger than the model gave %v", err)
		}
	})
}

func TestARoundOfOnlyNewcomersKeepsTheOuterMomentum(t *testing.T) {
	withNewcomers(t, 0.9, func(w *training, outer *nesterov) {
		for bank := 3; bank < 6; bank++ {
			must.Do(w.giveBaseTo(bank, w.base))
		}
		w.expectAll(2, outer.step(w.base, w.sendAll(2, 3, 4, 5)), 0, 1)
		w.expectRefusal(oneBase, "no momentum", w.fetch(3, 2), client.ErrWrongKey, "hand it round 2")
		must.Do(w.giveBaseTo(3, w.base))
		w.expectAll(3, outer.step(w.base, w.sendAll(3, 0, 1, 3)), 0, 1, 3, 4)
	})
}

// sendFrom has some newcomers train from other weights than the base, by as much as they would have from that.
func (w *training) sendFrom(handed []float32, n uint64, banks ...int) {
	for _, bank := range banks {
		must.Do(w.giveBaseTo(bank, handed))
		must.Do(w.send(n, bank, trained(handed, 0, n)))
	}
}

func TestAWrongHandedBaseOutvotesNobody(t *testing.T) {
	withNewcomers(t, 0, func(w *training, outer *nesterov) {
		must.Do(w.giveBaseTo(3, w.base)) // The second file replaces it.
		w.sendFrom(initialWeights(), 2, 3, 4)
		w.expectRefusal(oneBase, "a third file", w.giveBaseTo(3, w.base), client.ErrBadUpdate, "already sent")
		result := w.expectAll(2, outer.step(w.base, w.sendAll(2, 0)), 0, 1, 2)
		if named := result.Manifest.Bases; len(named) != 2 || len(named[1]) != 2 {
			w.Errorf("the manifest names %v", named)
		}
		for range 2 {
			w.expectRefusal(oneBase, "a wrong file", w.fetch(3, 2), client.ErrWrongKey, "are not those")
		}
	})
}

func TestARoundOfOnlyNewcomersHasOneResult(t *testing.T) {
	withNewcomers(t, 0, func(w *training, outer *nesterov) {
		w.sendFrom(w.base, 2, 3, 4)
		w.sendFrom(initialWeights(), 2, 5)
		w.expectAll(2, outer.step(w.base, widened(trained(w.base, 0, 2))), 0, 3, 4, 1)
		w.expectRefusal(oneBase, "a wrong file", w.fetch(5, 2), client.ErrWrongKey, "are not those")
	})
}

func TestARoundOfOnlyNewcomersCannotUndoTraining(t *testing.T) {
	withNewcomers(t, 0, func(w *training, outer *nesterov) {
		w.sendFrom(initialWeights(), 2, 3, 4, 5)
		w.manifest(2)
		w.expectRefusal(oneBase, "an unconfirmed file", w.fetch(3, 2), client.ErrUnavailable, "an older bank")
		w.expectAll(2, outer.step(w.base, widened(trained(w.base, 0, 2))), 0)
		w.joins(1)
		w.expectRefusal(oneBase, "a wrong file", w.fetch(3, 2), client.ErrUnavailable, "hand it over")
		must.Do(w.giveBaseTo(3, w.base))
		w.expectAll(3, outer.step(w.base, w.sendAll(3, 0, 1, 3)), 3, 0, 1, 4)
	})
}

// Bug 327.
func TestBanksWhoseNewTensorsDifferedGoOnFromOneFile(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.orderShape(withAdapter)
		w.round(1, 0, 1, 2)
		for n := uint64(2); n <= 3; n++ { // They make the same slip twice.
			for bank := range 3 {
				w.sendFrom(adapted(w.base, float32(1+bank)), n, bank)
			}
			w.manifest(round.Number(n))
			for _, bank := range []int{0, 3} {
				w.expectRefusal(oneBase, "three adapters", w.fetch(bank, n), client.ErrBadUpdate, "no result")
			}
			w.after = n
		}
		must.Do(w.giveBaseTo(0, adapted(w.base, 7)))
		w.base = trained(adapted(w.base, 7), 0, 3)
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, w.base))
		}
		w.expectRefusal(oneBase, "what it was given", w.fetch(0, 3), client.ErrBadUpdate, "no result")
		w.round(4, 0, 1, 2)
		w.joins(3)
	})
}

// Bug 330.
func TestABankCatchesUpThroughARoundWithWeakerTerms(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.RetainRounds = 24
	inTraining(t, spec, func(w *training) {
		w.openRound()
		must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{Quorum: new(4)}))
		w.round(1, 0, 1, 2)
		w.round(2, 0, 1, 2, 3)
		w.acceptQuorum(3, 4)
		w.joins(3)
		w.expectRefusal(noForgery, "the weaker round itself", w.fetch(3, 1), client.ErrTerms, "")
	})
}

func TestABankThatNamesAnotherHistoryStopsNoRound(t *testing.T) {
	if knownbug.Stands(t, "bug 139", "a round after the restore: not within") {
		return
	}
	inTraining(t, specOfDifferences(4, 4), func(w *training) {
		w.goingBack(func() { w.round(1, 0, 1, 2, 3) })
		w.resumeAt(10)
		w.sendAll(10, 0, 1, 2)
		_, _ = w.bank(3).SubmitAfter(w.Context(), 10, 0, 5, initialWeights()) // A refusal would be right.
		w.within(30*time.Second, "a round after the restore", func(s *rules.State) bool { return s.Latest >= 10 })
	})
}

func TestAGivenBaseLeavesATensorThatALostRoundHadTrained(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		giveFirstValues := func() {
			for bank := range 3 {
				must.Do(w.giveBaseTo(bank, adapted(w.base, 3)))
			}
		}
		w.goingBack(func() {
			w.orderShape(withAdapter)
			w.round(1, 0, 1, 2)
			w.base = adapted(w.base, 3)
			giveFirstValues()
			w.round(2, 0, 1, 2)
		})
		w.resumeAt(10)
		w.orderShape(withAdapter)
		must.Do(operate.Abandon(w.Context(), w.operator, 10, "it has the old shape"))
		giveFirstValues()
		for bank := range 3 {
			must.Do(w.send(11, bank, w.base))
		}
		if got := must.Get(w.bank(0).Fetch(w.Context(), 11, wait)); !slices.Equal(got.Values, w.base) {
			w.Error("the base has changed, although nobody trained")
		}
	})
}

func TestABaseCanBeCorrectedAfterARefusedSubmit(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.orderShape(withAdapter)
		w.round(1, 0, 1, 2)
		must.Do(w.giveBaseTo(0, adapted(w.base, 2)))
		_, err := w.bank(0).SubmitAfter(w.Context(), 2, 1, 11, adapted(w.base, 2))
		w.expectRefusal("promise 7", "a weight above the cap", err, client.ErrBadUpdate, "")
		must.Do(w.giveBaseTo(0, adapted(w.base, 3)))
	})
}

func TestNoSnapshotIsKeptForARoundWithNoResult(t *testing.T) {
	withNewcomers(t, 0.9, func(w *training, _ *nesterov) {
		w.orderShape(withAdapter)
		must.Do(operate.Abandon(w.Context(), w.operator, 2, "it has the old shape"))
		w.sendFrom(adapted(w.base, 3), 3, 0, 3, 4)
		w.manifest(3)
		time.Sleep(10 * time.Second)
		if !must.Get(w.operator.HeldBaseAt(w.Context(), "node-0")).IsLost {
			w.Error("the node says that it has the model")
		}
	})
}

func TestALoopsPlaceholdersForStatisticsAreNotOtherFirstValues(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.orderShape(append(slices.Clone(pretrained), model.Tensor{Name: "x.running_mean", Shape: []int{600}}))
		w.round(1, 0, 1, 2)
		must.Do(w.giveBaseTo(0, adapted(w.base, 3)))
		own := model.Slice[float32](adapted(w.base, 0))
		u := client.Update{Round: 2, Base: 1, Source: own, Parameters: len(own), KeepsGiven: true}
		if err := w.bank(0).GiveBase(w.Context(), u); err != nil {
			w.Error(err)
		}
	})
}
