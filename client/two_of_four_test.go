package client_test

import (
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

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
