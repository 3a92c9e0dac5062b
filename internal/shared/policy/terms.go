package policy

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Proposal is one operator's consent to new terms.
type Proposal struct {
	Operator identity.Identity `json:"operator"`
	Terms    round.Terms       `json:"terms"`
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
	if err := cmp.Or(terms.Check(), settings.check(p.active), p.checkWeights(settings, Member{})); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	seconds := func(other Proposal) bool {
		return other.Terms == terms && p.Revoked.CheckAt(other.Operator, round.AtAnyMoment) == nil
	}
	switch {
	case slices.ContainsFunc(others, seconds):
		return func(p *Policy) {
			p.Terms, p.Proposals = terms, nil
			p.setSettings(settings, o.from())
		}, nil
	case slices.Contains(p.Proposals, Proposal{by, terms}):
		return nil, nil
	}
	return func(p *Policy) { p.Proposals = append(others, Proposal{by, terms}) }, nil
}
