package client_test

import (
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// In these tests a bank's program has reason to think that its update is in no sum, and submits the same values again.

// The nodes file an update, and say that it came too late. They then give out the manifest, and no shard.
func TestAFetchThatFailedDoesNotFreeValuesForASecondSum(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.submit(1, 1, 2)
		w.answerWith("/commit", func(e *exchange) { e.refuse(refusal.New(refusal.RoundClosed, "too late")) })
		w.expectRefusal(noReading, "a false refusal", w.offer(0, 1, 1), client.ErrRoundClosed, "")
		w.intercept(nil)
		w.manifest(1)
		w.refuseCalls("/shards/", refusal.Unavailable)
		w.expectRefusal(noReading, "a download that fails", w.fetch(0, 1), client.ErrUnavailable, "")
		w.intercept(nil)
		w.expectRefusal(noReading, "the same values", w.offer(0, 2, 1), client.ErrTerms, "were sent to round 1")

		// A program that has been given the round can see that its update is in it.
		must.Do(w.fetch(0, 1))
		if err := w.offer(0, 2, 1); err != nil && !w.Failed() {
			w.Errorf("after a fetch, the same values get %v", err)
		}
	})
}

// loseFirstRound has round 1 publish with the first bank's value 1, and a restore lose it. Round 10 is then open.
// It returns the lost manifest.
func (w *world) loseFirstRound(meanwhile func()) (manifest []byte) {
	w.goingBack(func() {
		must.Do(w.offer(0, 1, 1))
		w.submit(1, 1, 2)
		manifest = w.manifest(1).Bytes()
		meanwhile()
	})
	w.state()
	must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return s.SkipTo(10) }))
	authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
	must.Get(operate.Resume(w.Context(), w.operator, must.Get(authority.Confirm(10, 0))))
	w.within(time.Minute, "round 10", func(s *rules.State) bool { return s.Current() != nil })
	return manifest
}

// The lie is the true manifest of the round. It comes from whichever node the bank asks first.
func TestOneNodeCannotHideThatTheRoundOfSomeValuesIsLost(t *testing.T) {
	for name, hasFetched := range map[string]bool{"with a receipt": false, "with a result": true} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				manifest := w.loseFirstRound(func() {
					if hasFetched {
						must.Do(w.fetch(0, 1))
					}
				})
				w.answerWith("/rounds/1/manifest", func(e *exchange) { e.reply(manifest) })
				w.expectRefusal(promiseOfSums, "the same values", w.offer(0, 10, 1), client.ErrTerms, "were sent to round 1")
			})
		})
	}
}

// With key holders all the nodes may lie. They must show the order to resume before the bank will
// sign for round 10, but they can hide it whenever the bank looks at round 1.
func TestAllNodesCannotHideThatARoundPassesOverThatOfSomeValues(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		manifest := w.loseFirstRound(func() { must.Do(w.fetch(0, 1)) })
		var isHiding atomic.Bool
		w.intercept(func(e *exchange) {
			switch e.deliver(); {
			case e.from.Role != identity.Bank:
			case strings.HasSuffix(e.URL.Path, "/begin"):
				isHiding.Store(false)
			case e.URL.Path == "/v1/rounds/1/manifest":
				isHiding.Store(true)
				e.reply(manifest)
			case e.URL.Path == "/v1/orders" && isHiding.Load():
				e.reply(must.Get(json.Marshal([]*policy.SignedOrder{})))
			}
		})
		w.expectRefusal(noReading, "the same values", w.offer(0, 10, 1), client.ErrTerms, "were sent to round 1")
	})
}

// FetchRestored tries each later round that the bank has seen, to find out whether it is lost, and shows it to nobody.
func TestARoundThatTheCallerWasNotGivenFreesNoValues(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.play(1, 0, 1, 2)
		w.submit(2, 1, 2)
		w.answerWith("/commit", func(e *exchange) { e.refuse(refusal.New(refusal.RoundClosed, "too late")) })
		w.expectRefusal(noReading, "a false refusal", w.offer(0, 2, 1), client.ErrRoundClosed, "")
		w.manifest(2)
		w.refuseCalls("/shards/", refusal.Unavailable)
		w.expectRefusal(noReading, "a download that fails", w.fetch(0, 2), client.ErrUnavailable, "")
		w.intercept(nil)
		_, err := w.bank(0).FetchRestored(w.Context(), 1, wait)
		w.expectRefusal(noReading, "a false restore", err, client.ErrUnavailable, "no operator has signed")
		w.expectRefusal(noReading, "the same values", w.offer(0, 3, 1), client.ErrTerms, "were sent to round 2")
	})
}

// Round 1 is unmasked and vouched for, but the chain goes on without it. The nodes hide that it was given up.
func TestAllNodesCannotHideThatAnEarlierRoundPassedOverThatOfSomeValues(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		must.Do(w.offer(0, 1, 1))
		w.submit(1, 1, 2)
		first := w.manifest(1)
		w.submit(2, 1, 2, 3)
		w.show(w.forge(2, func(m *record.Manifest) { m.Previous, m.PreviousManifest = 0, first.PreviousManifest }))
		w.expectRefusal(noReading, "the same values", w.offer(0, 3, 1), client.ErrVerificationFailed, "two histories")

		w.intercept(nil)
		if err := w.offer(0, 3, 1); err != nil && !w.Failed() {
			w.Errorf("on the true chain, the same values get %v", err)
		}
	})
}
