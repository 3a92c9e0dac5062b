package holder

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// After a restore, banks at different rounds all send one agreed model. They could read a real update from that sum.
func TestNoTrainedUpdateJoinsBanksWithDifferentHistories(t *testing.T) {
	var uploads []*upload
	for _, n := range []round.Number{0, 0, 3, 3} {
		u := new(upload)
		u.header.Lost = holders.Result{Round: n}
		uploads = append(uploads, u)
	}
	if err := checkOneBase(uploads); err != nil {
		t.Errorf("the agreed model is refused: %v", err)
	}
	for i, u := range uploads {
		u.header.FromBase = true
		if err := checkOneBase(uploads); !refusal.Is(err, refusal.Stale) {
			t.Errorf("with a real update from bank %d, it gives %v", i, err)
		}
		if err := checkOneBase(uploads[i/2*2:][:2]); err != nil {
			t.Errorf("banks with one history are refused: %v", err)
		}
		u.header.FromBase = false
	}
}
