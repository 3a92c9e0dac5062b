package rules

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CarryOut is the rule for an operator's order: it adds the order to the chain,
// and does to the rounds and the nodes what it asks. It does nothing if things
// are already as the order asks. Only a removal or a revocation looks at h.
func (s *State) CarryOut(signed *policy.SignedOrder, now time.Time, h Handover) (*Change, error) {
	o, by, err := signed.Read(s.Verifier, s.Revoked)
	if err != nil {
		return nil, err
	}
	if s.Has(o.Sequence(), signed) {
		return nil, nil
	}
	signedFor := policy.Tip{Position: o.After, Moment: o.At}
	isForProven := h.Proven != nil && *h.Proven == signedFor && o.After == s.Position()
	if s.Tip() != signedFor && !isForProven {
		return nil, refusal.New(refusal.Unavailable,
			"another order was given, or a round opened or published, since this order was signed; sign it again")
	}
	if effect, err := s.Decide(o, by); effect == nil {
		return nil, err
	}
	c, err := s.changeFor(o, now, h)
	if c == nil || err != nil {
		return nil, err
	}
	// This comes last, so that the first operator hears of any other refusal before it proposes.
	if err := s.CheckApprovalAt(o, now, s.RestoredAt); err != nil {
		return nil, err
	}
	c.Orders, c.FirstOrder = []*policy.SignedOrder{signed}, o.Sequence()
	return c, nil
}

// changeFor always rewrites the head, so that two orders cannot take the same
// place in the chain, and no rule acts on a policy that has been superseded.
func (s *State) changeFor(o *policy.Order, now time.Time, h Handover) (*Change, error) {
	if err := o.CheckLimits(); err != nil {
		return nil, err
	}
	switch {
	case o.Open != 0:
		return s.openRound(o.Open, now)
	case o.Abandon != nil:
		return s.abandon(o.Abandon.Round, o.Abandon.IfEmpty)
	case o.Revert != 0:
		return s.revert(o.Revert, now)
	case o.Pin != nil:
		return s.edit(), s.checkIsRetained(o.Pin.Round)
	case o.Revoke != nil:
		return s.revoke(o, h)
	case o.Drain != "":
		return s.drain(o, o.Drain, true)
	case o.Keep != "":
		return s.drain(o, o.Keep, false)
	case o.Remove != "":
		return s.remove(o.Remove, h)
	case o.Resume && !s.awaitsResumption():
		return nil, nil
	case o.Resume && s.Model == "":
		c := s.edit()
		c.Head.FormerNodes = nil
		return c, o.Confirmation.CheckRestore(s.Restore)
	}
	return s.edit(), nil
}

// openRound opens round n now. It does nothing if n was opened already, unless a forger did that.
func (s *State) openRound(n round.Number, now time.Time) (*Change, error) {
	switch {
	case n == s.Newest && s.IsOpenUnbidden():
		return s.edit(), nil
	case n <= s.Newest:
		return nil, nil
	case n > s.Newest+1:
		return nil, refusal.New(refusal.BadRequest, "the next round is %d, not %d", s.Newest+1, n)
	case s.Current() != nil || s.LacksNewestRound():
		return nil, refusal.New(refusal.NotPublished, "round %d has not published; wait for it or abandon it", s.Newest)
	case s.Shortfall() != "":
		return nil, refusal.New(refusal.BadRequest, "%s", s.Shortfall())
	}
	c := s.edit()
	return c, s.open(c, now)
}

func (s *State) abandon(n round.Number, ifEmpty bool) (*Change, error) {
	if n != s.Newest || s.Current() == nil && !s.LacksNewestRound() {
		return nil, policy.CannotAbandon(n)
	}
	if ifEmpty && (s.Current() == nil || s.Stopped() != nil) { // One operator is enough only if nothing is lost.
		return nil, refusal.New(refusal.BadRequest, "the ledger may have lost receipts of round %d, so it was not "+
			"abandoned; see 'sealedsum status'", n)
	}
	if ifEmpty && s.ReceiptCount(s.Current()) > 0 {
		return nil, refusal.New(refusal.BadRequest, "round %d has a receipt by now, so it was not abandoned", n)
	}
	c := s.edit()
	c.Retire, c.Drop = []round.Number{n}, []round.Number{n}
	if ifEmpty {
		c.IfEmpty = s.Current()
	}
	return c, nil
}

// revoke stops the open round from waiting for a revoked bank, whose receipt
// stands if it has one already, and takes a revoked node out of service.
func (s *State) revoke(o *policy.Order, h Handover) (*Change, error) {
	if err := s.checkKeepsMajority(o, h); err != nil && s.Model == "" {
		return nil, err
	}
	c, name := s.edit(), o.Revoke.Name
	switch identity.Role(o.Revoke.Role) {
	case identity.Bank:
		// Only a restore can have lost a bank's enrolment. At any other time the name is misspelt.
		_, enrolled := s.Members[round.Bank(name)]
		if !enrolled && !h.IsInAddedModel && (s.Model != "" || !s.awaitsResumption()) {
			return nil, policy.NotEnrolled(round.Bank(name))
		}
		if open := s.Current(); open != nil && s.Members[round.Bank(name)].CapIn(open.Number) > 0 {
			c.editRound(open).Barred = append(slices.Clone(open.Barred), round.Bank(name))
		}
	case identity.Node:
		// A node that has taken itself off the list can be revoked all the same.
		if i, known := s.IndexOf(round.NodeName(name)); known && s.Model == "" {
			// Its acks and reports are void, and its shards and its vote move.
			node := &c.Head.Nodes[i]
			node.Incarnation, node.AckKey, node.Down, node.Draining = node.Incarnation+1, nil, true, true
			node.DrainOrder = o.Sequence()
		}
	}
	return c, nil
}

// Tip returns the place of the next order.
func (s *State) Tip() policy.Tip {
	return policy.Tip{Position: s.Position(), Moment: round.Moment{Newest: s.Newest, Latest: s.Latest}}
}
