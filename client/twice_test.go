package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestBanksSendTheSecondCopyForBusyNodesUnlessTheyDecline(t *testing.T) {
	spec := specOf(4, 3, 0)
	spec.Federation.Model, spec.Federation.Deadline = model.Flat(1_500_000), 10*time.Minute
	inMemory(t, spec, func(w *world) {
		w.pushBytes, w.load = -1, &api.Load{Processor: 1}
		for i := range 4 {
			w.stop(nodeName(i))
			w.start(nodeName(i))
		}
		time.Sleep(10 * time.Second)
		var alone, copied, once atomic.Int64
		var isBroken atomic.Bool
		w.intercept(func(e *exchange) {
			isAlone := e.URL.Query().Has("alone")
			switch {
			case e.Method != http.MethodPut:
			case isAlone && isBroken.Load() && alone.Add(1)%2 == 0:
				return
			case isAlone:
				alone.Add(1)
			case strings.HasPrefix(e.URL.Path, "/v1/peer/"):
				copied.Add(1)
			default:
				once.Add(1)
			}
			e.deliver()
		})
		counted := func(submit func()) (_, _, _ int64) {
			submit()
			return alone.Swap(0), copied.Swap(0), once.Swap(0)
		}
		if alone, copied, once := counted(func() { w.submit(1, 0) }); alone == 0 || copied != once {
			w.Errorf("%d requests went alone, and the nodes copied %d for the other %d", alone, copied, once)
		}
		if alone, _, _ := counted(func() {
			bank := w.bankWith(1, client.Options{SendOnce: true})
			must.Get(bank.Submit(w.Context(), 1, 2, constant(bank, 1.01)))
		}); alone > 0 {
			w.Errorf("a bank that declines sent %d requests alone", alone)
		}
		isBroken.Store(true)
		if alone, _, _ := counted(func() { w.submit(1, 2) }); alone == 0 {
			w.Error("no copy was lost")
		}
		w.expect(1, 0, 1, 2)
	})
}

func TestAMistypedWishToSendOnceIsRefused(t *testing.T) {
	t.Setenv("SEALEDSUM_SEND_ONCE", "please")
	if _, err := client.Open(t.TempDir(), client.Options{}); err == nil || !strings.Contains(err.Error(), "1 or 0") {
		t.Error(err)
	}
}
