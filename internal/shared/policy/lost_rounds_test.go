package policy

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The first cluster has rounds 1 to 3, and each restored one the next multiple of 100.
func TestWhichRoundsSeveralRestoresLeaveLost(t *testing.T) {
	for _, c := range []struct{ restoredFrom, lost []round.Number }{
		{[]round.Number{1, 1, 1}, []round.Number{2, 3, 100, 200}},
		{[]round.Number{1, 100, 200}, []round.Number{2, 3}},
		{[]round.Number{1, 2, 200}, []round.Number{3, 100}},
		{[]round.Number{1, 2, 100}, []round.Number{2, 3, 200}},
		{[]round.Number{2, 1, 3}, []round.Number{100, 200}},
	} {
		var ns Notices
		for i, latest := range c.restoredFrom {
			ns = ns.With(Notice{Hash: round.Hash{byte(i)}, At: round.Moment{Latest: latest, Newest: round.Number(100*i + 99)}})
		}
		lost := slices.DeleteFunc([]round.Number{1, 2, 3, 100, 200, 300}, func(n round.Number) bool { return !ns.IsLost(n) })
		if !slices.Equal(lost, c.lost) {
			t.Errorf("restores from %v leave %v lost, and not %v", c.restoredFrom, lost, c.lost)
		}
	}
}
