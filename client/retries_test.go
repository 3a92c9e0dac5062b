package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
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
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// refuseCalls has every node refuse the banks' calls whose path has some text in it, without carrying them out.
func (w *world) refuseCalls(path string, code refusal.Code) {
	w.intercept(func(e *exchange) {
		if e.from.Role != identity.Node && strings.Contains(e.URL.Path, path) {
			e.refuse(refusal.New(code, "not today"))
		} else {
			e.deliver()
		}
	})
}

func TestKeptCiphertextThatIsDamagedIsMadeAgain(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 3)
		for bank, spoil := range []func(ciphertext string) error{
			os.Remove,
			func(path string) error { return os.WriteFile(strings.TrimSuffix(path, "bin")+"json", nil, 0o600) },
			func(path string) error {
				return os.WriteFile(path, make([]byte, must.Get(os.Stat(path)).Size()), 0o600)
			},
		} {
			w.refuseCalls("/commit", refusal.BadRequest)
			b := w.bank(bank)
			b.Submit(w.Context(), 1, uint64(bank+1), constant(b, float32(bank)+0.01))
			must.Do(spoil(must.Get(filepath.Glob(w.stateOf(bank, "outbox/*.bin")))[0]))
			w.intercept(nil)
			w.submit(1, bank)
			if kept := must.Get(filepath.Glob(w.stateOf(bank, "outbox/*.json"))); len(kept) != 2 {
				w.Errorf("promise 6, that the average is right: damaged ciphertext was used again, and it keeps %v", kept)
			}
		}
		w.expect(1, 0, 1, 2, 3)
		time.Sleep(time.Minute) // on the fake clock, for the round to retire
		w.expect(1, 0, 1, 2, 3)
		if kept := must.Get(os.ReadDir(w.stateOf(0, "outbox"))); len(kept) > 0 {
			w.Errorf("after the round it still keeps %v", kept)
		}
	})
}

func TestABankSaysWhetherItsComplaintArrived(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		w.manifest(1)
		for refusing, wantCalls := range []int64{2, 3, 3, 3} {
			var calls atomic.Int64
			w.intercept(func(e *exchange) {
				if strings.HasSuffix(e.URL.Path, "/complaints") {
					if calls.Add(1) <= int64(refusing) {
						e.refuse(refusal.New(refusal.Unavailable, "not today"))
						return
					}
				}
				if e.deliver(); strings.HasSuffix(e.URL.Path, "/manifest") {
					e.answer = nil
				}
			})
			err := w.fetch(0, client.Latest)
			if calls.Load() != wantCalls || strings.Contains(fmt.Sprint(err), "could not be told") != (refusing == 3) {
				w.Errorf("%s: where %d nodes refuse a complaint, %d were told: %v", noForgery, refusing, calls.Load(), err)
			}
		}
		if len(w.state().ComplaintsAbout(1)) != 1 {
			w.Errorf("%s: a complaint about the latest round does not name it", noForgery)
		}
	})
}

func TestACallThatFailsIsNotTakenForAnAnswer(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.expectRefusal("promise 5", "no round yet", w.fetch(0, client.Latest), client.ErrNotPublished, "")
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "operator", Name: "mallory"}))
		w.submit(1, 0, 1, 2)
		w.submit(2, 0, 1, 2)
		w.submit(3, 0, 1, 2)
		w.manifest(3)
		w.refuseCalls("/notices", refusal.Unavailable)
		w.expectRefusal(noForgery, "no notices", w.fetch(0, 1), client.ErrUnavailable, "not today")
		w.intercept(nil)
		w.expect(1, 0, 1, 2)
		w.expectRefusal("promise 5", "a later round", w.fetch(0, 4), client.ErrNotPublished, "")

		must.Do(w.fetch(1, 3))
		must.Do(os.RemoveAll(w.stateOf(1, "witnesses")))
		w.refuseCalls("/3/manifest", refusal.Unavailable)
		w.expectRefusal("promise 4", "no later manifest", w.fetch(1, 1), client.ErrUnavailable, "not today")
		w.refuseCalls("/2/manifest", refusal.Unavailable)
		w.expectRefusal("promise 4", "no manifest in between", w.fetch(1, 1), client.ErrUnavailable, "not today")
		if len(w.state().ComplaintsAbout(1)) > 0 {
			w.Error("a bank has complained of a round that it could not read")
		}

		for _, path := range []string{"/status", "/manifest", "/orders"} {
			w.refuseCalls(path, refusal.Forbidden)
			if log, err := w.operator.Log(w.Context()); !refusal.Is(err, refusal.Forbidden) {
				w.Errorf("promise 12, that no node can hide an order: without %s the log is %v: %v", path, log, err)
			}
		}
		for _, path := range []string{"/aggregate", "/sum"} {
			if w.refuseCalls(path, refusal.Forbidden); !refusal.Is(w.audit(1), refusal.Forbidden) {
				w.Errorf("promise 2: an audit without %s gives %v", path, w.audit(1))
			}
		}
	})
}

func withShortDownloads(spec dealer.Spec) dealer.Spec {
	spec.Federation.WholeDownloads = new(false)
	return spec
}

func TestABankDownloadsOnlyTheBitsThatItNeeds(t *testing.T) {
	inMemory(t, withShortDownloads(specOf(3, 3, 0)), func(w *world) {
		fetch := func(n uint64, value float32) (parts []string) {
			for bank := range 3 {
				must.Do(w.offer(bank, n, value))
			}
			w.answerWith("/shards/", func(e *exchange) { parts = append(parts, filepath.Base(e.URL.Path)) })
			defer w.intercept(nil)
			aggregate := must.Get(w.bank(0).Fetch(w.Context(), n, wait))
			if got := aggregate.Values[0]; got < value-1e-3 || got > value+1e-3 {
				w.Errorf("promise 6, that the average is right: round %d has %v, not %v", n, got, value)
			}
			return slices.Compact(parts)
		}
		expect := func(what string, got []string, want ...string) {
			w.Helper()
			if !slices.Equal(got, want) {
				w.Errorf("for %s it downloads %v, want %v", what, got, want)
			}
		}
		expect("its first round", fetch(1, 1), "aggregate")
		expect("a small step", fetch(2, 1.0001), "low")
		expect("a jump", fetch(3, -7), "low", "high")
		expect("a second jump", fetch(4, 7), "low", "high")
		expect("a model that keeps jumping", fetch(5, -7), "aggregate")
		expect("one that has just settled", fetch(6, -7), "aggregate")
		expect("one that has settled", fetch(7, -7), "low")

		dir := dealer.BankDir(w.dir, bankName(0))
		federation := must.Get(kit.ReadFederation(dir))
		federation.WholeDownloads = new(true)
		must.Do(federation.Write(dir))
		expect("a bank that wants it whole", fetch(8, -7), "aggregate")
		if kept := must.Get(filepath.Glob(w.stateOf(0, "averages/*/*.bin"))); len(kept) != 1 {
			w.Errorf("it keeps the averages %v", kept)
		}
	})
}

func TestAModelMovesOnlyForwardThroughTheLimitsThatABankAccepted(t *testing.T) {
	const promise = "promise 12, that a round keeps to the terms that the banks agreed to"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		key := w.firstKey()
		planWith := func(bound float64) plan.Plan {
			request := key.Plan().Request
			request.Bound = bound
			return must.Get(plan.New(request))
		}
		for i := range 3 {
			dir := dealer.BankDir(w.dir, bankName(i))
			federation := must.Get(kit.ReadFederation(dir))
			federation.Accepted = map[string][]plan.Limits{policy.FirstModel: {planWith(16).Limits()}}
			must.Do(federation.Write(dir))
		}
		for i, bound := range []float64{8, 16, 8} {
			must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{
				Reshape: &policy.Shape{Layout: model.Flat(100), Plan: planWith(bound), BaseKey: key.ID()},
			}))
			w.play(uint64(i+1), 0, 1, 2)
		}
		w.expectRefusal(promise, "a bound that was outgrown", w.offer(0, 4, 0), client.ErrTerms, "agreed to")
		if err := errors.Join(w.fetch(1, 2), w.fetch(1, 3)); err != nil {
			w.Errorf("promise 4: the rounds before a change cannot be read: %v", err)
		}
	})
}

func TestALongLogIsReadThroughAKitThatNamesOneNode(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		for edition := range uint64(api.OrdersPerPage + 1) {
			must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Mail: edition + 1}))
		}
		dir := dealer.BankDir(w.dir, bankName(0))
		must.Do(kit.SetNodes(dir, must.Get(kit.ReadFederation(dir)).Nodes[:1]))
		k := must.Get(kit.Open(dir))
		if orders, err := remote.New(k, w.networkOf(k)).Orders(w.Context()); len(orders) != api.OrdersPerPage+1 {
			w.Errorf("promise 12, that no node can hide an order: a bank has read %d: %v", len(orders), err)
		}
	})
}

func TestABankKeepsNoAverageOfADownloadThatFailed(t *testing.T) {
	inMemory(t, withShortDownloads(specOf(3, 3, 0)), func(w *world) {
		w.play(1, 0, 1, 2)
		w.submit(2, 0, 1, 2)
		w.refuseCalls("/shards/", refusal.Forbidden)
		w.expectRefusal("promise 6", "no low bits", w.fetch(0, 2), client.ErrForbidden, "")
		w.intercept(nil)
		expectAverageOf := func(n int) {
			w.Helper()
			if kept := must.Get(filepath.Glob(w.stateOf(0, fmt.Sprintf("averages/*/%d-*.bin", n)))); len(kept) != 1 {
				w.Errorf("it should keep the average of round %d", n)
			}
		}
		expectAverageOf(1)
		w.expect(2, 0, 1, 2)
		w.expect(1, 0, 1, 2)
		expectAverageOf(2)
	})
}

func TestASumOfIntegersIsExact(t *testing.T) {
	spec := specOf(3, 3, 0)
	spec.Federation.Model = model.Layout{{Name: "counts", Shape: []int{100}, Dtype: model.Int64}}
	inMemory(t, spec, func(w *world) {
		for i := range 3 {
			must.Get(w.bank(i).SubmitIntegers(w.Context(), 1, slices.Repeat([]int64{int64(i - 5)}, 100)))
		}
		sum := must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		if !slices.Equal(sum.Totals, slices.Repeat([]int64{-12}, 100)) {
			w.Errorf("promise 6, that the sum is right: %v", sum.Totals)
		}
	})
}

// A bank misses its receipt, and commits again at a node that has yet to hear of it. That node screens
// the update a second time, and the replicas have meanwhile gone.
func TestARepeatedCommitGetsItsReceiptEvenIfTheScreenNowFails(t *testing.T) {
	spec := specOf(3, 3, 4)
	spec.Federation.Model, spec.Federation.NormLimit = model.Flat(4000), 200
	inMemory(t, spec, func(w *world) {
		var hasReceipt atomic.Bool
		var second api.Problem
		w.intercept(func(e *exchange) {
			switch {
			case strings.Contains(e.URL.Path, "/sketch") && hasReceipt.Load():
			case strings.HasSuffix(e.URL.Path, "/commit") && !hasReceipt.Load():
				behind := nodeName(0)
				if e.URL.Hostname() == behind {
					behind = nodeName(1)
				}
				w.node(behind).kv.lag.Store(int64(200 * time.Millisecond))
				e.deliver()
				hasReceipt.Store(true)
				e.Request = e.Clone(e.Context())
				e.URL.Host = behind
				e.deliver()
				must.Do(json.Unmarshal(e.answer, &second))
			default:
				e.deliver()
			}
		})
		w.submit(1, 0)
		if second.Code != refusal.Duplicate || second.Receipt == nil {
			t.Errorf("promise 7, that a bank which submits again gets its first receipt: the node said %+v", second)
		}
	})
}

func TestABankThatIsShutOutAfterItsCommitHearsThatItMayCount(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.answerWith("/commit", func(e *exchange) { e.refuse(refusal.New(refusal.Forbidden, "revoked")) })
		w.expectRefusal("promise 1", "a commit", w.offer(0, 1, 1), client.ErrForbidden, "may still count")
		w.refuseCalls("/", refusal.Forbidden)
		if err := w.offer(1, 1, 1); err == nil || strings.Contains(err.Error(), "may still count") {
			w.Errorf("a bank that has sent no claim gets %v", err)
		}
	})
}
