package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// unread is the answer to a caller that has stopped reading, and whose connection is full.
type unread struct{ http.ResponseWriter }

func (u unread) WriteHeader(status int) {
	time.Sleep(timing.Stall)
	u.ResponseWriter.WriteHeader(status)
}

func TestABankThatDoesNotReadItsAcksHoldsNobodyUp(t *testing.T) {
	inMemory(t, specOf(3, 7, 0), func(w *world) {
		var isDeaf atomic.Bool
		var unreadAcks atomic.Int64
		for i := range 3 {
			node := *w.node(nodeName(i))
			handler := node.api
			node.api = http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
				if isDeaf.Load() && r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/v1/rounds/") {
					unreadAcks.Add(1)
					answer = unread{answer}
				}
				handler.ServeHTTP(answer, r)
			})
			w.mu.Lock()
			w.nodes[nodeName(i)] = &node
			w.mu.Unlock()
		}
		ctx, stop := context.WithCancel(w.Context())
		var deaf sync.WaitGroup
		defer deaf.Wait()
		defer stop()
		isDeaf.Store(true)
		bank := w.bank(0)
		deaf.Go(func() { _, _ = bank.Submit(ctx, 1, 1, constant(bank, 0)) })
		time.Sleep(5 * time.Second)
		isDeaf.Store(false)

		began := time.Now()
		if w.submit(1, 1, 2, 3, 4, 5, 6); time.Since(began) > time.Second || unreadAcks.Load() == 0 {
			w.Errorf("beside %d answers that are not read, six receipts took %s", unreadAcks.Load(), time.Since(began))
		}
	})
}
