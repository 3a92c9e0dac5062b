package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Bug 158. Between a restore and its resume, honest nodes call a round abandoned for which nobody has signed yet.
func TestAFetchKeepsTryingUntilAnOperatorHasSignedForItsRound(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.play(1, 0, 1, 2)
		w.answerWith("/v1/rounds/2", func(e *exchange) {
			if strings.HasSuffix(e.URL.Path, "/manifest") {
				e.refuse(refusal.New(refusal.Abandoned, "it was lost"))
			}
		})
		const promise = "the promise that a call keeps trying"
		began := time.Now()
		w.expectRefusal(promise, "no order", w.fetch(0, 2), client.ErrUnavailable, "no operator has signed")
		if took := time.Since(began); took < client.DefaultPatience || took > 2*client.DefaultPatience {
			w.Errorf("%s: it gave up after %v", promise, took)
		}

		outcome := make(chan error, 1)
		go func() { outcome <- w.fetch(0, 2) }()
		time.Sleep(client.DefaultPatience / 2)
		must.Do(operate.Abandon(w.Context(), w.operator, 2, "for real"))
		w.expectRefusal(promise, "an order that comes meanwhile", <-outcome, client.ErrAbandoned, "")
	})
}
