package blobs

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestTheKeySumsOfAManifestAreFoundAmongThoseThatCameLate(t *testing.T) {
	t.Parallel()
	var all []round.KeySum
	for seat := range 7 {
		all = append(all, round.KeySum{Seat: seat})
	}
	for seats := range 1 << len(all) {
		published := new(record.Manifest)
		for _, sum := range all {
			if seats>>sum.Seat&1 == 1 {
				published.KeySums = append(published.KeySums, sum)
			}
		}
		if published.Seal(); !pickKeySums(new(record.Manifest), all, published.Hash()) {
			t.Errorf("the seats %07b are not found", seats)
		}
	}
}
