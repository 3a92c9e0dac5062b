package holder

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A round may publish with a false sum, which only banks can tell. It can then be read only once a holder that was
// away has added its own, and that one needs the others' copies of its shares, and their pledges. So once a later
// round is unmasked, a holder deletes a round's shares only if no further sum can be needed.

const (
	// keptPastRounds is for how many later rounds the others stay at least: as long as nodes retain one by default.
	keptPastRounds = policy.DefaultRetainRounds
	// retentionFile, in a round's folder, has the longest retention that a node has named, if that is longer.
	retentionFile = "retention"
	// These files in a round's folder say that it has enough sums, and that it is kept although it is past.
	settledMark, pastMark = "settled", "past"
)

// noteIfSettled marks a round that has a threshold of true sums, even if the most holders lie that may.
// Holders keep the sums that they have signed, so it does not matter whether the manifest has them all.
func (h *Holder) noteIfSettled(scope holders.Scope, sums []round.KeySum) {
	h.mu.Lock()
	r := h.rounds[scope]
	h.mu.Unlock()
	if r == nil || r.summed.Load() == nil {
		return
	}
	seats := map[int]bool{}
	for _, sum := range sums {
		if r.Holders.IsSoundSum(scope.Round, *r.summed.Load(), sum) {
			seats[sum.Seat] = true
		}
	}
	if len(seats) >= min(r.Holders.Threshold+r.Holders.Corrupt(), len(r.Holders.Seats)) {
		_ = h.disk.Create(h.disk.roundPath(scope, settledMark), nil) // Without it, the shares only stay longer.
	}
}

// noteRetention believes the longest that any node names. Two name it in each round, so a liar cannot shorten it.
// Shares are of no use once the pledges are gone, which bounds what a liar can have a holder keep.
func (h *Holder) noteRetention(scope holders.Scope, rounds int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if rounds = min(rounds, keptPledges); h.rounds[scope] == nil || rounds <= h.disk.retentionOf(scope) {
		return
	}
	if err := h.disk.Replace(h.disk.roundPath(scope, retentionFile), []byte(strconv.Itoa(rounds))); err != nil {
		h.Log.Warn("cannot note the retention", "round", scope.Round, "error", err) // The next round's will do.
	}
}

func (d disk) retentionOf(scope holders.Scope) int {
	text, _ := d.Read(d.roundPath(scope, retentionFile))
	rounds, _ := strconv.Atoi(string(text))
	return max(rounds, keptPastRounds)
}

func (d disk) isPast(scope holders.Scope) bool {
	_, err := d.Read(d.roundPath(scope, pastMark))
	return err == nil
}

// mayBeNeeded is false of a round that is settled, and of one that this holder has sworn never to unmask.
func (d disk) mayBeNeeded(scope holders.Scope) bool {
	_, err := d.Read(d.roundPath(scope, settledMark))
	pledge, _ := d.Read(d.pledgePath(scope))
	return err != nil && string(pledge) != fmt.Sprintln(round.Hash{})
}

// passRoundsBefore deletes the shares of a model's earlier rounds, or marks them as past.
// It counts the rounds since by their pledges, since an abandonment or a restore makes the numbers jump.
func (d disk) passRoundsBefore(unmasked holders.Scope) error {
	scopes, err := d.rounds()
	scopes = slices.DeleteFunc(scopes, func(s holders.Scope) bool {
		return s.Model != unmasked.Model || s.Round >= unmasked.Round
	})
	pledged, unlisted := d.recordsBefore("pledges", unmasked)
	err = errors.Join(err, unlisted)
	retention := 0
	for _, scope := range scopes {
		retention = max(retention, d.retentionOf(scope))
	}
	for _, scope := range scopes {
		since := 1
		for _, n := range pledged {
			if n > scope.Round {
				since++
			}
		}
		switch {
		case since >= retention || !d.mayBeNeeded(scope):
			err = errors.Join(err, d.endRound(roundName(scope)))
		case !d.isPast(scope):
			if failure := d.Create(d.roundPath(scope, pastMark), nil); !errors.Is(failure, fs.ErrExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// dropPastRounds is for a full disk. The open round matters more than one that is probably readable.
func (h *Holder) dropPastRounds() {
	h.mu.Lock()
	defer h.mu.Unlock()
	scopes, _ := h.disk.rounds() // The next write that fails tries again.
	for _, scope := range scopes {
		if h.disk.isPast(scope) {
			delete(h.rounds, scope)
			h.Log.Warn("the disk is full, so deleting the shares of a past round", "model", scope.Model, "round", scope.Round)
			if h.disk.endRound(roundName(scope)) != nil {
				// The mark of its end needs room too. The files of the uploads can go first, since no count is in them.
				h.disk.dropUploads(scope)
			}
		}
	}
}

func (d disk) dropUploads(scope holders.Scope) {
	_ = d.readShares(scope, func(path string, _ savedShares, _ error) { _ = d.RemoveAll(path) })
}
