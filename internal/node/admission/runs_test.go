package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func runOf(hashes ...byte) Request {
	r := piece("bank", "", 0)
	r.Bytes, r.Pieces = 0, nil
	for _, hash := range hashes {
		r.Bytes, r.Sizes, r.Pieces = r.Bytes+1000, append(r.Sizes, 1000), append(r.Pieces, round.Hash{hash})
	}
	return r
}

func TestPiecesInAnotherRunAreStillRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		paidFor := func(w work) float64 {
			return time.Until(a.account(bankCaller("bank")).meter.paidAt[w]).Seconds() * budgetOf(w, large).perSecond
		}
		for _, r := range []Request{runOf(1, 2, 3), runOf(2, 3, 4)} {
			lease := must.Get(a.Acquire(t.Context(), r))
			lease.Done(nil)
			lease.Release()
		}
		fresh, repeated := int(paidFor(newPieces)/1000+0.5), int(paidFor(repeatedPieces)/1000+0.5)
		if fresh != 4 || repeated != 2 {
			t.Errorf("the bank paid for %d new pieces and %d repeated ones", fresh, repeated)
		}
	})
}

func TestSharedPieceKeepsOnlyItsOwnBuffer(t *testing.T) {
	a := newNode()
	lease := must.Get(a.Acquire(t.Context(), runOf(1, 2, 3)))
	lease.Buffers()
	defer lease.Retain(1)()
	lease.Release()
	if len(a.Supplies.spares.list) != 2 || a.HeldBytes() != 0 {
		t.Errorf("%d buffers came back, and %d bytes are held", len(a.Supplies.spares.list), a.HeldBytes())
	}
}
