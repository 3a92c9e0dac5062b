package holder

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAHolderKeepsItsFirstSumOfEachRecentRound(t *testing.T) {
	t.Parallel()
	h := &Holder{disk: disk{localFiles{}, t.TempDir()}}
	old, recent, otherModel := holders.Scope{Round: 1}, holders.Scope{Round: 2}, holders.Scope{Model: "other", Round: 1}
	for _, scope := range []holders.Scope{old, recent, otherModel} {
		h.firstSum(scope, &round.KeySum{Sealed: []byte("first")})
	}
	if again := h.firstSum(recent, &round.KeySum{Sealed: []byte("second")}); string(again.Sealed) != "first" {
		t.Errorf("it gives out its %s sealing", again.Sealed)
	}
	must.Do(h.disk.dropOldSums(holders.Scope{Round: recent.Round + keptSums}))
	if h.disk.readSum(old) != nil || h.disk.readSum(recent) == nil || h.disk.readSum(otherModel) == nil {
		t.Error("it does not keep just the last rounds of each model")
	}
}
