package operate_test

import (
	"errors"
	"net/http"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

// Bug 342.
func TestADelayedCommandUndoesNoLaterOrder(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, other := clustertest.Context(t), clustertest.Operator(t, c)
	for _, losesAnswer := range []bool{false, true} {
		var once sync.Once
		delayed := remote.New(other.Kit(), func(node http.RoundTripper) http.RoundTripper {
			return link(func(r *http.Request) (*http.Response, error) {
				answer, err := node.RoundTrip(r)
				if err == nil && r.Method == http.MethodPost && answer.StatusCode == http.StatusOK {
					once.Do(func() {
						must.Get(operate.SetCap(ctx, other, "bank-0004", 6))
						if losesAnswer {
							answer, err = nil, errors.Join(errors.New("cut off"), answer.Body.Close())
						}
					})
				}
				return answer, err
			})
		})
		before := len(must.Get(other.Orders(ctx)))
		must.Get(operate.SetCap(ctx, delayed, "bank-0004", 5))
		if orders := must.Get(other.Orders(ctx))[before:]; len(orders) != 2 {
			t.Errorf("two commands gave %d orders, the last to %s", len(orders), orders[len(orders)-1].Peek())
		}
	}
}
