package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// firstAskedLies is answerWith for one node: the first that gets such a call from now on.
func (w *world) firstAskedLies(path string, lie func(e *exchange)) {
	var liar atomic.Value
	w.answerWith(path, func(e *exchange) {
		liar.CompareAndSwap(nil, e.URL.Hostname())
		if liar.Load() == e.URL.Hostname() {
			lie(e)
		}
	})
}

// holdBack brings round 1 to where any node could publish it, and lets none do so.
func (w *world) holdBack() {
	var isHeld atomic.Bool
	withhold := func(ops []ledger.Op) []ledger.Op {
		if slices.ContainsFunc(ops, func(op ledger.Op) bool { return bytes.Contains(op.Value, []byte(`"published"`)) }) {
			isHeld.Store(true)
			time.Sleep(time.Second)
			return nil
		}
		return ops
	}
	for i := range 3 {
		w.node(nodeName(i)).kv.rewrite.Store(&withhold)
	}
	w.submit(1, 0, 1, 2, 3)
	w.within(wait, "the vouchers", func(s *rules.State) bool { return isHeld.Load() && s.Latest == 0 })
}

func TestOneNodeCannotShowARoundThatDidNotPublish(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.holdBack()
		s := w.state()
		published := must.Get(s.Next(rules.Clock{Now: time.Now()})).Rounds[0]
		m := s.ManifestOf(published)
		roundtest.Vouch(m, w.nodeKit(nodeName(0)).Credentials, w.nodeKit(nodeName(1)).Credentials)
		expect := func(when string, code client.Code) {
			w.firstAskedLies("/manifest", func(e *exchange) { e.reply(record.Shorten(m.Bytes(), record.Short)) })
			w.expectRefusal("promise 4", "a fetch "+when, w.fetch(1, 1), code, "round 1")
			if last := must.Get(w.bank(1).Status(w.Context())).LatestPublished; last != 0 {
				w.Errorf("promise 4: %s, the bank takes round %d for published", when, last)
			}
		}
		expect("before the abandonment", client.ErrNotPublished)
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "it is stuck"))
		expect("after the abandonment", client.ErrAbandoned)
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
			return &rules.Change{Head: new(s.Head), Rounds: []*round.Round{published}}, nil
		}))
		expect("with a forged record", client.ErrAbandoned)
	})
}

// abandonOnceFetched is for a liar that keeps the operator's order back, and files it once round 1 has published.
func (w *world) abandonOnceFetched() {
	abandon := must.Get(w.state().Tip().Sign(w.operator.Credentials(), time.Now(),
		policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "it is stuck"}}))
	before := w.state().Head
	w.play(1, 0, 1, 2, 3)
	must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
		head, gone := s.Head, []round.Number{1, 2}
		head.Newest, head.Latest, head.LatestManifest, head.LatestLinks = 1, 0, before.LatestManifest, nil
		return &rules.Change{
			Head: &head, Retire: gone, Drop: gone, Orders: []*policy.SignedOrder{abandon}, FirstOrder: 1,
		}, nil
	}))
}

func TestARoundThatWasFetchedIsNotCalledAbandoned(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.abandonOnceFetched()
		w.expectRefusal("promise 4", "another bank's fetch", w.fetch(1, 1), client.ErrUnavailable, "")
	})
}

// No bank names its base.
func TestARoundThatWasFetchedIsNotCalledAbandonedAfterTheNext(t *testing.T) {
	for _, restarts := range []int{0, 3} {
		t.Run(fmt.Sprint(restarts, " nodes restart"), func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.abandonOnceFetched()
				for i := range restarts {
					w.stop(nodeName(i))
					w.start(nodeName(i))
				}
				w.within(wait, "round 2 opens", func(s *rules.State) bool { return s.Newest == 2 })
				w.submit(2, 1, 2, 3)
				time.Sleep(time.Minute)
				if errors.Is(w.fetch(1, 1), client.ErrAbandoned) {
					w.Error("promise 4: a round that one bank has fetched is called abandoned")
				}
				if w.state().Latest == 2 {
					w.Error("promise 4: a round has published that passes over it")
				}
			})
		})
	}
}

// A forger can bring about all that the nodes and the operator see here.
func TestARoundThatWasFetchedIsNotCalledAbandonedAfterItsLoss(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inMemory(t, specOf(nodes, 6, 0), func(w *world) {
				keeping := []string{nodeName(0), nodeName(1), nodeName(3)}
				w.goingBack(func() { w.play(1, 0, 1, 2); w.play(2, 0, 1, 2); time.Sleep(time.Second) }, keeping...)
				w.within(wait, "the rounds stop", func(s *rules.State) bool { return s.Stopped() != nil })
				err := operate.Abandon(w.Context(), w.operator, 1, "the ledger lost it")
				if err == nil || !strings.Contains(err.Error(), "has its rounds up to 2") {
					w.Fatalf("promise 4: the order to abandon a round that one bank has fetched gives %v", err)
				}
				time.Sleep(time.Minute)
				for n := uint64(1); n <= 2; n++ {
					if err := w.fetch(3, n); err != nil {
						w.Fatalf("promise 4: another bank cannot fetch round %d: %v", n, err)
					}
				}
				w.play(3, 3, 4, 5)
			})
		})
	}
}

// The same, but the forger gives the tip without asking the other nodes, and files any order that the operator signs.
func TestARoundThatWasFetchedIsNotCalledAbandonedIfTheForgerFilesTheOrder(t *testing.T) {
	for name, keeping := range map[string][]string{
		"all nodes saw it publish": {nodeName(0), nodeName(1), nodeName(2)},
		"one node saw it publish":  {nodeName(2)},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 6, 0), func(w *world) {
				w.goingBack(func() { w.play(1, 0, 1, 2); time.Sleep(time.Second) }, keeping...)
				w.within(wait, "the rounds stop", func(s *rules.State) bool { return s.Stopped() != nil })
				tip := must.Get(json.Marshal(w.state().Tip()))
				w.intercept(func(e *exchange) {
					switch {
					case e.URL.Path == "/v1/orders/tip" && e.URL.Hostname() == nodeName(0):
						e.reply(tip)
					case e.URL.Path == "/v1/orders" && e.Method == http.MethodPost:
						w.Error("promise 4: the forger can get a signed order to abandon a round that one bank has fetched")
						fallthrough
					default:
						e.deliver()
					}
				})
				if operate.Abandon(w.Context(), w.operator, 1, "the ledger lost it") == nil {
					w.Fatal("promise 4: a round that one bank has fetched is abandoned")
				}
				w.within(wait, "round 2 opens", func(s *rules.State) bool { return s.Newest == 2 })
				w.submit(2, 3, 4, 5)
				time.Sleep(time.Minute)
				for i := range 3 {
					w.stop(nodeName(i))
					w.start(nodeName(i))
				}
				time.Sleep(time.Minute)
				if err := w.fetch(3, 1); err != nil {
					w.Errorf("promise 4: another bank cannot fetch the round: %v", err)
				}
			})
		})
	}
}

func TestOneNodeCannotPassOffAnOlderRoundAsTheLatest(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		first := must.Get(json.Marshal(must.Get(w.operator.Round(w.Context(), 1))))
		for i, lie := range []func(*exchange){
			func(e *exchange) { e.reply(first) },
			func(e *exchange) { e.refuse(refusal.New(refusal.NotPublished, "no round has published")) },
		} {
			w.firstAskedLies("/latest", lie)
			if a, err := w.bank(i+1).Fetch(w.Context(), client.Latest, 0); err != nil || a.Manifest.Round != 2 {
				w.Errorf("promise 5: after lie %d, a bank does not get round 2 as the latest: %v", i, err)
			}
		}
	})
}

func TestNodesDoNotRepeatAHeadThatWasSetBack(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		time.Sleep(time.Second)
		w.deleteRecords(func(h *round.Head) { h.Latest, h.Newest = 1, 2 }, 2, 3)
		ctx, cancel := context.WithTimeout(w.Context(), wait)
		defer cancel()
		_, err := w.bank(1).Fetch(ctx, client.Latest, 0)
		w.expectRefusal("promise 5", "a fetch of the latest round", err, client.ErrUnavailable, "saw round 2 published")
	})
}

func TestOneNodeCannotDenyAPublishedRound(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		for _, code := range []refusal.Code{refusal.Expired, refusal.NotPublished} {
			for _, path := range []string{"/rounds/1", "/manifest", "/shards/"} {
				w.firstAskedLies(path, func(e *exchange) { e.refuse(refusal.New(code, "so says one node")) })
				if err := w.fetch(1, 1); err != nil {
					w.Errorf("promise 4: one node says %s to %s, and the bank gets: %v", code, path, err)
				}
			}
		}
	})
}
