package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// A small update takes the bank to only one or two nodes. It must ask the others too before it blames those.
func TestABankThatHasCalledFewNodesWaitsOutAFreezeOfItsLink(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		var mu sync.Mutex
		thawsAt := map[string]time.Time{} // for each bank
		w.intercept(func(e *exchange) {
			if e.from.Role != identity.Bank {
				e.deliver()
				return
			}
			isPiece := e.Method == http.MethodPut
			mu.Lock()
			if isPiece && thawsAt[e.from.Name].IsZero() {
				thawsAt[e.from.Name] = time.Now().Add(4 * time.Second)
			}
			frozenFor := max(time.Until(thawsAt[e.from.Name]), 0)
			mu.Unlock()
			if clock.Sleep(e.Context(), frozenFor) {
				e.deliver()
			} else if isPiece {
				w.Error("the bank gave a piece up")
			}
		})
		w.submit(1, 0, 1, 2) // Which nodes each calls is left to chance.
		mu.Lock()
		defer mu.Unlock()
		if len(thawsAt) != 3 {
			w.Error("a link never froze")
		}
	})
}
