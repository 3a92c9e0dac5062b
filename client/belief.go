package client

// What a bank sends depends on what it was told of the rounds before. If it hears that a round was
// abandoned, it sends the same values again, and if it hears of no newer base, it trains from the old
// one again. So its claim says which rounds it believes not to have published, and a lie can then only
// keep its update out of a sum.

import (
	"context"
	"errors"
	"os"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const abandonedDir = "abandoned"

// believedLatest returns the last round before n that may have published, as far as the bank was told
// since the last result that it fetched. latest is its caller's word on that, or newest if it gave none.
func (d stateDir) believedLatest(n, latest round.Number) (round.Number, error) {
	folders := []string{abandonedDir}
	if latest != newest {
		// The caller cannot have trained from a round that has its own last update and that it never fetched.
		folders = append(folders, receiptsDir)
	}
	fetched, err := d.highestRound(resultsDir)
	for _, folder := range folders {
		files, listErr := d.files(folder, ".json")
		for _, unpublished := range files {
			if unpublished > fetched {
				latest = min(latest, unpublished-1)
			}
		}
		err = errors.Join(err, listErr)
	}
	return min(latest, max(n, 1)-1), err
}

// noteAbandoned returns err. If that tells the caller that round n was abandoned, it first makes a note.
func (d stateDir) noteAbandoned(n round.Number, err error) error {
	if !refusal.Is(err, refusal.Abandoned) || n == Latest {
		return err
	}
	if _, failure := writeOnce(d.recordPath(abandonedDir, n), &n); failure != nil {
		return failure
	}
	return err
}

// dropAbandoned deletes the notes that a fetched round has overtaken. If that fails, the next call tries again.
func (d stateDir) dropAbandoned(fetched round.Number) {
	files, _ := d.files(abandonedDir, ".json")
	for name, n := range files {
		if n < fetched {
			os.Remove(d.path(abandonedDir, name))
		}
	}
}

// unopened returns the first round that key holders must not have opened if they are to open round n, or 0.
// It passes over those that an operator gave up: the holders may have opened one of them first, and
// must still be able to go on. [Bank.prepareOffer] keeps such a round's values out of any other.
func (b *Bank) unopened(ctx context.Context, key *ckks.Key, n, latest round.Number) (round.Number, error) {
	if key.Holders() == nil || latest+1 >= n {
		return 0, nil
	}
	first, err := b.cluster.FirstNotGivenUp(ctx, latest+1)
	if first >= n {
		return 0, err
	}
	return first, err
}
