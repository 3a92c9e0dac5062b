package history

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// NoBase stands for the base of an update whose caller named none.
const NoBase = ^round.Number(0)

// withoutBase ends the name of the note of such an update's claim.
const withoutBase = "-no-base"

// Origin is the caller's word on where an update comes from: the round that it was trained from, or NoBase
// if it gave none, and how many rounds late it may be. The bank cannot tell the base from what it has
// fetched, because one node can keep a program from loading a round that it has fetched.
type Origin struct {
	Base round.Number
	Lag  uint64
	// WasFetched says that Base is taken to have been fetched, though perhaps with another state folder.
	WasFetched bool
	// IsUnsaid says of NoBase that the caller has not vouched for it, and may only have left the base out.
	IsUnsaid bool `json:"-"`
	// IsOnlyStamped says that nothing but a file's metadata has named Base. Such a note does not bind a later call
	// that IgnoresStamps.
	IsOnlyStamped bool `json:",omitempty"`
	IgnoresStamps bool `json:"-"`
	// IsProven says that signed manifests must also show the bank to be in no round that the update follows.
	IsProven bool `json:"-"`
}

// OriginOf returns the origin of an update for round n. It notes one that names a base, and otherwise returns
// that with the latest base that was ever named for the same values. So leaving the base out frees no values.
func (d Dir) OriginOf(n round.Number, values round.Hash, from Origin) (Origin, error) {
	if from.Base != NoBase {
		name := fmt.Sprintf("%d-%d-%d-", n, from.Base, from.Lag)
		if from.IsOnlyStamped {
			name += "stamped-"
		}
		_, err := notes.WriteOnce(d.recordPath(basesDir, name+values.String()), &from)
		return from, err
	}
	earlier, err := d.originsOf(values)
	if from.IgnoresStamps {
		earlier = slices.DeleteFunc(earlier, func(noted Origin) bool { return noted.IsOnlyStamped })
	}
	for _, noted := range earlier {
		if from.Base == NoBase || noted.Base >= from.Base {
			from = noted
		}
	}
	return from, err
}

// HasTrained reports whether the bank has lately named a base for any update.
func (d Dir) HasTrained() (bool, error) {
	last, err := d.highestRound(basesDir)
	return last > 0, err
}

// MayComeFrom reports whether values for round n may have been trained from a base that another job has fetched.
// They were not, if an older base has been named for them.
func (d Dir) MayComeFrom(base, n round.Number, values round.Hash) bool {
	earlier, err := d.originsOf(values)
	return base < n && err == nil && !slices.ContainsFunc(earlier, func(o Origin) bool { return o.Base < base })
}

func (d Dir) originsOf(values round.Hash) (origins []Origin, err error) {
	files, err := d.files(basesDir, values.String()+".json")
	for _, name := range slices.Sorted(maps.Keys(files)) {
		noted, err := notes.Read[Origin](d.path(basesDir, name))
		if err != nil {
			return nil, err
		}
		if noted != nil {
			origins = append(origins, *noted)
		}
	}
	return origins, err
}

// BelievedLatest returns the last round before n that an update may follow. That is none that the bank
// was told to be abandoned since its last result, and none after the base that may have an update of its own.
func (d Dir) BelievedLatest(n round.Number, from Origin) (round.Number, error) {
	fetched, err := d.highestRound(resultsDir)
	latest := min(from.Base, max(n, 1)-1)
	if !from.IsProven {
		from.Lag = min(from.Lag, keptRounds) // older notes are gone
	}
	latest += min(round.Number(from.Lag), max(n, 1)-1-latest)
	countsAfter := map[string]round.Number{abandonedDir: fetched}
	if from.Base != NoBase {
		if from.WasFetched {
			fetched = max(fetched, from.Base)
		}
		trained := min(from.Base, fetched)
		// A claim is as good as a receipt, since a node can file it and keep the receipt back.
		countsAfter[receiptsDir], countsAfter[claimsDir] = trained, trained
	}
	for folder, after := range countsAfter {
		files, listErr := d.files(folder, ".json")
		for _, noted := range files {
			if noted > after {
				latest = min(latest, noted-1)
			}
		}
		err = errors.Join(err, listErr)
	}
	return latest, err
}

// NoteAbandoned returns err. If that tells the caller that round n was abandoned, it first makes a note.
func (d Dir) NoteAbandoned(n round.Number, err error) error {
	if !refusal.Is(err, refusal.Abandoned) || n == 0 {
		return err
	}
	if _, failure := notes.WriteOnce(d.recordPath(abandonedDir, n), &n); failure != nil {
		return failure
	}
	return err
}

// NoteClaim must succeed before the bank signs a claim for round n, which may follow round latest.
// It then reads the other notes again, since a node can hold an upload up until a second call has begun.
// Each call writes before it reads, so at least one of the two sees the other.
func (d Dir) NoteClaim(n, latest round.Number, from Origin) error {
	name := fmt.Sprint(n, "-", latest)
	if from.Base == NoBase {
		name += withoutBase
	}
	if _, err := notes.WriteOnce(d.recordPath(claimsDir, name), &latest); err != nil {
		return err
	}
	now, err := d.BelievedLatest(n, from)
	if err == nil && now < latest {
		return refusal.New(refusal.Stale, "this bank has meanwhile signed an update for round %d, which this one "+
			"must not follow; fetch the latest round, and train from that", now+1)
	}
	return err
}

// LaterClaim returns a round after n for which the bank has signed a claim that may follow round n, or 0.
func (d Dir) LaterClaim(n round.Number) (round.Number, error) {
	claims, err := d.files(claimsDir, ".json")
	for _, name := range slices.Sorted(maps.Keys(claims)) {
		if claims[name] <= n {
			continue
		}
		// With no base, a claim may follow every round before it. One node could then shut the bank
		// out for good, by announcing a round far in the future.
		if claims[name]-n > keptRounds && strings.Contains(name, withoutBase) {
			continue
		}
		latest, err := notes.Read[round.Number](d.path(claimsDir, name))
		if err != nil {
			return 0, err
		}
		if latest != nil && *latest >= n {
			return claims[name], nil
		}
	}
	return 0, err
}

// DropBeliefs deletes the notes that a fetched round has overtaken. A claim counts for as long as a lag can
// reach back to it, unless its round turns out not to have the bank's update.
func (d Dir) DropBeliefs(fetched round.Number, hasOwnUpdate bool) {
	d.drop(abandonedDir, ".json", max(fetched, 1)-1)
	claims, _ := d.files(claimsDir, ".json")
	for name, n := range claims {
		if n == fetched && !hasOwnUpdate || n < fetched && fetched-n > keptRounds {
			os.Remove(d.path(claimsDir, name))
		}
	}
}
