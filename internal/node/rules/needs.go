package rules

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Needs reports whether the round under way could publish now, and never after the revocation of a bank or a key holder.
// receipts has all of that round's, of every group.
func (s *State) Needs(member round.Revocation, receipts []*record.Receipt) bool {
	r := s.Current()
	switch {
	case r == nil || s.Revoked.Has(member):
		return false
	case member.Role == string(identity.Bank):
		return r.Phase == round.Open && s.needsBank(r, round.Bank(member.Name), receipts)
	case member.Role != string(identity.Holder) || r.Key.Holders == nil || r.KeySums != nil:
		return false
	}
	// These are the holders of the round's own key, which may have been replaced since it opened.
	left := slices.DeleteFunc(slices.Clone(r.Key.Holders.Seats), func(seat round.Seat) bool {
		return s.Revoked.Has(round.Revocation{Role: member.Role, Name: seat.Name})
	})
	return len(left) == r.Key.Holders.Threshold &&
		slices.ContainsFunc(left, func(seat round.Seat) bool { return seat.Name == member.Name })
}

func (s *State) needsBank(r *round.Round, bank round.Bank, receipts []*record.Receipt) bool {
	missing := maps.Clone(s.Members)
	maps.DeleteFunc(missing, func(_ round.Bank, m policy.Member) bool { return m.CapIn(r.Number) == 0 })
	for _, receipt := range receipts {
		delete(missing, receipt.Bank)
	}
	couldPublish := canMeetTerms(r, weightsOf(receipts), missing)
	delete(missing, bank)
	return couldPublish && !canMeetTerms(r, weightsOf(receipts), missing)
}

// canMeetTerms reports whether the missing banks could declare weights with which a round publishes. The best that
// each can do is to weigh as much as the heaviest, or else its cap. Only a least weight is a reason to be heavier.
func canMeetTerms(r *round.Round, sent round.Weights, missing map[round.Bank]policy.Member) bool {
	if sent.Banks+len(missing) < r.Quorum {
		return false
	}
	tops := map[uint64]bool{sent.Heaviest: true}
	for _, m := range missing {
		tops[max(m.LeastIn(r.Number), sent.Heaviest)] = true
	}
	for top := range tops {
		all := sent
		for _, m := range missing {
			if m.LeastIn(r.Number) <= top {
				all.Add(min(m.CapIn(r.Number), top))
			}
		}
		if (round.Terms{Quorum: r.Quorum, LargestPortion: r.LargestPortion}).MetBy(all) {
			return true
		}
	}
	return false
}
