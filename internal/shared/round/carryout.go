package round

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// CarryOut is the rule for an operator's order: it adds the order to the chain,
// and does to the rounds and the nodes what it asks. It does nothing if things
// are already as the order asks. Only the removal of a node looks at h.
func (s *State) CarryOut(signed *SignedOrder, now time.Time, h Handover) (*Change, error) {
	o, by, err := signed.open(s.verifier, s.Revoked)
	if err != nil {
		return nil, err
	}
	if s.Has(o.Sequence(), signed) {
		return nil, nil
	}
	if s.Tip() != (Tip{o.After, o.At}) {
		return nil, refusal.New(refusal.Unavailable, "another order was given, or a round opened or published, since this order was signed; sign it again")
	}
	if effect, err := s.decide(o, by); effect == nil {
		return nil, err
	}
	c, err := s.changeFor(o, now, h)
	if c == nil || err != nil {
		return nil, err
	}
	c.Orders, c.FirstOrder = []*SignedOrder{signed}, o.Sequence()
	return c, nil
}

// AppliesFrom returns the first round that an order applies to, once CarryOut has taken it. An
// order that only repeats an earlier one is not in the chain, and gets that one's answer.
func (p *Policy) AppliesFrom(signed *SignedOrder) Number {
	o := signed.Peek()
	switch {
	case p.Has(o.Sequence(), signed):
	case o.Cap != nil:
		return max(p.Members[o.Cap.Bank].From, 1)
	case o.Reshape != nil && p.Shape != nil:
		return max(p.Shape.From, 1)
	case o.Amend != nil && o.Amend.Key != nil:
		// No key is used again once it has been rotated out.
		if i := slices.IndexFunc(p.eras, func(e era) bool { return e.key.ID == o.Amend.Key.ID }); i >= 0 {
			return max(p.eras[i].from, 1)
		}
	case o.Amend != nil || o.Terms != nil:
		return max(p.eras[len(p.eras)-1].from, 1)
	case o.Resume && p.ResumedAt != 0:
		return p.ResumedAt
	}
	return o.from()
}

// Peek reads an order without checking who signed it. It is for logs and hints.
func (s *SignedOrder) Peek() *Order {
	o := new(Order)
	_ = json.Unmarshal([]byte(s.Text), o) // CarryOut refuses an order that cannot be read
	return o
}

// changeFor always rewrites the head, so that two orders cannot take the same
// place in the chain, and no rule acts on a policy that has been superseded.
func (s *State) changeFor(o *Order, now time.Time, h Handover) (*Change, error) {
	switch {
	case o.Open != 0:
		return s.openRound(o.Open, now)
	case o.Abandon != nil:
		return s.abandon(o.Abandon.Round)
	case o.Revoke != nil:
		return s.revoke(o)
	case o.Drain != "":
		return s.drain(o, o.Drain, true)
	case o.Keep != "":
		return s.drain(o, o.Keep, false)
	case o.Remove != "":
		return s.remove(o.Remove, h)
	case o.Resume && !s.awaitsResumption():
		return nil, nil
	}
	return s.edit(), nil
}

// openRound opens round n now. It does nothing if n was opened already.
func (s *State) openRound(n Number, now time.Time) (*Change, error) {
	switch {
	case n <= s.Newest:
		return nil, nil
	case n > s.Newest+1:
		return nil, refusal.New(refusal.BadRequest, "the next round is %d, not %d", s.Newest+1, n)
	case s.Current() != nil:
		return nil, refusal.New(refusal.NotPublished, "round %d has not published; wait for it or abandon it", s.Newest)
	case s.Shortfall() != "":
		return nil, refusal.New(refusal.BadRequest, "%s", s.Shortfall())
	}
	c := s.edit()
	return c, s.open(c, now)
}

func (s *State) abandon(n Number) (*Change, error) {
	if r := s.Current(); r == nil || r.Number != n {
		return nil, cannotAbandon(n)
	}
	c := s.edit()
	c.Retire, c.Drop = []Number{n}, []Number{n}
	return c, nil
}

// revoke stops the open round from waiting for a revoked bank, whose receipt
// stands if it has one already, and takes a revoked node out of service.
func (s *State) revoke(o *Order) (*Change, error) {
	c, name := s.edit(), o.Revoke.Name
	switch identity.Role(o.Revoke.Role) {
	case identity.Bank:
		if open := s.Current(); open != nil && s.Members[Bank(name)].CapIn(open.Number) > 0 {
			c.editRound(open).Barred = append(slices.Clone(open.Barred), Bank(name))
		}
	case identity.Node:
		// A node that has taken itself off the list can be revoked all the same.
		if i, known := s.findNode(NodeName(name)); known && s.Model == "" {
			// Its acks and reports are void, and its shards and its vote move.
			node := &c.Head.Nodes[i]
			node.Incarnation, node.AckKey, node.Down, node.Draining = node.Incarnation+1, nil, true, true
			node.DrainOrder = o.Sequence()
		}
	}
	return c, nil
}
