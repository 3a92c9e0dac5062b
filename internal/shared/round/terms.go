package round

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// MinQuorum is the least quorum that hides anything: of two banks, each can
// work out the other's update from the average.
const MinQuorum = 3

// SafeShare is the highest largest share that hides a bank from every other. A bank can
// take its own update out of the average, so what hides the heaviest is the weight
// outside the two heaviest. Up to a third, that is always more than the heaviest's own.
const SafeShare = 33

// Terms say how well a bank's update must be hidden among others. Each bank's kit
// has the terms that it agreed to, and each round has terms of its own.
type Terms struct {
	// Quorum is the fewest banks that a published round may have.
	Quorum int `json:"quorum"`
	// LargestShare is the most of a round's weight, in percent, that one bank may
	// have. With 0 there is no limit, and the average may be almost one bank's update.
	LargestShare int `json:"largest_share,omitempty"`
}

func (t Terms) String() string {
	if t.LargestShare == 0 {
		return fmt.Sprintf("a quorum of %d and no limit on a bank's share", t.Quorum)
	}
	return fmt.Sprintf("a quorum of %d and a largest share of %d%%", t.Quorum, t.LargestShare)
}

// Check refuses terms that mean nothing.
func (t Terms) Check() error {
	if t.Quorum < 1 || t.LargestShare < 0 || t.LargestShare > 99 {
		return fmt.Errorf("the least quorum must be at least 1, and the largest share from 1 to 99 percent or 0 for no limit, not %d and %d", t.Quorum, t.LargestShare)
	}
	return nil
}

// Honour reports whether t is at least as strict as agreed in every respect.
func (t Terms) Honour(agreed Terms) bool {
	return t.Quorum >= agreed.Quorum && (agreed.LargestShare == 0 || t.LargestShare > 0 && t.LargestShare <= agreed.LargestShare)
}

// CheckAgreed refuses round n, whose terms are t, to a bank that has not agreed to them.
func (t Terms) CheckAgreed(n Number, agreed Terms) error {
	if t.Honour(agreed) {
		return nil
	}
	return refusal.New(refusal.Terms, "round %d has %s, and this bank agreed to %s; if the banks have agreed to that, run 'sealedsum terms accept', "+
		"and otherwise tell them", n, t, agreed)
}

// Weights sums up the weights of a set of banks.
type Weights struct {
	Banks           int
	Heaviest, Total uint64
}

// Add counts one more bank.
func (w *Weights) Add(weight uint64) {
	w.Banks, w.Heaviest, w.Total = w.Banks+1, max(w.Heaviest, weight), w.Total+weight
}

// MetBy reports whether a round with these banks may publish.
func (t Terms) MetBy(w Weights) bool {
	hasHigh, hasLow := bits.Mul64(w.Heaviest, 100)
	mayHigh, mayLow := bits.Mul64(w.Total, uint64(t.LargestShare))
	return w.Banks >= t.Quorum && (t.LargestShare == 0 || hasHigh < mayHigh || hasHigh == mayHigh && hasLow <= mayLow)
}

// Terms returns the terms that the round opened with.
func (r *Round) Terms() Terms { return Terms{Quorum: r.Quorum, LargestShare: r.LargestShare} }

// knownWeights sums up the receipts of a round that the view knows of. Its total is
// never too high, and no bank that it leaves out has too large a share.
func (s *State) knownWeights(r *Round) Weights {
	w := Weights{Heaviest: r.Heaviest}
	for group := range r.Groups {
		of := s.groupWeights(GroupID{r.Number, group})
		w = Weights{w.Banks + of.Banks, max(w.Heaviest, of.Heaviest), w.Total + of.Total}
	}
	return w
}

// isLopsided reports whether one bank has so much of the weight so far that the
// round must wait for more banks.
func (s *State) isLopsided(r *Round) bool {
	return r.LargestShare != 0 && !Terms{LargestShare: r.LargestShare}.MetBy(s.knownWeights(r))
}

// changeForReceipt also records the weight in the round, if it could be too large a
// share. A node may close a round without having seen its last receipts, but not
// without having seen that, so no round closes that could then not publish.
func (s *State) changeForReceipt(r *Round, receipt *Receipt) *Change {
	c := &Change{}
	if r.LargestShare != 0 && receipt.Weight > r.Heaviest {
		own := Weights{Heaviest: receipt.Weight, Total: s.knownWeights(r).Total + receipt.Weight}
		if !(Terms{LargestShare: r.LargestShare}).MetBy(own) {
			c = s.edit()
			c.editRound(r).Heaviest = receipt.Weight
		}
	}
	c.Receipt = receipt
	return c
}

// Proposal is one operator's consent to new terms.
type Proposal struct {
	Operator identity.Identity `json:"operator"`
	Terms    Terms             `json:"terms"`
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
	if terms.Quorum < min(MinQuorum, p.Terms.Quorum) {
		return nil, refusal.New(refusal.Terms, "a quorum of %d lets a bank work out another's update; keep it at %d or more", terms.Quorum, MinQuorum)
	}
	if err := cmp.Or(terms.Check(), settings.check(p.active), p.checkWeights(settings, Member{})); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	seconds := func(other Proposal) bool {
		return other.Terms == terms && p.Revoked.check(other.Operator, always) == nil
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
