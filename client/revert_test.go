package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

func (w *world) revert(to round.Number) error {
	what, err := operate.Reversion(w.Context(), w.operator, to)
	if err == nil {
		_, err = operate.Order(w.Context(), w.operator, what)
	}
	return err
}

func (w *world) pin(n round.Number) {
	must.Get(operate.Order(w.Context(), w.operator, must.Get(operate.Pinning(w.Context(), w.operator, n))))
}

// inEveryKind runs a test with whole weights and with differences, each with a shared secret and with key holders.
func inEveryKind(t *testing.T, test func(w *training)) {
	for name, holders := range map[string]int{"secret": 0, "holders": 4} {
		t.Run("differences and "+name, func(t *testing.T) { inTraining(t, specOfDifferences(4, holders), test) })
		t.Run("weights and "+name, func(t *testing.T) {
			spec := specOf(3, 4, holders)
			f := &spec.Federation
			f.Model, f.Bound, f.HasZeros, f.RetainRounds = pretrained, 128, true, 4
			inMemory(t, spec, func(w *world) { test(&training{world: w, base: initialWeights(), isWhole: true}) })
		})
	}
}

// goBack has the banks fetch their base, which must be a result that they have had before.
func (w *training) goBack(good *client.Aggregate, banks ...int) {
	w.Helper()
	for _, bank := range banks {
		a, err := w.bank(bank).FetchBase(w.Context(), 0)
		if err != nil || a.Manifest.Hash != good.Manifest.Hash || !bytes.Equal(model.Memory(a.Values), model.Memory(good.Values)) {
			w.Fatalf("bank %d does not get round %d back: %v", bank, good.Manifest.Round, err)
		}
	}
	w.after, w.base = good.Manifest.Round, good.Values
}

func TestAfterARevertBanksTrainFromTheGoodRoundAndFromNoOther(t *testing.T) {
	inEveryKind(t, func(w *training) {
		ctx := w.Context()
		first := w.round(1, 0, 1, 2, 3)
		good := w.round(2, 0, 1, 2, 3)
		bad := w.round(3, 0, 1, 2, 3)
		w.sendAll(4, 0)
		must.Do(w.revert(2))
		must.Do(w.revert(2))

		s := must.Get(w.bank(1).Status(ctx))
		if s.OpenRound != 5 || s.LatestPublished != 3 || s.BaseRound != 2 ||
			!slices.Equal(s.Discarded, []client.Rounds{{First: 3, Last: 4}}) {
			w.Fatalf("the status is %+v", s)
		}
		if _, err := w.bank(0).Fetch(ctx, 4, wait); !errors.Is(err, client.ErrAbandoned) {
			w.Fatalf("the round that was under way gives %v", err)
		}
		if a := must.Get(w.bank(1).Fetch(ctx, client.Latest, 0)); a.Manifest.Hash != bad.Manifest.Hash {
			w.Fatalf("promises 4 and 5: the latest round is now %d", a.Manifest.Round)
		}
		for i, from := range []*client.Aggregate{bad, first} {
			for _, lag := range []uint64{0, 1, 9} {
				_, err := w.bank(i).SubmitLate(ctx, 5, from.Manifest.Round, lag, 5, trained(from.Values, i, 50+lag))
				if refused, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrStale) || refused.BaseRound != 2 {
					w.Fatalf("an update from round %d with a lag of %d gives %v", from.Manifest.Round, lag, err)
				}
			}
		}

		w.goBack(good, 0, 1, 2, 3)
		if m := w.round(5, 0, 1, 2).Manifest; m.Previous != 3 || m.Base != 2 {
			w.Fatalf("round 5 follows round %d, and has the base %d", m.Previous, m.Base)
		}
		if _, err := w.bank(3).SubmitLate(ctx, 6, 3, 9, 5, trained(bad.Values, 3, 6)); !errors.Is(err, client.ErrStale) {
			w.Fatalf("a late update from the discarded round gives %v", err)
		}
		w.joins(3)
		if m := w.round(6, 0, 1, 2, 3).Manifest; m.Base != 5 {
			w.Fatalf("round 6 has the base %d", m.Base)
		}
	})
}

// restartWithout restarts a node, perhaps without any of its snapshots.
func (w *world) restartWithout(node string, losesSnapshots bool) {
	w.stop(node)
	if losesSnapshots {
		must.Do(os.RemoveAll(filepath.Join(w.diskOf(node), snapshots.FolderName)))
	}
	w.start(node)
	time.Sleep(10 * time.Second)
}

// The round after the revert pins the same snapshot as the bad one did, and both then expire.
func TestAPinnedRoundCanBeRevertedToTwice(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		w.round(2, 0, 1, 2)
		good := w.round(3, 0, 1, 2)
		w.round(4, 0, 1, 2)
		time.Sleep(5 * time.Second)
		must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Pin: &policy.Pin{Round: 3}})) // It is of no use.
		w.pin(3)
		w.pin(3)
		if pins := w.state().Pins; len(pins) != 2 {
			w.Fatalf("the pins are %v", pins)
		}
		for _, first := range []uint64{6, 17} {
			must.Do(w.revert(3))
			must.Do(os.RemoveAll(w.stateOf(2, "")))
			w.goBack(good, 0, 1, 2)
			for n := first; n < first+10; n++ {
				w.round(n, 0, 1, 2)
				time.Sleep(5 * time.Second)
			}
		}
	})
}

func TestAPinnedRoundOutlastsItsRetentionAndItsSnapshot(t *testing.T) {
	inEveryKind(t, func(w *training) {
		w.round(1, 0, 1, 2, 3)
		w.round(2, 0, 1, 2, 3)
		good := w.round(3, 0, 1, 2, 3)
		w.pin(3)
		for n := uint64(4); n <= 14; n++ {
			w.round(n, 0, 1, 2, 3)
			time.Sleep(5 * time.Second)
		}
		w.within(time.Minute, "the expiry of later rounds", func(s *rules.State) bool { return s.Rounds[6] == nil })
		if err := w.revert(6); !refusal.Is(err, refusal.Expired) {
			w.Fatalf("a revert to an expired round gives %v", err)
		}
		for i := range 3 { // The first only restarts. The others lose their snapshots, and then the first does.
			w.restartWithout(nodeName(i), i > 0)
		}
		w.restartWithout(nodeName(0), true)
		must.Do(w.revert(3))
		must.Do(os.RemoveAll(w.stateOf(3, "")))
		w.goBack(good, 0, 1, 2, 3)
		w.round(16, 0, 1, 2, 3)
		time.Sleep(10 * time.Second)
		w.joins(3)

		must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Unpin: 3}))
		w.round(17, 0, 1, 2)
		w.within(time.Minute, "the expiry of the round", func(s *rules.State) bool { return s.Rounds[3] == nil })
	})
}

func TestAnOlderSnapshotGetsBackToThreeCopies(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		for n := uint64(1); n <= 4; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
		}
		snapshotsAt := func(node int) int { return len(w.chunksAt(round.NodeName(nodeName(node)), 0)) }
		w.restartWithout(nodeName(0), true)
		time.Sleep(2 * time.Minute)
		kept := snapshotsAt(1)
		if kept < 2 {
			w.Fatalf("the other nodes keep %d snapshots, and so no older one", kept)
		}
		if got := snapshotsAt(0); got < kept {
			w.Fatalf("the node gets back only %d of its %d snapshots", got, kept)
		}
	})
}

func TestARevertCanItselfBeUndone(t *testing.T) {
	inEveryKind(t, func(w *training) {
		first := w.round(1, 0, 1, 2, 3)
		second := w.round(2, 0, 1, 2, 3)
		must.Do(w.revert(1))
		must.Do(w.revert(2))
		w.round(5, 0, 1, 2, 3)

		must.Do(w.revert(1))
		w.goBack(first, 0, 1, 2, 3)
		w.round(7, 0, 1, 2, 3)
		must.Do(w.revert(2))
		w.goBack(second, 0, 1, 2, 3)
		w.round(9, 0, 1, 2, 3)
		if s := must.Get(w.bank(0).Status(w.Context())); !slices.Equal(s.Discarded, []client.Rounds{{First: 3, Last: 8}}) {
			w.Fatalf("the discarded rounds are %v", s.Discarded)
		}
	})
}

// The node that takes the order dies before or after the nth of the operator's calls, and the answer is lost.
func TestARevertTakesEffectOnceWhicheverCallKillsANode(t *testing.T) {
	for _, isAfter := range []bool{false, true} {
		for fatal := range 9 {
			t.Run("", func(t *testing.T) {
				inMemory(t, specOf(3, 3, 0), func(w *world) {
					w.play(1, 0, 1, 2)
					w.play(2, 0, 1, 2)
					calls, killed := make(chan int, 1), make(chan string, 1)
					calls <- 0
					w.interceptOnly(func(e *exchange) {
						n := -1
						if e.from.Name == dealer.DefaultOperator {
							n = <-calls
							calls <- n + 1
						}
						if n != fatal || isAfter {
							e.deliver()
						}
						if n == fatal {
							w.stop(e.URL.Hostname())
							e.status = 0
							killed <- e.URL.Hostname()
						}
					})
					must.Do(w.revert(1))
					w.interceptOnly(nil)
					if len(killed) > 0 {
						w.start(<-killed)
					}
					if s := w.state(); s.Newest != 4 || !slices.Equal(s.Reverts, policy.Reverts{{To: 1, From: 4}}) {
						w.Fatalf("the newest round is %d, and the reverts are %v", s.Newest, s.Reverts)
					}
					for i := range 3 {
						must.Get(w.bank(i).SubmitAfter(w.Context(), 4, 1, uint64(i+1), constant(w.bank(i), float32(i)+0.04)))
					}
					w.expect(4, 0, 1, 2)
				})
			})
		}
	}
}

func TestNoNodeCanSendABankBackByItself(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.play(1, 0, 1, 2)
		w.play(2, 0, 1, 2)
		w.intercept(func(e *exchange) {
			e.deliver()
			var status api.Status
			var info api.RoundInfo
			if strings.HasSuffix(e.URL.Path, "/status") && json.Unmarshal(e.answer, &status) == nil {
				status.BaseRound, status.Discarded = 1, []policy.Rounds{{First: 2, Last: 2}}
				e.answer = must.Get(json.Marshal(status))
			} else if json.Unmarshal(e.answer, &info) == nil && info.Round == 3 && info.Previous == 2 {
				info.RevertedTo = 1
				e.answer = must.Get(json.Marshal(info))
			}
		})
		if a := must.Get(w.bank(0).FetchBase(w.Context(), 0)); a.Manifest.Round != 2 {
			w.Fatalf("promise 12: the bank has gone back to round %d", a.Manifest.Round)
		}
		_, err := w.bank(1).SubmitAfter(w.Context(), 3, 1, 1, constant(w.bank(1), 3))
		if err == nil || !strings.Contains(err.Error(), "no operator has signed") {
			w.Fatalf("an update from round 1 gives %v", err)
		}
	})
}

func TestNoNodeCanHideARevertByItself(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.play(1, 0, 1, 2)
		w.play(2, 0, 1, 2)
		must.Do(w.revert(1))
		w.intercept(func(e *exchange) { // The status is any one node's, and the latest round is that of two.
			e.deliver()
			var status api.Status
			if strings.HasSuffix(e.URL.Path, "/status") && json.Unmarshal(e.answer, &status) == nil {
				status.BaseRound, status.Discarded = 2, nil
				e.answer = must.Get(json.Marshal(status))
			} else if e.URL.Hostname() == "node-0" {
				e.answer = bytes.ReplaceAll(e.answer, []byte(`"recent_revert":true`), []byte(`"recent_revert":false`))
			}
		})
		for i := range 3 {
			if a := must.Get(w.bank(i).FetchBase(w.Context(), 0)); a.Manifest.Round != 1 {
				w.Fatalf("the bank takes round %d for its base", a.Manifest.Round)
			}
		}
	})
}

func TestOperatorsSeeHowManyBanksHaveDeclinedAndNotWhich(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		if err := w.bank(0).Decline(w.Context(), 3); !errors.Is(err, client.ErrNotPublished) {
			w.Fatalf("to decline an open round gives %v", err)
		}
		for _, bank := range []int{1, 3, 1} {
			must.Do(w.bank(bank).Decline(w.Context(), 2))
		}
		s := must.Get(w.operator.Status(w.Context()))
		if text := must.Get(json.Marshal(s)); s.Declined != 2 || s.Rounds[1].Complaints != 0 || bytes.Contains(text, []byte("bank-")) {
			w.Fatalf("the status is %s", text)
		}
		must.Do(w.revert(1))
		if s := must.Get(w.operator.Status(w.Context())); s.Declined != 0 || s.Rounds[1].Declined != 2 {
			w.Fatalf("after the revert, the status is %+v", s)
		}
	})
}

// With so many banks, a small update goes by the short way, with no call to begin.
func TestARevertHoldsInSmallRounds(t *testing.T) {
	inMemory(t, specOf(3, 8, 0), func(w *world) {
		all := []int{0, 1, 2, 3, 4, 5, 6, 7}
		w.play(1, all...)
		w.play(2, all...)
		must.Do(w.revert(1))
		for _, i := range all {
			bank, ctx := w.bank(i), client.WithNote(w.Context(), bankName(i))
			if _, err := bank.SubmitAfter(ctx, 4, 2, uint64(i+1), constant(bank, -8)); !errors.Is(err, client.ErrStale) {
				w.Fatalf("an update from the discarded round gives %v", err)
			}
			must.Get(bank.SubmitAfter(ctx, 4, 1, uint64(i+1), constant(bank, float32(i)+0.04)))
		}
		w.expect(4, all...)
		if m := must.Get(w.bank(1).FetchBase(w.Context(), 0)).Manifest; m.Base != 1 || m.Banks[7].Note != bankName(7) {
			w.Fatalf("the manifest is %+v", m)
		}
	})
}
