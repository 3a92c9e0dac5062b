package policy

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CheckReceipt returns nil only if a receipt may be folded into round r. A node
// calls it first, because any other node could have written the receipt, or the
// record of the round. Repeating it is cheap, since the verifier remembers.
//
// The answer depends only on the signed orders up to the round's opening, so a
// receipt that has once passed always will.
func (p *Policy) CheckReceipt(r *round.Round, receipt *record.Receipt) error {
	if err := p.CheckRound(r); err != nil {
		return err
	}
	if receipt.Round != r.Number || len(receipt.Pieces) != r.Shards() || receipt.Digest != record.Digest(receipt.Pieces) {
		return fmt.Errorf("the receipt of %s does not fit round %d", receipt.Bank, r.Number)
	}
	by, err := receipt.Verify(p.Verifier, record.SignedFor{
		Federation: p.Genesis, Key: r.Key.ID, Round: r.Number, Previous: r.Previous, Terms: r.Terms(),
		RevertedTo: p.RevertedTo(r),
	}, receipt.Entry)
	if err != nil {
		return err
	}
	if m := p.Members[receipt.Bank].In(r.Number); receipt.Weight < max(m.Least, 1) || receipt.Weight > m.Cap {
		return refusal.New(refusal.Forbidden, "%s may not take part in round %d with weight %d",
			receipt.Bank, r.Number, receipt.Weight)
	}
	if receipt.Among != (round.Hash{}) && !p.isAmong(r, receipt.Among) {
		return refusal.New(refusal.Terms, "round %d is not among just the banks that this update is for, with "+
			"a quorum of them all; have an operator set the roster and the quorum so, and abandon the round", r.Number)
	}
	if r.OpenedAt.After(by.NotAfter) {
		return refusal.New(refusal.Forbidden,
			"the certificate of %s expired before round %d opened; renew it", receipt.Bank, r.Number)
	}
	// A receipt from before its bank's revocation stands, and only the round tells which came first.
	return p.Revoked.CheckAt(by.Identity, func(at round.Moment) bool { return r.Number > at.Newest })
}

// RevertedTo returns the only round from which updates for r may be trained, if a revert has named one, and otherwise 0.
func (p *Policy) RevertedTo(r *round.Round) round.Number {
	return p.Reverts.Between(r.Previous, r.Number).To
}

// isAmong reports whether a round can publish only with all of some banks, and with no other.
func (p *Policy) isAmong(r *round.Round, among round.Hash) bool {
	roster := p.RosterIn(r.Number)
	return len(roster) == r.Quorum && round.Among(roster) == among
}

// RosterIn returns the banks that may take part in round n, sorted by name.
func (p *Policy) RosterIn(n round.Number) (roster []round.Bank) {
	for bank, member := range p.Members {
		if member.In(n).Cap > 0 {
			roster = append(roster, bank)
		}
	}
	slices.Sort(roster)
	return roster
}

// CheckRound refuses a round's record unless it has the key and the terms that the
// operators' orders give that round.
func (p *Policy) CheckRound(r *round.Round) error {
	if era := p.eraOf(r.Number); !r.Key.Equal(era.key) || r.Terms() != era.terms || r.LowBits != era.lowBits {
		return fmt.Errorf(
			"the ledger's record of round %d does not have the key and the terms that the operators signed", r.Number)
	}
	if _, abandoned := p.Gaps.Of(r.Number); abandoned {
		return fmt.Errorf("the ledger has a record of round %d, which an operator gave up", r.Number)
	}
	// Banks send an abandoned round's updates again, so the two sums must never lie on one chain.
	for _, link := range append([]round.Link{{Round: r.Previous}}, r.Shortcuts...) {
		if _, abandoned := p.Gaps.Of(link.Round); abandoned {
			return fmt.Errorf("the ledger's record of round %d follows round %d, which an operator gave up",
				r.Number, link.Round)
		}
	}
	return nil
}

// CheckComplaint refuses a complaint unless its bank signed it and has not been revoked.
func (p *Policy) CheckComplaint(c *record.Complaint) error {
	by, err := p.Verifier.Verify(identity.Bank, record.PurposeComplaint, c.Message(p.Genesis), c.Signature)
	isKnown := slices.Contains([]record.Fault{record.Undecryptable, record.Forged, record.Declined}, c.Fault)
	if err != nil || by.Name != string(c.Bank) || !isKnown {
		return refusal.New(refusal.BadRequest, "this is not a complaint that %q signed; check the client's version", c.Bank)
	}
	return p.Revoked.CheckAt(by.Identity, round.AtAnyMoment)
}

// CheckOrdersOf refuses a round that leaves out an order from before its opening,
// since banks learn of revocations from the place in the chain that it names.
func (p *Policy) CheckOrdersOf(r *round.Round) error {
	if count := uint64(len(p.Orders)); r.Orders > count || r.Orders < count && p.links[r.Orders].at.Newest < r.Number {
		return fmt.Errorf("the ledger's record of round %d names the wrong place in the chain of orders", r.Number)
	}
	return nil
}

// CheckVouchers refuses a manifest that banks would refuse.
func (p *Policy) CheckVouchers(m *record.Manifest) error {
	if m.Federation != p.Genesis {
		return errors.New("the manifest is another federation's")
	}
	_, err := m.CheckVouchers(p.Verifier, p.Revoked, m.OpenedAt)
	return err
}
