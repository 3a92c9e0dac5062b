package rules

import (
	"cmp"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Any node can write the ledger's head. Two honest nodes that only repeated it would give the forger's word twice.

// CheckKeeps refuses a ledger that denies a round which this node saw published. Only a restore may lose one.
func (s *State) CheckKeeps(published round.Number) error {
	_, isGivenUp := s.Gaps.Of(published)
	isLost := published < s.ResumedAt || published < s.RestoredAt && !isGivenUp
	if published == 0 || isLost || s.Readable(published) == nil {
		return nil
	}
	return refusal.New(refusal.Unavailable,
		"this node saw round %d published, and the ledger now denies that; tell the operator", published)
}

// CheckMayDeny is CheckKeeps for a reader of round n, whom only a denial of that round would mislead.
func (s *State) CheckMayDeny(n, published round.Number) error {
	if n > published || s.Readable(n) == nil {
		return nil
	}
	return s.CheckKeeps(published)
}

// CheckHead is CheckKeeps, and also refuses a head that is further on than signatures account for. An order that was
// signed for such a head would apply only from a far round.
func (s *State) CheckHead(published, restoredAt round.Number) error {
	return cmp.Or(s.CheckKeeps(published), s.checkNotAhead(published, restoredAt))
}

// checkRestore refuses a head that awaits the resumption of another restore than the one which this node knows of.
func (s *State) checkRestore(restoredAt round.Number) error {
	if s.awaitsResumption() && s.Newest >= restoredAt {
		return refusal.New(refusal.Unavailable, "the ledger says that a restore has given up round %d, and this node "+
			"knows of no such restore, so a node may have forged it; read 'sealedsum status'", s.Newest)
	}
	return nil
}

// RestoreOf is for the first model's state. It returns the first round of a restore, or 0 if a model is newer.
func (s *State) RestoreOf(model string, restoredAt round.Number) round.Number {
	if model != "" && !s.mayHaveLostRoundsOf(model, restoredAt) {
		return 0
	}
	return restoredAt
}

// ProvenTip is Tip, but goes no further than signatures account for. It is for a revocation, which cannot wait
// until the head is sound, since the forger could then prevent its own.
func (s *State) ProvenTip(published, restoredAt round.Number) policy.Tip {
	tip := s.Tip()
	if s.checkNotAhead(published, restoredAt) == nil {
		return tip
	}
	for n := range s.Rounds {
		if _, err := s.BareManifest(n); err == nil {
			published = max(published, n)
		}
	}
	tip.Moment.Latest = min(s.Latest, published)
	tip.Moment.Newest = s.FirstNotGivenUp(max(published+1, s.ResumedAt, restoredAt), s.Newest)
	return tip
}

func (s *State) checkNotAhead(published, restoredAt round.Number) error {
	if s.awaitsResumption() {
		return s.checkRestore(restoredAt)
	}
	if s.Latest > published && s.Latest >= s.ResumedAt {
		if _, err := s.BareManifest(s.Latest); err != nil {
			return errForgedHead("published", s.Latest)
		}
	}
	if s.FirstNotGivenUp(s.Latest+1, s.Newest) < s.Newest {
		return errForgedHead("opened", s.Newest)
	}
	return nil
}

func errForgedHead(what string, n round.Number) error {
	return refusal.New(refusal.Unavailable, "the ledger says that round %d has %s, and no signatures bear that out, "+
		"so a node may have forged it; read 'sealedsum status'", n, what)
}

// FirstNotGivenUp returns the first round from n on that no operator has given up, or limit if that is lower.
func (s *State) FirstNotGivenUp(n, limit round.Number) round.Number {
	for n < limit {
		gap, isGivenUp := s.Gaps.Of(n)
		if !isGivenUp {
			return n
		}
		n = min(gap.Last, limit-1) + 1
	}
	return limit
}
