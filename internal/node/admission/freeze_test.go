package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// A piece moves to the disk only when more of it arrives, so one that stands still is dropped instead.
func TestAPieceOutlastsAShortFreezeWhileMemoryIsShort(t *testing.T) {
	if knownbug.Stands(t, "bug 115", "the piece is dropped") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		a.pools[BankPiece].size = pieceBytes
		frozen := must.Get(a.Acquire(t.Context(), piece("frozen", "", 0)))
		var waiter sync.WaitGroup
		defer waiter.Wait()
		waiter.Go(func() { _, _ = a.Acquire(t.Context(), piece("waiting", "", 0)) })
		time.Sleep(3 * time.Second)
		if frozen.MustYield(3 * time.Second) {
			t.Error("the piece is dropped after a freeze of 3 s")
		}
	})
}
