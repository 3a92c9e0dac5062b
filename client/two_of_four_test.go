package client_test

import (
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// withThreeOfFour stops one node. The last of the other three to be sent a request for one of some paths then dies.
func withThreeOfFour(t *testing.T, test func(w *world), paths ...string) {
	inMemory(t, specOf(4, 4, 0), func(w *world) {
		nodes := w.byRole()
		time.Sleep(time.Second)
		w.stop(nodes[3])
		time.Sleep(2 * timing.Idle)
		var mu sync.Mutex
		unasked := nodes[:3]
		isLast := func(node string) bool {
			mu.Lock()
			defer mu.Unlock()
			before := len(unasked)
			unasked = slices.DeleteFunc(unasked, func(name string) bool { return name == node })
			return before == 1 && len(unasked) == 0
		}
		w.intercept(func(e *exchange) {
			isMeant := e.Method != http.MethodGet && slices.Contains(paths, path.Base(e.URL.Path))
			if to := e.URL.Hostname(); isMeant && isLast(to) {
				w.stop(to)
			} else {
				e.deliver()
			}
		})
		test(w)
		if len(unasked) > 0 {
			t.Error("no node died, since these were never asked:", unasked)
		}
	})
}

// The two that are left ask for a third witness until they notice that it is gone.
func TestAReceiptIsConfirmedIfItsThirdWitnessOfFourDies(t *testing.T) {
	withThreeOfFour(t, func(w *world) { must.Do(w.submitWithin(5*time.Minute, 0)) }, "commit", "confirm")
}

func TestAnOrderIsConfirmedIfItsThirdWitnessOfFourDies(t *testing.T) {
	withThreeOfFour(t, func(w *world) { must.Do(w.raiseQuorum()) }, "orders")
}

// Bug 135. Only a's links fail: to c, and later to b. The liar says that it has lost c too, and then plays dead to a.
func TestOfFourNodesOneWithAPartnerNamesNoKeyWithTheLiar(t *testing.T) {
	inMemory(t, specOf(4, 4, 0), func(w *world) {
		liar, a, b, c := nodeName(0), nodeName(1), nodeName(2), nodeName(3)
		time.Sleep(time.Second)
		w.liarOfFive(liar)
		withLoss := func(raw []byte) []byte {
			var word map[string]json.RawMessage
			if json.Unmarshal(raw, &word) != nil {
				return raw
			}
			word["lost"] = must.Get(json.Marshal(c))
			return must.Get(json.Marshal(word))
		}
		var playsDead, isCutFromB atomic.Bool
		lie := w.tamper
		w.intercept(func(e *exchange) {
			from, to, isWord := e.from.Name, e.URL.Hostname(), path.Base(e.URL.Path) == "testimony"
			linksATo := func(other string) bool { return from == a && to == other || from == other && to == a }
			switch {
			case linksATo(c), playsDead.Load() && isWord && linksATo(liar), isCutFromB.Load() && linksATo(b):
			case e.URL.Path == "/v1/mail" && (to == b || to == c):
			case isWord && from == liar:
				e.body = withLoss(e.body)
				lie(e)
			case isWord && to == liar:
				lie(e)
				e.answer = withLoss(e.answer)
			default:
				lie(e)
			}
		})
		time.Sleep(3 * timing.Idle)
		playsDead.Store(true)
		time.Sleep(3 * timing.Idle)
		isCutFromB.Store(true)
		w.expectRefusal("promise 10", "a key that two nodes name", w.offer(0, 1, 1), client.ErrUnavailable, "round's key")
	})
}
