package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// A firewall has forgotten the connection on which the bank asks first.
func TestABankLeavesAStatusThatGetsNoAnswer(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		var hasDropped atomic.Bool
		w.intercept(func(e *exchange) {
			if e.from.Role == identity.Bank && e.URL.Path == "/v1/status" && !hasDropped.Swap(true) {
				<-e.Context().Done()
				return
			}
			e.deliver()
		})
		began := time.Now() // on the jumping clock
		must.Get(w.bank(0).OpenRound(w.Context()))
		if took := time.Since(began); took > 10*time.Second {
			w.Errorf("the bank waited for %v, with two sound nodes to ask", took)
		}
	})
}

// The nodes in memory never start an added model. So they are as a real one is just after a restart.
func TestTheListOfModelsNeverGoesBackToAnEarlierRound(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		key := w.firstKey()
		must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{AddModel: &policy.NewModel{
			Name: "cards", Terms: w.state().Terms,
			Shape: policy.Shape{Layout: model.Flat(100), Plan: key.Plan(), BaseKey: key.ID()},
		}}))
		if status, err := w.operator.Conn("node-0").Status(w.Context()); !refusal.Is(err, refusal.Unavailable) {
			w.Errorf("promise 5, that rounds never go backwards: a node that has not read a model says %+v, %v", status, err)
		}
	})
}
