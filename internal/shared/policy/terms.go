package policy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Proposal is one operator's consent to new terms.
type Proposal struct {
	Operator identity.Identity `json:"operator"`
	Terms    round.Terms       `json:"terms"`

	filed filing
}

// ProposalsSince returns the proposals of terms that a restore or a recovery with some first round has not made void.
func (p *Policy) ProposalsSince(restoredAt round.Number) []Proposal {
	return slices.DeleteFunc(slices.Clone(p.Proposals), func(t Proposal) bool { return p.isVoid(t.filed, restoredAt) })
}

// seconds reports whether an order for new terms would bring them into force, together with a proposal.
func (p *Policy) seconds(o *Order) func(Proposal) bool {
	return func(other Proposal) bool {
		return other.Operator.Name != o.Operator && other.Terms == *o.Terms &&
			p.Revoked.CheckAt(other.Operator, round.AtAnyMoment) == nil
	}
}

// checkTermsAreSeconded refuses an order that would bring terms into force only by a void proposal.
func (p *Policy) checkTermsAreSeconded(o *Order, restoredAt round.Number) error {
	if o.Terms == nil || slices.ContainsFunc(p.ProposalsSince(restoredAt), p.seconds(o)) {
		return nil
	}
	if i := slices.IndexFunc(p.Proposals, p.seconds(o)); i >= 0 {
		return refusal.New(refusal.BadRequest, "%s proposed those terms before the restore or the recovery, and may have "+
			"withdrawn them since; it must propose them again, or withdraw them, before you do", p.Proposals[i].Operator.Name)
	}
	return nil
}

// decideTerms changes the terms when a second operator proposes what another has.
// Even stricter terms take two, because one operator alone could not undo them.
// Proposing the present terms withdraws a proposal.
func (p *Policy) decideTerms(o *Order, by identity.Identity) (effect, error) {
	terms, settings := *o.Terms, p.Settings
	settings.Quorum = terms.Quorum
	isMine := func(other Proposal) bool { return other.Operator.Name == by.Name }
	others := slices.DeleteFunc(slices.Clone(p.Proposals), isMine)
	if terms == p.Terms {
		if len(others) == len(p.Proposals) {
			return nil, nil
		}
		return func(p *Policy) { p.Proposals = others }, nil
	}
	if terms.Quorum < min(round.MinQuorum, p.Terms.Quorum) {
		return nil, refusal.New(refusal.Terms,
			"a quorum of %d lets a bank work out another's update; keep it at %d or more", terms.Quorum, round.MinQuorum)
	}
	proposed := *p
	proposed.Terms = terms
	if err := cmp.Or(terms.Check(), settings.check(p.active), proposed.checkWeights(settings, Member{})); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	isRepeat := func(own Proposal) bool {
		return own.Operator == by && own.Terms == terms && !p.isRenewedBy(own.filed, o)
	}
	switch {
	case slices.ContainsFunc(others, p.seconds(o)):
		return func(p *Policy) {
			p.Terms, p.Proposals = terms, nil
			p.setSettings(settings, o.from())
		}, nil
	case slices.ContainsFunc(p.Proposals, isRepeat):
		return nil, nil
	}
	return func(p *Policy) { p.Proposals = append(others, Proposal{by, terms, o.filing()}) }, nil
}

// CheckNoWait refuses a roster in which one bank's cap is too large a portion beside the lightest banks that make
// up a quorum. Such a round can neither publish nor drop the heavy receipt, so it waits for more banks, who may never come.
func CheckNoWait(roster residue.Roster, terms round.Terms) error {
	if terms.LargestPortion == 0 || terms.Quorum < 1 || len(roster) < terms.Quorum {
		return nil
	}
	roster = slices.SortedFunc(slices.Values(roster), func(a, b residue.WeightRange) int {
		return cmp.Or(cmp.Compare(a.Least, b.Least), cmp.Compare(b.Cap, a.Cap))
	})
	var lightest uint64
	for _, bank := range roster[:terms.Quorum] {
		lightest = residue.AddWeights(lightest, max(bank.Least, 1))
	}
	for i, bank := range roster {
		others := lightest - max(roster[min(i, terms.Quorum-1)].Least, 1)
		if !terms.MetBy(round.Weights{Banks: terms.Quorum, Heaviest: bank.Cap, Total: residue.AddWeights(bank.Cap, others)}) {
			return fmt.Errorf("a bank with a cap of %d has more than %d%% of the weight if the other %d banks of a quorum "+
				"bring only their least weights, %d in all, and that round would stay open past its deadline: "+
				"lower that cap, or raise the least weights or the quorum",
				bank.Cap, terms.LargestPortion, terms.Quorum-1, others)
		}
	}
	return nil
}
