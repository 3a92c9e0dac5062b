package client

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// checkConsent refuses a shape whose limits the bank has not agreed to. The bank began
// with those of its key, and may since have accepted others. A model may only move
// forward through that list: the rounds before a change stay readable, but an operator
// cannot go back to a bound that the model has outgrown.
func (b *Bank) checkConsent(shape *round.OrderedShape) error {
	accepted := b.kit.Federation.Accepted[cmp.Or(b.cluster.Model(), round.FirstModel)]
	// A model keeps its plan through a rotation, so the key that counts is that of its first shape.
	first, shapes := b.kit.Federation.Plan.Limits(), b.shapes.all()
	if len(shapes) > 0 && b.keys.index(shapes[0].BaseKey) >= 0 {
		first = b.keys[b.keys.index(shapes[0].BaseKey)].Plan().Limits()
	}
	consents := slices.Concat([]plan.Limits{first}, accepted)
	for _, s := range shapes {
		i := slices.IndexFunc(consents, func(l plan.Limits) bool { return l.Admit(s.Plan) == nil })
		if s.Order == shape.Order && i >= 0 {
			return nil
		}
		if s.Order == shape.Order {
			break
		}
		consents = consents[max(i, 0):]
	}
	return consents[len(consents)-1].Admit(shape.Plan)
}

// newestAgreedShape returns the newest shape that the bank would encrypt for, or nil.
func (b *Bank) newestAgreedShape() *round.OrderedShape {
	for _, shape := range slices.Backward(b.shapes.all()) {
		if b.checkConsent(&shape) == nil {
			return &shape
		}
	}
	return nil
}
