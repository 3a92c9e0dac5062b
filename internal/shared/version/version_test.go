package version

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestOnlyNeighbouringProtocolsWorkTogether(t *testing.T) {
	for distance, refused := range map[int]bool{-2: true, -1: false, 0: false, 1: false, 2: true} {
		if err := CheckCaller(Protocol + distance); refusal.Is(err, refusal.Incompatible) != refused {
			t.Errorf("a caller %+d away: %v", distance, err)
		}
	}
}
