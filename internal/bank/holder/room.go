package holder

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// maxRounds bounds the rounds of one model that one bank can have a holder keep. Each round that is unmasked
	// deletes the earlier ones, so only abandoned rounds add up, or those that a bank and a node invent.
	maxRounds = 64
	// movedOnAfter is in how many later rounds a bank must have shares before it counts as done with a round.
	movedOnAfter = maxRounds / 2
	// maxFullRounds bounds the rounds with a quorum of banks, which take most of the memory.
	maxFullRounds = 4
)

// makeRoom deletes the rounds that their banks have left far behind, before a bank starts another.
// A holder cannot wait until it unmasks one, since that may never happen.
//
// It goes only by what banks have signed. So a bank that invents rounds can push out no other bank's
// share, and keep no other bank from starting a round. It needs the lock.
func (h *Holder) makeRoom(next holders.Scope, starter round.Bank) error {
	scopes, err := h.disk.rounds()
	scopes = slices.DeleteFunc(scopes, func(s holders.Scope) bool { return s.Model != next.Model || s == next })
	if err != nil || len(scopes) <= maxFullRounds {
		return err
	}
	later, full, started := map[round.Bank]int{}, 0, 0
	for _, scope := range slices.Backward(scopes) {
		r, err := h.roundLocked(scope, nil)
		if err != nil {
			continue // The next round that is unmasked deletes it.
		}
		banks := r.bankNames()
		if len(banks) == 0 {
			banks = append(banks, r.starter) // Its share is on the way, or was bad.
		}
		isAwaited := slices.ContainsFunc(banks, func(b round.Bank) bool { return later[b] < movedOnAfter })
		if full >= maxFullRounds || !isAwaited && len(scopes) >= maxRounds {
			delete(h.rounds, scope)
			if err := h.disk.endRound(roundName(scope)); err != nil {
				return err
			}
			continue
		}
		for _, bank := range banks {
			later[bank]++
		}
		if len(banks) >= max(h.Terms.Quorum, 2) {
			full++
		}
		if slices.Contains(banks, starter) {
			started++
		}
	}
	if started >= maxRounds {
		return refusal.New(refusal.Unavailable,
			"%s has shares in %d rounds that were never unmasked, so another bank must be first in this one", starter, started)
	}
	return nil
}
