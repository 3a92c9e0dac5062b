package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 135. After an override, the liar says that the chain ends before the newest order, or with another in its
// place. Every node would give that order up for a resumption that was signed there.
func TestAnOperatorResumesOnlyWhereASecondNodeSaysThatTheOrdersEnd(t *testing.T) {
	for _, lie := range []struct {
		nodes, orders int
		isOther       bool
	}{{5, 0, false}, {5, 1, false}, {5, 2, true}, {5, 3, true}, {3, 1, false}} {
		t.Run(fmt.Sprintf("%+v", lie), func(t *testing.T) {
			inMemory(t, specOf(lie.nodes, 4, 0), func(w *world) {
				must.Get(operate.SetCap(w.Context(), w.operator, round.Bank(bankName(3)), 5))
				must.Get(operate.SetCap(w.Context(), w.operator, round.Bank(bankName(3)), 0))
				override := func(s *rules.State) (*rules.Change, error) { return s.SkipTo(10) }
				must.Get(w.ledger.Update(w.Context(), override))
				state := w.state()
				shown := policy.Tip{Position: round.Position{Count: uint64(lie.orders)}, Moment: state.Tip().Moment}
				if !lie.isOther {
					shown.Position = state.PositionAt(shown.Position.Count)
				}
				var liar atomic.Value // It is the first that is asked.
				w.intercept(func(e *exchange) {
					if e.URL.Path == "/v1/orders/tip" {
						liar.CompareAndSwap(nil, e.URL.Hostname())
					}
					switch call := e.Method + " " + e.URL.Path; {
					case liar.Load() != e.URL.Hostname():
						e.deliver()
					case call == "GET /v1/orders/tip":
						e.deliver()
						e.answer = must.Get(json.Marshal(shown))
					case call == "GET /v1/orders":
						var page []*policy.SignedOrder
						e.deliver()
						must.Do(json.Unmarshal(e.answer, &page))
						hidden := max(len(state.Orders)-lie.orders, 0)
						e.status, e.answer = http.StatusOK, must.Get(json.Marshal(page[:max(len(page)-hidden, 0)]))
					case call == "POST /v1/orders":
						w.Error("promise 10: the liar has an order to resume, which can take the place of a suspension")
						e.refuse(refusal.New(refusal.Unavailable, "try another node"))
					default:
						e.deliver()
					}
				})
				authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
				must.Get(operate.Resume(w.Context(), w.operator, must.Get(authority.Confirm(10, 0))))
				w.within(time.Minute, "round 10", func(s *rules.State) bool { return s.Current() != nil })
			})
		})
	}
}
