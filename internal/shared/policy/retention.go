package policy

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// formerRetention is how many rounds were retained until an order lowered that, and the last round that had opened.
type formerRetention struct {
	count int
	upTo  round.Number
}

// RetentionOf returns how many later rounds must publish before round n may expire. A round keeps the retention that
// it opened with, so an order that was a slip can be taken back before it has deleted anything.
func (p *Policy) RetentionOf(n round.Number) int {
	count := p.Settings.RetainRounds
	for _, former := range p.formerRetentions {
		if n <= former.upTo {
			count = max(count, former.count)
		}
	}
	return count
}

// LeastRetained is the fewest rounds that the model has ever been set to retain.
func (p *Policy) LeastRetained() int {
	return min(p.Settings.RetainRounds, cmp.Or(p.leastRetained, p.Settings.RetainRounds))
}

// formerRetentionsAfter returns the retentions that still protect some rounds once an amendment has been made.
func (p *Policy) formerRetentionsAfter(o *Order, set Settings) []formerRetention {
	switch {
	case o.Amend.ExpireNow:
		return nil
	case set.RetainRounds >= p.Settings.RetainRounds:
		return p.formerRetentions
	}
	return append(slices.Clip(p.formerRetentions), formerRetention{p.Settings.RetainRounds, o.from() - 1})
}
