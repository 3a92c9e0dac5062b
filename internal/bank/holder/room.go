package holder

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// maxRounds bounds the rounds of one model that one bank can have a holder keep. Each round that is unmasked
	// ends the earlier ones, so only abandoned rounds add up, or those that a bank and a node invent.
	maxRounds = 64
	// movedOnAfter is in how many later rounds a bank must have shares before it counts as done with a round.
	movedOnAfter = maxRounds / 2
	// maxFullRounds bounds the rounds with a quorum of banks, which take most of the memory.
	maxFullRounds = 4
	// keptPledges is how many of a model's last pledges stay on the disk. There are at most twice as many.
	keptPledges = 4 * maxRounds
	// maxModels bounds those in which one bank can have a holder keep shares.
	maxModels = policy.MaxAddedModels + 1
)

// makeRoom deletes the rounds that their banks have left far behind, before a bank starts another.
// A holder cannot wait until it unmasks one, since that may never happen.
//
// It goes only by what banks have signed. So a bank that invents rounds can push out no other bank's
// share, and keep no other bank from starting a round. It needs the lock.
func (h *Holder) makeRoom(next holders.Scope, starter round.Bank) error {
	scopes, err := h.disk.rounds()
	if err := h.checkModels(scopes, next, starter); err != nil {
		return err
	}
	scopes = slices.DeleteFunc(scopes, func(s holders.Scope) bool {
		return s.Model != next.Model || s == next || h.disk.isPast(s)
	})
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
			r.isPushedOut.Store(true)
			if err := h.disk.pushOut(scope); err != nil {
				return err
			}
			continue
		}
		for _, bank := range banks {
			later[bank]++
		}
		if quorum := max(h.Terms.Quorum, 2); len(banks) >= quorum && h.countInGoodStanding(r.allUploads()) >= quorum {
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

// checkModels keeps a bank and a node from getting round the limit on rounds by inventing models. It needs the lock.
func (h *Holder) checkModels(scopes []holders.Scope, next holders.Scope, starter round.Bank) error {
	all, own := map[string]bool{next.Model: true}, map[string]bool{next.Model: true}
	for _, scope := range scopes {
		all[scope.Model] = true
	}
	if len(all) <= maxModels {
		return nil
	}
	for _, scope := range scopes {
		if r, err := h.roundLocked(scope, nil); err == nil &&
			(r.starter == starter || slices.Contains(r.bankNames(), starter)) {
			own[scope.Model] = true
		}
	}
	if len(own) > maxModels {
		return refusal.New(refusal.Unavailable,
			"%s has shares in more models than a federation can have, so another bank must be first in this round", starter)
	}
	return nil
}

// dropOldRecords deletes the pledges and the marks of ended rounds that are far behind an unmasked round.
// One mark takes their place, and is durable first. It counts pledges and not rounds' numbers, which can jump.
func (h *Holder) dropOldRecords(unmasked holders.Scope) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	pledges, err := h.disk.recordsBefore("pledges", unmasked)
	if err != nil || len(pledges) < 2*keptPledges {
		return err
	}
	var numbers []round.Number
	for _, n := range pledges {
		numbers = append(numbers, n)
	}
	slices.Sort(numbers)
	before := holders.Scope{Model: unmasked.Model, Round: numbers[len(numbers)-keptPledges]}
	if err = h.disk.checkNotForgotten(before); err == nil {
		err = h.disk.writeForgotten(before)
	} else if refusal.Is(err, refusal.Expired) {
		err = h.disk.Sync(h.disk.path("pledges")) // The mark is further on already.
	}
	if err != nil {
		return err
	}
	for _, folder := range []string{"pledges", "ended"} {
		records, listErr := h.disk.recordsBefore(folder, before)
		err = errors.Join(err, listErr)
		for path := range records {
			err = errors.Join(err, h.disk.RemoveAll(path))
		}
	}
	return err
}

// recordsBefore returns the paths in a folder that are of a model's earlier rounds, with those rounds.
func (d disk) recordsBefore(folder string, before holders.Scope) (map[string]round.Number, error) {
	names, err := d.List(d.path(folder))
	records := map[string]round.Number{}
	for _, name := range names {
		stem, model, _ := strings.Cut(name, ".")
		number, _, _ := strings.Cut(stem, "-")
		n, err := strconv.ParseUint(number, 10, 64)
		if err == nil && model == before.Model && round.Number(n) < before.Round {
			records[d.path(folder, name)] = round.Number(n)
		}
	}
	return records, err
}
