package round

import (
	"fmt"
	"math/bits"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// MinQuorum is the least quorum that hides anything: of two banks, each can
// work out the other's update from the average.
const MinQuorum = 3

// SafePortion is the highest largest portion that hides a bank from every other. A bank can
// take its own update out of the average, so what hides the heaviest is the weight
// outside the two heaviest. Up to a third, that is always more than the heaviest's own.
const SafePortion = 33

// Terms say how well a bank's update must be hidden among others. Each bank's kit
// has the terms that it agreed to, and each round has terms of its own.
type Terms struct {
	// Quorum is the fewest banks that a published round may have.
	Quorum int `json:"quorum"`
	// LargestPortion is the most of a round's weight, in percent, that one bank may
	// have. With 0 there is no limit, and the average may be almost one bank's update.
	LargestPortion int `json:"largest_portion,omitempty"`
}

func (t Terms) String() string {
	if t.LargestPortion == 0 {
		return fmt.Sprintf("a quorum of %d and no limit on a bank's portion", t.Quorum)
	}
	return fmt.Sprintf("a quorum of %d and a largest portion of %d%%", t.Quorum, t.LargestPortion)
}

// Check refuses terms that mean nothing.
func (t Terms) Check() error {
	if t.Quorum < 1 || t.LargestPortion < 0 || t.LargestPortion > 99 {
		return fmt.Errorf(
			"the least quorum must be at least 1, and the largest portion from 1 to 99 percent or 0 for no limit, not %d and %d",
			t.Quorum, t.LargestPortion)
	}
	return nil
}

// Honour reports whether t is at least as strict as agreed in every respect.
func (t Terms) Honour(agreed Terms) bool {
	return t.Quorum >= agreed.Quorum &&
		(agreed.LargestPortion == 0 || t.LargestPortion > 0 && t.LargestPortion <= agreed.LargestPortion)
}

// CheckAgreed refuses round n, whose terms are t, to a bank that has not agreed to them.
func (t Terms) CheckAgreed(n Number, agreed Terms) error {
	if t.Honour(agreed) {
		return nil
	}
	return refusal.New(refusal.Terms,
		"round %d has %s, and this bank agreed to %s; if the banks have agreed to that, run 'sealedsum terms accept', "+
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
	mayHigh, mayLow := bits.Mul64(w.Total, uint64(t.LargestPortion))
	return w.Banks >= t.Quorum && (t.LargestPortion == 0 || hasHigh < mayHigh || hasHigh == mayHigh && hasLow <= mayLow)
}
