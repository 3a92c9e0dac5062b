package rules

import (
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
// signed for such a head would apply only from a far round. That a restore awaits its resumption is the head's word.
func (s *State) CheckHead(published round.Number) error {
	if err := s.CheckKeeps(published); err != nil || s.awaitsResumption() {
		return err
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
