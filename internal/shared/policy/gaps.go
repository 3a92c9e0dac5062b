package policy

import (
	"sort"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Gap is a run of round numbers that were used up without publishing.
type Gap struct {
	First  round.Number `json:"first"`
	Last   round.Number `json:"last"`
	Reason string       `json:"reason"`
}

// Gaps is a list of gaps, in order.
type Gaps []Gap

// Of returns the gap that round n lies in, if any.
func (gaps Gaps) Of(n round.Number) (Gap, bool) {
	i := sort.Search(len(gaps), func(i int) bool { return gaps[i].Last >= n })
	if i < len(gaps) && gaps[i].First <= n {
		return gaps[i], true
	}
	return Gap{}, false
}

// LastOutside returns the highest round up to n that was not abandoned or skipped, or 0.
func (gaps Gaps) LastOutside(n round.Number) round.Number {
	for gap, ok := gaps.Of(n); ok && n > 0; gap, ok = gaps.Of(n) {
		n = gap.First - 1
	}
	return n
}

// FirstNotGivenUp returns the first round from n on that no order of a chain has abandoned or declared lost.
func FirstNotGivenUp(orders []*SignedOrder, n round.Number) round.Number {
	for _, signed := range orders {
		o := signed.Peek()
		if o.GivesUp(n) && o.Resume {
			n = o.At.Newest + 1
		} else if o.GivesUp(n) {
			n++
		}
	}
	return n
}
