package history

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Offer names some values that go to a round.
type Offer struct {
	Round  round.Number
	Key    round.KeyID
	Values round.Hash
	// Holders are the key's holders, or nil. They may differ between the keys of one round.
	Holders *round.Holders
	// Repeats is an earlier round whose note must stay, since its banks bind this offer and any retry.
	Repeats round.Number
}

func (o Offer) name() string { return fmt.Sprintf("%d-%s-%s.json", o.Round, o.Key, o.Values) }

// Offers are the notes of some offers, by their paths, each with its round.
type Offers map[string]round.Number

// OtherOffers returns the notes that the same values went to what may be another sum.
func (d Dir) OtherOffers(o Offer) (Offers, error) {
	files, err := d.files(offersDir, ".json")
	others := Offers{}
	for name, n := range files {
		// A round has one sum, so the same values may go to it again.
		isSameSum := name == o.name() || n == o.Round && o.Holders == nil
		if !isSameSum && strings.HasSuffix(name, o.Values.String()+".json") {
			others[d.path(offersDir, name)] = n
		}
	}
	return others, err
}

// OfferedBefore returns the rounds before n to which any values went.
func (d Dir) OfferedBefore(n round.Number) ([]round.Number, error) {
	files, err := d.files(offersDir, ".json")
	maps.DeleteFunc(files, func(_ string, offered round.Number) bool { return offered >= n })
	return slices.Compact(slices.Sorted(maps.Values(files))), err
}

// HoldersOfOffer reads one of the notes in Offers. It returns nil if that is gone.
func HoldersOfOffer(path string) (*round.Holders, error) { return notes.Read[round.Holders](path) }

// NoteOffer must succeed before the bank's claim, or any share of the upload's key, leaves it. It refuses if there
// are other offers than those that the caller has checked: a node can hold an upload up until a second call has begun.
func (d Dir) NoteOffer(o Offer, checked Offers) error {
	if err := d.checkNoNewerOffer(o, checked); err != nil {
		return err
	}
	if _, err := notes.WriteOnce(d.path(offersDir, o.name()), o.Holders); err != nil {
		return err
	}
	// Each call reads again after it has written, so at least one of the two sees the other.
	if err := d.checkNoNewerOffer(o, checked); err != nil {
		return err
	}
	// The new note stands for the earlier ones, since a restore that loses their rounds loses this one too.
	for path, n := range checked {
		if n < o.Round && n != o.Repeats {
			os.Remove(path)
		}
	}
	return nil
}

func (d Dir) checkNoNewerOffer(o Offer, checked Offers) error {
	now, err := d.OtherOffers(o)
	for path, n := range now {
		if _, wasChecked := checked[path]; !wasChecked {
			return refusal.New(refusal.Stale, "another call has meanwhile sent these same values to round %d", n)
		}
	}
	return err
}

// NoteDelivered must succeed before the caller gets the result of round n.
func (d Dir) NoteDelivered(n round.Number) error {
	offers, err := d.files(offersDir, ".json")
	if slices.Contains(slices.Collect(maps.Values(offers)), n) {
		_, err = notes.WriteOnce(d.recordPath(deliveredDir, n), &n)
	}
	return err
}

// WasDelivered reports whether the caller has been given the result of round n, to which the bank sent values.
// Having its manifest is not enough, since a fetch keeps that before it may yet fail.
func (d Dir) WasDelivered(n round.Number) (bool, error) {
	note, err := notes.Read[round.Number](d.recordPath(deliveredDir, n))
	return note != nil, err
}

// DropOffers forgets what was sent before the oldest result that the bank keeps, once it keeps as many as it may.
// Fetching a round is no reason to forget it, since a restore may yet give that round up.
func (d Dir) DropOffers() {
	if results, _ := d.files(resultsDir, ".json"); len(results) >= keptRounds {
		before := max(slices.Min(slices.Collect(maps.Values(results))), 1) - 1
		d.drop(deliveredDir, ".json", before)
		d.drop(offersDir, ".json", before)
		d.drop(leftOutDir, ".json", before)
		d.drop(expiredDir, ".json", before)
		d.drop(signedDir, ".json", before)
		d.drop(basesDir, ".json", before)
	}
}

// NoteLeftOut returns err. If that tells the caller that an update which has a receipt is not in round n,
// it first makes a note, because the caller may now send it again in good faith.
func (d Dir) NoteLeftOut(n round.Number, err error) error {
	if !refusal.Is(err, refusal.RoundClosed, refusal.Abandoned, refusal.Expired) {
		return err
	}
	folder := leftOutDir
	if refusal.Is(err, refusal.Expired) {
		folder = expiredDir
	}
	offers, failure := d.files(offersDir, ".json")
	for _, offered := range offers {
		if offered == n {
			_, failure = notes.WriteOnce(d.recordPath(folder, n), &n)
		}
	}
	if failure != nil {
		return failure
	}
	return err
}

const expiredDir = "expired"

// WasLeftOut reports whether NoteLeftOut may have made a note. One about a round that has only expired
// lapses once the caller has gone on to a later result.
func (d Dir) WasLeftOut(n round.Number) bool {
	mayHaveNote := func(folder string) bool {
		note, err := notes.Read[round.Number](d.recordPath(folder, n))
		return note != nil || err != nil
	}
	last, err := d.LastFetched()
	return mayHaveNote(leftOutDir) || mayHaveNote(expiredDir) && (err != nil || last <= n)
}
