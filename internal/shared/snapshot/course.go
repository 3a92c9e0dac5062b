package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Course says where a model's rounds do not follow from the rounds before them. Whoever must know whether a snapshot
// and some rounds lead to the model asks [Course.Check].
type Course struct {
	hasDigest bool
	// shapes has the layouts, and restores the first round after each restore. Both have the oldest first.
	shapes   []shape
	restores []round.Number
	reverts  policy.Reverts
}

type shape struct {
	from   round.Number
	layout model.Layout
}

// CourseOf takes a model's first layout, the digest of its initial weights, which may be zero, and its verified orders.
func CourseOf(first model.Layout, initialDigest round.Hash, orders []*policy.SignedOrder) *Course {
	c := &Course{hasDigest: initialDigest != round.Hash{}, shapes: []shape{{0, first}}}
	return c.With(orders)
}

// With returns the course after some more orders.
func (c *Course) With(orders []*policy.SignedOrder) *Course {
	next := &Course{c.hasDigest, slices.Clip(c.shapes), slices.Clip(c.restores), slices.Concat(c.reverts, policy.RevertsIn(orders))}
	for _, signed := range orders {
		o := signed.Peek()
		if o.Reshape != nil {
			next.shapes = append(next.shapes, shape{o.At.Newest + 1, o.Reshape.Layout})
		}
		if o.Resume {
			next.restores = append(next.restores, o.At.Newest+1)
		}
	}
	return next
}

func (c *Course) layoutIn(n round.Number) model.Layout {
	i := len(c.shapes) - 1
	for c.shapes[i].from > n {
		i--
	}
	return c.shapes[i].layout
}

// Check returns nil if a bank with no state can work out the model from a snapshot, which may be nil, and the rounds at
// hand, while some round is the latest. Otherwise it says why not. atHand returns nil for a round whose record or sum
// is lacking. The caller answers for the snapshot's chunks, and for the model being one of differences.
func (c *Course) Check(p *Pin, latest round.Number, atHand func(round.Number) *round.Round) error {
	return c.CheckLeadsTo(p, c.reverts.BaseAfter(latest), atHand)
}

// CheckLeadsTo is Check for the result of any round.
func (c *Course) CheckLeadsTo(p *Pin, last round.Number, atHand func(round.Number) *round.Round) error {
	switch {
	case last == 0:
		return nil
	case p == nil:
		return errors.New("there is no snapshot of the base")
	case p.Round == 0 && !c.hasDigest:
		return errors.New("the snapshot has initial weights that no digest pins, and banks do not take those")
	}
	s := startOf(p)
	if r := atHand(last); r != nil && s.is(r) {
		return nil
	}
	for n := last; n >= p.Round || s.hasHeader && n > s.header.Round; {
		r := atHand(n)
		if r == nil || r.Previous >= n {
			return fmt.Errorf("the snapshot of the base needs the sum of round %d, which is lacking", n)
		}
		if c.isFirstAfter(s, r) {
			return nil
		}
		if err := c.checkFollows(r); err != nil {
			return err
		}
		n = c.baseOf(r)
	}
	return fmt.Errorf("the snapshot of the base is pinned by round %d, which does not lead to round %d", p.Round, last)
}

// start is a snapshot, and what it says that it is.
type start struct {
	*Pin
	header    Header
	hasHeader bool
}

func startOf(p *Pin) start {
	header, _, ok := parseHeader(p.Index)
	return start{p, header, ok}
}

// is reports whether the snapshot is a round's result.
func (s start) is(r *round.Round) bool { return s.isBaseOf(r.Number, r) }

// isBaseOf reports whether the snapshot is the result of round n, under the key of round r.
func (s start) isBaseOf(n round.Number, r *round.Round) bool {
	return s.hasHeader && s.header.Round == n && s.header.Key == r.Key.ID
}

// isFirstAfter reports whether a round's result takes only a snapshot and that round's sum.
// After a revert, that can also be a round that did not pin the snapshot.
func (c *Course) isFirstAfter(s start, r *round.Round) bool {
	if s.Round == 0 {
		return c.hasDigest && c.baseOf(r) == 0 && c.checkFollows(r) == nil
	}
	return r.Number == s.Round || s.isBaseOf(c.baseOf(r), r) && c.checkFollows(r) == nil
}

func (c *Course) baseOf(r *round.Round) round.Number { return c.reverts.BaseOf(r.Previous, r.Number) }

// Added names the tensors that round n has, and the round before it lacks.
func (c *Course) Added(previous, n round.Number) []string {
	return c.layoutIn(n).AddedSince(c.layoutIn(previous))
}

// checkFollows returns nil if the base of a round can be worked out from the result of the one before.
func (c *Course) checkFollows(r *round.Round) error {
	if added := c.Added(c.baseOf(r), r.Number); added != nil {
		return fmt.Errorf("the shape of round %d adds %s, whose first values are not in the snapshot of the base",
			r.Number, model.Some(added))
	}
	isBetween := func(first round.Number) bool { return r.Previous < first && first <= r.Number }
	if c.baseOf(r) == r.Previous && slices.ContainsFunc(c.restores, isBetween) {
		return fmt.Errorf("round %d follows a restore, so its banks may have gone on from a lost round, "+
			"and the snapshot of the base is older", r.Number)
	}
	return nil
}
