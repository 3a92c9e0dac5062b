package httpapi

// An order names the one before it, so an operator who gave orders without pause would make all the others' lapse. A
// node that has seen that happen makes an operator wait between two orders, until the others have had their turn.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// turnLength lets an operator read the chain and sign again. No order waits longer, whatever the others claim.
	turnLength = 8 * timing.RoundTrip
	// claimLife lets an operator try every node.
	claimLife = 2 * timing.Outage
)

// turns has a claim for each operator whose order another's has overtaken.
type turns struct {
	mu     sync.Mutex
	claims map[string]claim
}

type claim struct {
	at     time.Time
	orders int // in the chain at that time
}

// await returns when an order may be tried. An opening never waits, since there is only one for each round.
func (t *turns) await(ctx context.Context, chain []*policy.SignedOrder, o *policy.Order) error {
	if o.Open != 0 || o.After.Count < uint64(len(chain)) || !t.isOwedToAnother(chain, o.Operator) {
		return nil
	}
	// Orders that were signed ahead would otherwise do their waiting side by side.
	if o.After.Count > uint64(len(chain)) ||
		len(chain) > 0 && chain[len(chain)-1].Peek().Operator == o.Operator && !clock.Sleep(ctx, turnLength) {
		return refusal.New(refusal.Unavailable, "another operator is waiting to give an order; sign this one again")
	}
	return nil
}

func (t *turns) isOwedToAnother(chain []*policy.SignedOrder, operator string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.claims, func(name string, c claim) bool {
		return time.Since(c.at) > claimLife || hasOrderOf(name, chain[min(c.orders, len(chain)):])
	})
	_, hasClaim := t.claims[operator]
	return len(t.claims) > 1 || len(t.claims) == 1 && !hasClaim
}

// noteRefusal gives the caller a claim if another operator's order has taken the place of its own.
func (t *turns) noteRefusal(chain []*policy.SignedOrder, caller string, o *policy.Order) {
	if o.Open != 0 || o.After.Count >= uint64(len(chain)) || chain[o.After.Count].Peek().Operator == caller {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.claims == nil {
		t.claims = map[string]claim{}
	}
	t.claims[caller] = claim{time.Now(), len(chain)}
}

func hasOrderOf(operator string, orders []*policy.SignedOrder) bool {
	return slices.ContainsFunc(orders, func(s *policy.SignedOrder) bool { return s.Peek().Operator == operator })
}
