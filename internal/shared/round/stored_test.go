package round_test

import (
	"reflect"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// FuzzSignedTerms has a bank really sign whatever terms it is given, which FuzzClaim cannot.
// A receipt that one node gives must be the one that all the others read, and must pass there.
func FuzzSignedTerms(f *testing.F) {
	fed := published(f)
	for _, quorum := range []int64{2, 0, -1, 1 << 31, 1 - 1<<32} {
		for _, share := range []int64{0, -1, 256, 257} {
			f.Add(quorum, share)
		}
	}
	f.Fuzz(func(t *testing.T, quorum, share int64) {
		claim := *fed.claims["x"]
		must.Do(claim.Sign(fed.kits.Bank("x"), fed.Genesis, 2, round.Terms{Quorum: int(quorum), LargestShare: int(share)}))
		change, err := fed.Commit(2, "x", claim)
		if err != nil {
			return
		}
		stored := must.Get(round.ParseReceipt(change.Receipt.Bytes()))
		if err := fed.CheckReceipt(fed.Rounds[2], stored); err != nil || !reflect.DeepEqual(stored, change.Receipt) {
			t.Fatalf("a receipt with %+v was read back with %+v: %v", change.Receipt.Terms, stored.Terms, err)
		}
	})
}
