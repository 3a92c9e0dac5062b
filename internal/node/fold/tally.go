package fold

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// tally is a shard's running sum, together with exactly which pieces are in it.
// It is only a cache: a crash loses it, and the pieces give it back.
//
// A piece is added as it arrives, while its bytes are in memory, as a guess
// that it will get a receipt. A wrong guess is subtracted, which is exact.
// Only the shard's replica confirms, subtracts and seals.
type tally struct {
	mu        sync.Mutex
	sum       *residue.Sum
	guessed   map[round.Hash]guess
	confirmed map[round.Hash]residue.Fingerprint
	sealed    bool
}

// guess is a piece that is in the sum and not known to have a receipt.
type guess struct {
	hash        round.Hash
	bank        round.Bank
	fingerprint residue.Fingerprint
	at          time.Time
}

// add puts a checked piece in the sum, unless it is there already.
func (t *tally) add(params *residue.Params, hash round.Hash, piece []byte) {
	h, _ := round.ParseHeader(piece)
	t.mu.Lock()
	defer t.mu.Unlock()
	_, guessed := t.guessed[hash]
	if _, confirmed := t.confirmed[hash]; guessed || confirmed || t.sealed {
		return
	}
	if t.sum == nil {
		t.sum = params.NewSum(h.First, h.Count)
		t.guessed, t.confirmed = map[round.Hash]guess{}, map[round.Hash]residue.Fingerprint{}
	}
	t.sum.Add(piece[round.HeaderBytes:], h.Weight)
	t.guessed[hash] = guess{hash, h.Bank, h.Fingerprint, time.Now()}
}

// confirm notes that a piece has its receipt, and reports whether it is in the sum.
func (t *tally) confirm(hash round.Hash) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	g, ok := t.guessed[hash]
	if ok {
		delete(t.guessed, hash)
		t.confirmed[hash] = g.fingerprint
	}
	return ok
}

// guesses returns the guesses that match, in a fixed order.
func (t *tally) guesses(match func(guess) bool) []guess {
	t.mu.Lock()
	defer t.mu.Unlock()
	var matching []guess
	for g := range maps.Values(t.guessed) {
		if match(g) {
			matching = append(matching, g)
		}
	}
	slices.SortFunc(matching, func(a, b guess) int { return slices.Compare(a.hash[:], b.hash[:]) })
	return matching
}

// subtract takes a guess out of the sum again.
func (t *tally) subtract(hash round.Hash, piece []byte) {
	h, _ := round.ParseHeader(piece)
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, ok := t.guessed[hash]; ok {
		t.sum.Sub(piece[round.HeaderBytes:], h.Weight)
		delete(t.guessed, hash)
	}
}

var errGuessesLeft = errors.New("the sum holds a piece without a receipt")

// seal ends the tally if it holds the receipts' pieces and no others. It
// returns the sum, and the fingerprint that the sum should have.
func (t *tally) seal(params *residue.Params, shard int, receipts []*round.Receipt) (sum *residue.Sum, expected residue.Fingerprint, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.guessed) > 0 {
		return nil, expected, errGuessesLeft
	}
	if len(t.confirmed) != len(receipts) || t.sum == nil {
		return nil, expected, errors.New("the sum does not hold one piece for each receipt")
	}
	for _, r := range receipts {
		expected = params.AddScaled(expected, t.confirmed[r.Pieces[shard]], r.Weight)
	}
	sum = t.sum
	t.sum, t.guessed, t.confirmed, t.sealed = nil, nil, nil, true
	return sum, expected, nil
}

// clear empties the tally. A sealed one stays empty.
func (t *tally) clear(sealed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sum, t.guessed, t.confirmed, t.sealed = nil, nil, nil, sealed
}
