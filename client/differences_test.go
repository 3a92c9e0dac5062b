package client_test

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

const (
	frozenValues = 3000
	oneBase      = "that all banks have the same base"
)

var pretrained = model.Layout{{Name: "frozen", Shape: []int{frozenValues}}, {Name: "weight", Shape: []int{60, 100}}}

// initialWeights are far beyond any step bound, and every seventh is pruned.
func initialWeights() model.Slice[float32] {
	weights := make([]float32, pretrained.Parameters())
	for i := range weights {
		weights[i] = float32(i%7) * float32(1+i%13)
	}
	return weights
}

func specOfDifferences(banks, holders int) dealer.Spec {
	spec := specOf(3, banks, holders)
	f := &spec.Federation
	f.Model, f.Differences, f.Bound, f.HasZeros, f.RetainRounds = pretrained, true, 0.5, true, 4
	f.InitialDigest = must.Get(pretrained.InitialDigest(initialWeights()))
	for i := range spec.Banks {
		spec.Banks[i].Least = 5
	}
	return spec
}

// training is a world in which banks train from the last result.
type training struct {
	*world
	after uint64
	base  []float32
	// isWhole says that the model is not one of differences, so that untrained values get noise too.
	isWhole bool
}

// giveFirstBase does what a trial cluster does, which has the banks' key at hand.
func (w *world) giveFirstBase(weights model.Source[float32]) error {
	key, store := w.firstKey(), base.Store(w.TempDir())
	p := key.Plan()
	draft := must.Get(store.Begin(w.Context(), snapshots.Header{
		Key: key.ID(), Parameters: int64(p.Parameters), CellValues: int64(p.ValuesPerCiphertext),
		HasMomentum: p.OuterMomentum > 0,
	}, key.BaseSecret()))
	defer draft.Close()
	must.Do(draft.Fill(weights, weights)) // No bank may take that momentum.
	must.Do(must.Get(draft.Commit()).Close())
	return operate.GiveFirstBase(w.Context(), w.operator, store)
}

func inTraining(t *testing.T, spec dealer.Spec, test func(w *training)) {
	inMemory(t, spec, func(w *world) {
		must.Do(w.giveFirstBase(initialWeights()))
		test(&training{world: w, base: initialWeights()})
	})
}

func trained(from []float32, bank int, n uint64) []float32 {
	weights := slices.Clone(from)
	for i := frozenValues; i < len(weights); i++ {
		if i%7 != 0 {
			weights[i] += float32(0.2 * math.Sin(float64(i*(bank+1))+float64(n)))
		}
	}
	return weights
}

func (w *training) send(n uint64, bank int, weights []float32) error {
	w.within(time.Minute, "the next round", func(s *rules.State) bool { return s.Newest >= round.Number(n) })
	_, err := w.bank(bank).SubmitAfter(w.Context(), n, w.after, uint64(5+bank), weights)
	return err
}

// sendAll returns the average of what it has sent.
func (w *training) sendAll(n uint64, banks ...int) []float64 {
	w.Helper()
	want, total := make([]float64, len(w.base)), 0.0
	for _, bank := range banks {
		total += float64(5 + bank)
	}
	for _, bank := range banks {
		weights := trained(w.base, bank, n)
		if err := w.send(n, bank, weights); err != nil {
			w.Fatalf("bank %d has no receipt for round %d: %v", bank, n, err)
		}
		for i, v := range weights {
			want[i] += float64(v) * float64(5+bank) / total
		}
	}
	return want
}

// expectAll wants each bank to fetch the same bits, within the tolerance, and with nothing changed that was not trained.
func (w *training) expectAll(n uint64, want []float64, banks ...int) (a *client.Aggregate) {
	w.Helper()
	for _, bank := range banks {
		got, err := w.bank(bank).Fetch(w.Context(), n, wait)
		if err != nil {
			w.Fatalf("bank %d cannot fetch round %d: %v", bank, n, err)
		}
		if a != nil && !bytes.Equal(model.Memory(a.Values), model.Memory(got.Values)) {
			w.Fatalf("%s: bank %d has other bits in round %d", oneBase, bank, n)
		}
		a = got
	}
	for i, v := range a.Values {
		if !(math.Abs(float64(v)-want[i]) <= 1e-3) || !w.isWhole && (i < frozenValues || w.base[i] == 0) && v != w.base[i] {
			w.Fatalf("promise 6: value %d of round %d is %v, not %v", i, n, v, want[i])
		}
	}
	w.after, w.base = n, a.Values
	return a
}

func (w *training) round(n uint64, banks ...int) *client.Aggregate {
	w.Helper()
	return w.expectAll(n, w.sendAll(n, banks...), banks...)
}

// joins has a bank with an empty state folder fetch the latest round.
func (w *training) joins(bank int) {
	w.Helper()
	must.Do(os.RemoveAll(w.stateOf(bank, "")))
	a, err := w.bank(bank).Fetch(w.Context(), client.Latest, 0)
	if err != nil || !bytes.Equal(model.Memory(a.Values), model.Memory(w.base)) {
		w.Fatalf("%s: a new bank does not get round %d: %v", oneBase, w.after, err)
	}
}

func (w *training) states(bank int) []string {
	return must.Get(filepath.Glob(w.stateOf(bank, "base/*.base")))
}

// falsify gives a bank a sound state of the last round that has one wrong value, as bad memory could.
func (w *training) falsify(bank int) *base.State {
	store, wrong := base.StoreIn(w.stateOf(bank, "")), model.Slice[float32](slices.Clone(w.base))
	wrong[frozenValues+1] += float32(1+bank) / 1e4
	right := store.Open(store.List()[0])
	defer right.Close()
	draft := must.Get(store.Begin(w.Context(), right.Header, w.firstKey().BaseSecret()))
	defer draft.Close()
	must.Do(draft.Fill(wrong, nil))
	s := must.Get(draft.Commit())
	w.Cleanup(func() { s.Close() })
	return s
}

func TestBanksSendDifferencesAndOneThatWasAwayStartsByItself(t *testing.T) {
	for name, holders := range map[string]int{"with a shared secret": 0, "with key holders": 4} {
		t.Run(name, func(t *testing.T) {
			inTraining(t, specOfDifferences(4, holders), func(w *training) {
				w.round(1, 0, 1, 2, 3)
				for n := uint64(2); n <= 7; n++ {
					w.round(n, 0, 1, 2)
				}
				// It has not fetched round 7 itself, and the rounds after its own last have expired.
				if a := w.round(8, 3, 0, 1, 2); len(a.Manifest.Bases) != 1 || len(a.Manifest.Bases[0]) != 4 {
					w.Errorf("%s: they signed %v", oneBase, a.Manifest.Bases)
				}
				if kept := w.states(0); len(kept) != 2 {
					w.Errorf("a bank keeps %v", kept)
				}
				w.joins(3)
			})
		})
	}
}

func TestAMoveThatCannotBeAveragedIsRefused(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		_, err := w.bank(0).Submit(w.Context(), 1, 5, w.base)
		w.expectRefusal("promise 6", "no base", err, client.ErrBadUpdate, "--after")
		for words, move := range map[string]float32{"bound of 0.75 would have done": 0.75, "diverged": float32(math.NaN())} {
			weights := slices.Clone(w.base)
			weights[frozenValues+1] += 0.6
			weights[len(weights)-1] += move
			w.expectRefusal("promise 6", "such a move", w.send(1, 0, weights), client.ErrBadUpdate, words)
		}
		for n := uint64(1); n <= 3; n++ {
			w.round(n, 0, 1, 2)
		}
		_, err = w.bank(0).SubmitAfter(w.Context(), 1, 0, 5, trained(initialWeights(), 0, 1))
		w.expectRefusal("promise 7", "a repeat", err, client.ErrDuplicate, "receipt")
	})
}

func TestABankWhoseBaseDiffersIsNamedAndRepairsItself(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		wrong := w.falsify(1)
		if named := w.round(2, 1, 0, 2).Manifest.Bases; len(named) != 2 || !slices.Equal(named[1], []string{bankName(1)}) {
			w.Errorf("%s: the manifest names %v", oneBase, named)
		}
		err := w.operator.GiveBase(w.Context(), "node-0", &snapshots.Pin{Index: wrong.Encode(), Round: 2}, wrong.Chunk)
		if !refusal.Is(err, refusal.BadRequest) {
			w.Errorf("%s: offering the snapshot that one bank signed gave %v", noForgery, err)
		}
		w.falsify(0)
		w.falsify(1)
		if named := w.round(3, 0, 1, 2).Manifest.Bases; len(named) != 3 {
			w.Errorf("with no majority, the manifest names %v", named)
		}
		for _, path := range w.states(2) {
			data := must.Get(os.ReadFile(path))
			data[100] ^= 1
			must.Do(os.WriteFile(path, data, 0o600))
		}
		if named := w.round(4, 0, 1, 2).Manifest.Bases; len(named) != 1 {
			w.Errorf("%s: after rot, they signed %v", oneBase, named)
		}
	})
}

func TestBanksGiveTheInitialWeightsThemselves(t *testing.T) {
	for name, odd := range map[string][]float32{"one differs": {0, 0, 1}, "all differ": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			spec := specOfDifferences(3, 0)
			spec.Federation.InitialDigest = round.Hash{}
			inTraining(t, spec, func(w *training) {
				w.expectRefusal(noForgery, "weights that no digest pins", w.send(1, 0, w.base),
					client.ErrBadUpdate, "sealedsum base")
				for bank, offset := range odd {
					start := initialWeights()
					start[1] += offset
					must.Do(w.bank(bank).GiveBase(w.Context(), client.Update{Round: 1, Source: start, Parameters: len(start)}))
					must.Do(w.send(1, bank, trained(start, 0, 1)))
				}
				if odd[1] != 0 {
					w.manifest(1)
					w.expectRefusal(oneBase, "three starts", w.fetch(0, 1), client.ErrBadUpdate, "[bank-2]")
					return
				}
				w.expectAll(1, widened(trained(w.base, 0, 1)), 0, 1, 2)
			})
		})
	}
}

func widened(values []float32) (wide []float64) {
	for _, v := range values {
		wide = append(wide, float64(v))
	}
	return wide
}

func TestAnOperatorCannotSwapTheInitialWeights(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		must.Do(w.giveFirstBase(model.Zeros{}))
		w.expectRefusal(noForgery, "other weights", w.send(1, 0, w.base), client.ErrVerificationFailed, "digest")
	})
}

func TestTheSnapshotOutlastsLostDisksRotAndALiar(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		for n := uint64(1); n <= 3; n++ {
			w.round(n, 0, 1, 2)
		}
		time.Sleep(time.Minute)
		for _, name := range w.files("node-0", snapshots.FolderName) {
			must.Do(os.WriteFile(filepath.Join(w.diskOf("node-0"), name), []byte("rot"), 0o600))
		}
		w.wipe("node-1")
		time.Sleep(time.Minute)
		for _, honest := range []string{"node-0", "node-1"} {
			w.answerWith("/base/", func(e *exchange) {
				if e.URL.Hostname() != honest && strings.HasSuffix(e.URL.Path, "/0") {
					e.answer[50] ^= 1
				}
			})
			w.joins(3)
		}
	})
}

func TestTheBaseCarriesOverToANewKeyAndANewShape(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		key := w.rotate(nil)
		w.round(1, 0, 1, 2)
		w.round(2, 0, 1, 2)
		if kept, _, _ := w.operator.KeptBases(w.Context()); kept == nil || kept[0].Index.Key != key.ID() {
			w.Error("a bank that has only the new key could not read the snapshot")
		}
		w.joins(3)

		wider := append(slices.Clone(pretrained), model.Tensor{Name: "x", Shape: []int{5000}})
		w.within(time.Minute, "round 3", func(s *rules.State) bool { return s.Newest == 3 })
		must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Reshape: &policy.Shape{
			Layout: wider, Plan: must.Get(plan.New(key.Plan().ForLayout(wider))), BaseKey: key.ID(),
		}}))
		w.round(3, 0, 1, 2)
		w.base = append(w.base, slices.Repeat([]float32{3}, 5000)...)
		must.Get(w.bank(0).Refresh(w.Context()))
		w.expectRefusal("promise 6", "a new tensor", w.send(4, 0, w.base), client.ErrBadUpdate, "sealedsum base")
		for bank := range 3 { // Only the new tensor is taken.
			threes := model.Slice[float32](slices.Repeat([]float32{3}, len(w.base)))
			u := client.Update{Round: 4, Base: 3, Source: threes, Parameters: len(threes)}
			must.Do(w.bank(bank).GiveBase(w.Context(), u))
		}
		w.round(4, 0, 1, 2)
		w.joins(3)
	})
}

func TestAfterARestoreTheBanksGoOnFromTheBaseThatMostOfThemHave(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.goingBack(func() { w.round(1, 0, 1, 2) })
		w.resumeAt(10)
		w.round(10, 0, 1, 2)
		w.joins(3)
	})
}

func (w *training) resumeAt(n round.Number) {
	w.state()
	must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return s.SkipTo(n) }))
	authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
	must.Get(operate.Resume(w.Context(), w.operator, must.Get(authority.Confirm(n, 0))))
}

// Bug 461.
func TestBanksWithDifferentHistoriesSendAnAgreedModelAsDifferences(t *testing.T) {
	for name, rate := range map[string]float32{"plain": 0, "with an outer optimizer": 0.7} {
		t.Run(name, func(t *testing.T) {
			spec := specOfDifferences(3, 4)
			spec.Federation.OuterRate = rate
			inTraining(t, spec, func(w *training) {
				var agreed []float32
				w.goingBack(func() {
					w.sendAll(1, 0, 1, 2)
					agreed = must.Get(w.bank(0).Fetch(w.Context(), 1, wait)).Values
				})
				w.resumeAt(10)
				must.Do(w.giveFirstBase(initialWeights()))
				send := func(bank int) error {
					_, err := w.bank(bank).Submit(w.Context(), w.openRound(), 5, agreed)
					return err
				}
				if rate > 0 {
					w.expectRefusal("promise 6", "a lost result", send(0), client.ErrBadUpdate, "--restored")
					agreed = w.base
				}
				must.Do(errors.Join(send(0), send(1), send(2)))
				w.expectAll(10, widened(agreed), 0, 1, 2)
				w.expectRefusal("promise 6", "no base in a later round", send(0), client.ErrBadUpdate, "--after")
			})
		})
	}
}

func TestNoTrainedMoveJoinsAnAgreedModel(t *testing.T) {
	inTraining(t, specOfDifferences(3, 4), func(w *training) {
		w.goingBack(func() { w.sendAll(1, 0, 1, 2) })
		w.resumeAt(10)
		for bank := range 2 {
			must.Get(w.bank(bank).Submit(w.Context(), w.openRound(), 5, w.base))
		}
		w.sendAll(10, 2)
		time.Sleep(30 * time.Second)
		if w.state().Latest == 10 {
			t.Error("promise 13: two banks can read the third one's move")
		}
	})
}

// Bug 460.
func TestBanksGoOnFromALostRoundWhoseShapeWasLostToo(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.goingBack(func() {
			w.orderShape(pretrained)
			w.round(1, 0, 1, 2)
			w.round(2, 0, 1, 2)
		})
		w.resumeAt(10)
		w.round(10, 0, 1, 2)
		w.joins(3)
	})
}

func TestALateMoveCountsOnceInTheNextRound(t *testing.T) {
	for name, holders := range map[string]int{"with a shared secret": 0, "never with key holders": 4} {
		t.Run(name, func(t *testing.T) {
			inTraining(t, specOfDifferences(4, holders), func(w *training) {
				start := w.base
				late := func(bank int, lag uint64) error {
					_, err := w.bank(bank).SubmitLate(w.Context(), 2, 0, lag, 8, trained(start, 3, 1))
					return err
				}
				w.round(1, 0, 1, 2)
				want := w.sendAll(2, 0, 1)
				must.Do(os.RemoveAll(w.stateOf(2, "")))
				w.expectRefusal("promise 2", "a move that was counted", late(2, 1), client.ErrStale, "round 1")
				w.expectRefusal("promise 2", "no lag", late(3, 0), client.ErrStale, "round 1")
				if holders > 0 {
					w.expectRefusal("promise 13", "a late move", late(3, 1), client.ErrStale, "round 1")
					return
				}
				must.Do(late(3, 1))
				for i, v := range trained(start, 3, 1) {
					want[i] = (11*want[i] + 8*float64(w.base[i]+(v-start[i]))) / 19
				}
				if named := w.expectAll(2, want, 0, 3).Manifest.Bases; len(named) != 1 {
					w.Errorf("%s: they signed %v", oneBase, named)
				}
			})
		})
	}
}

func TestTheOuterOptimizerTakesNesterovSteps(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.OuterRate, spec.Federation.OuterMomentum = 0.7, 0.9
	inTraining(t, spec, func(w *training) {
		momentum := make([]float64, len(w.base))
		for n := uint64(1); n <= 6; n++ {
			want := w.sendAll(n, 0, 1, 2)
			for i, from := range widened(w.base) {
				momentum[i] = 0.9*momentum[i] + want[i] - from
				want[i] = from + 0.7*(want[i]-from+0.9*momentum[i])
			}
			w.expectAll(n, want, 0, 1, 2)
		}
		w.joins(3)
	})
}

type brainFloats struct{ model.Slice[float32] }

func (brainFloats) Dtype(string) string { return "BF16" }

func TestRoundingIntoANarrowTypeIsNoMove(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		rounded := brainFloats{slices.Clone(w.base)}
		model.RoundTo(rounded.Slice, "BF16")
		time.Sleep(time.Second)
		var err error
		for bank := range 3 {
			u := client.Update{Round: 2, Base: 1, Weight: 5, Source: rounded, Parameters: len(w.base)}
			_, failure := w.bank(bank).SubmitFrom(w.Context(), u)
			err = errors.Join(err, failure)
		}
		if a, _ := w.bank(0).Fetch(w.Context(), 2, wait); a == nil || !slices.Equal(a.Values, w.base) {
			w.Errorf("the base has changed, although nobody trained: %v", err)
		}
	})
}

// Bug 462.
func TestABankCatchesUpInTheRoomOfThreeCopies(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.RetainRounds = 24
	inTraining(t, spec, func(w *training) {
		w.round(1, 3, 0, 1)
		for n := uint64(2); n <= 5; n++ {
			w.round(n, 0, 1, 2)
		}
		var sawDraft atomic.Bool
		w.intercept(func(e *exchange) {
			e.deliver()
			kept := w.states(3)
			if _, err := os.Stat(w.stateOf(3, "base/draft")); err == nil && slices.Equal(kept, w.states(3)) {
				sawDraft.Store(true)
				if len(kept) > 2 {
					w.Errorf("beside its draft, the bank keeps %v", kept)
				}
			}
		})
		w.expectAll(5, widened(w.base), 3)
		w.intercept(nil)
		if !sawDraft.Load() {
			w.Error("the test never saw a draft")
		}
	})
}

// Bug 47.
func TestNoUpdateThatNamesNoBaseJoinsAnAgreedModel(t *testing.T) {
	for name, spec := range map[string]dealer.Spec{"weights": specOf(3, 3, 4), "differences": specOfDifferences(3, 4)} {
		spec.Federation.Model = specOfDifferences(3, 4).Federation.Model
		if !spec.Federation.Differences {
			spec.Federation.Bound, spec.Federation.Tolerance = 128, 1e-3
		}
		play := func(w *world, slips bool) {
			giveBase := func() {
				if spec.Federation.Differences {
					must.Do(w.giveFirstBase(initialWeights()))
				}
			}
			giveBase()
			training := &training{world: w, base: initialWeights()}
			training.goingBack(func() { training.sendAll(1, 0, 1, 2) })
			training.resumeAt(10)
			giveBase()
			for bank := range 3 {
				values := initialWeights()
				if slips && bank == 2 {
					values = trained(values, bank, 10)
				}
				must.Get(w.bank(bank).Submit(w.Context(), training.openRound(), 5, values))
			}
			time.Sleep(30 * time.Second)
			if hasPublished := w.state().Latest == 10; hasPublished == slips {
				w.Errorf("promise 13: a bank has slipped: %v, and the round has published: %v", slips, hasPublished)
			}
		}
		t.Run(name, func(t *testing.T) { inMemory(t, spec, func(w *world) { play(w, false) }) })
		t.Run(name+" with a slip", func(t *testing.T) { inMemory(t, spec, func(w *world) { play(w, true) }) })
	}
}
