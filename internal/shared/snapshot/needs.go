package snapshot

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Retained is what a ledger or a backup has of a model of differences. An operator may revert to any of its rounds.
// They include the present base and every pinned round, since those do not expire.
type Retained struct {
	// Rounds has the oldest first.
	Rounds       []*round.Round
	Pins         []policy.Pin
	RetainRounds int
}

// Needs is what it takes to rebuild every retained round from some snapshots.
type Needs struct {
	// Snapshots are those to keep, the oldest first.
	Snapshots []*Pin
	// Rounds lie on the way from those to another round, so they must not expire before it does. A round to which no
	// snapshot leads needs all that it descends from, since one may yet turn up.
	Rounds map[round.Number]bool
	// Lost are the rounds to which none leads, the oldest first.
	Lost []round.Number

	before map[round.Number]round.Number // the round that each needs directly
}

// Needs is the one rule for what a model of differences must keep. Expiry, deletion, scrubbing, repair, drains,
// backups and the status all ask it, each about the snapshots that it can count on.
func (c *Course) Needs(of Retained, snapshots []*Pin) Needs {
	rounds := slices.DeleteFunc(slices.Clone(of.Rounds), func(r *round.Round) bool { return r == nil || !r.IsPublished() })
	kept := c.worthKeeping(rounds, of, snapshots)
	needs := Needs{Rounds: map[round.Number]bool{}, before: map[round.Number]round.Number{}}
	for _, s := range kept {
		needs.Snapshots = append(needs.Snapshots, s.Pin)
	}
	isItself := func(r *round.Round) bool { return slices.ContainsFunc(kept, func(s start) bool { return s.is(r) }) }
	isFirst := func(r *round.Round) bool {
		return slices.ContainsFunc(kept, func(s start) bool { return c.isFirstAfter(s, r) })
	}
	for _, r := range slices.Backward(rounds) {
		// A snapshot that is r's result does not spare a later round under another key the way through r.
		if !isFirst(r) && (needs.Rounds[r.Number] || !isItself(r)) {
			needs.Rounds[c.baseOf(r)], needs.before[r.Number] = true, c.baseOf(r)
		}
	}
	isReached := map[round.Number]bool{}
	for _, r := range rounds {
		isReached[r.Number] = isFirst(r) || isReached[c.baseOf(r)] && c.checkFollows(r) == nil
		if !isReached[r.Number] && !isItself(r) {
			needs.Lost = append(needs.Lost, r.Number)
		}
	}
	return needs
}

// Keeps reports whether a snapshot is among those to keep.
func (n Needs) Keeps(p *Pin) bool { return slices.Contains(n.Snapshots, p) }

// WayTo returns the rounds that one round needs.
func (n Needs) WayTo(last round.Number) (way []round.Number) {
	for n.before[last] != 0 && n.before[last] < last {
		last = n.before[last]
		way = append(way, last)
	}
	return way
}

// worthKeeping returns those that a pin names, and those from which a round starts. Banks may give one in every round,
// so it leaves out one to which another leads in less than half of the retention.
func (c *Course) worthKeeping(rounds []*round.Round, of Retained, snapshots []*Pin) (kept []start) {
	byNumber := make(map[round.Number]*round.Round, len(rounds))
	for _, r := range rounds {
		byNumber[r.Number] = r
	}
	atHand := func(n round.Number) *round.Round { return byNumber[n] }
	for _, p := range slices.SortedStableFunc(slices.Values(snapshots), func(a, b *Pin) int {
		return cmp.Compare(a.Round, b.Round)
	}) {
		s, first := startOf(p), byNumber[p.Round]
		standsIn := func(older start) bool {
			isNear := 2*(int64(p.Round)-int64(max(older.Round, 1))) < int64(of.RetainRounds)
			return isNear && first != nil && s.isBaseOf(c.baseOf(first), first) && !s.header.IsSpoiled &&
				older.header.Key == s.header.Key && c.CheckLeadsTo(older.Pin, p.Round, atHand) == nil
		}
		isUseful := slices.ContainsFunc(rounds, func(r *round.Round) bool { return s.is(r) || c.isFirstAfter(s, r) })
		if isUseful && !slices.ContainsFunc(kept, standsIn) || len(of.Pins) > 0 && policy.PinsNeed(of.Pins, p.Tag()) {
			kept = append(kept, s)
		}
	}
	return kept
}
