package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAnOperatorWhoOrdersWithoutPauseKeepsNoOtherWaiting(t *testing.T) {
	withTwoOperators(t, func(w *world, oscar *remote.Cluster) {
		// The honest operator is further from the nodes.
		w.intercept(func(e *exchange) {
			if e.from == w.operator.Credentials().Self() && strings.HasPrefix(e.URL.Path, "/v1/orders") {
				time.Sleep(200 * time.Millisecond)
			}
			e.deliver()
		})
		ctx, stop := context.WithTimeout(w.Context(), 20*time.Second)
		var flood sync.WaitGroup
		flood.Go(func() {
			nodes := []round.NodeName{"node-0", "node-1", "node-2", "node-3"}
			for i := 0; ctx.Err() == nil; i++ {
				deadline := time.Hour + time.Duration(i)*time.Second
				what := policy.Instruction{Amend: &policy.Amendment{Deadline: &deadline}}
				_, _ = oscar.Conn(nodes[i%len(nodes)]).Order(ctx, oscar.Credentials(), what)
				time.Sleep(100 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		if given := len(w.state().Orders); given < 5 {
			w.Errorf("with nobody waiting, one operator has given only %d orders in a second", given)
		}
		if _, err := operate.SetCap(ctx, w.operator, "bank-3", 0); err != nil {
			w.Errorf("the other operator's order: %v", err)
		}
		stop()
		flood.Wait()
	})
}
