package aggregator

import (
	"testing"
	"time"
)

// An entry may just miss one checkpoint, and must then be in the next, however many banks keep coming.
// The clock is simulated, and the disks are the only thing that takes time.
func TestTheWaitForAReceiptDoesNotGrowWhileBanksKeepComing(t *testing.T) {
	const banks, apart, forOneSum = 150, 200 * time.Millisecond, 200 * time.Millisecond
	withWholeNodes(t, busyRoundOf(banks), func(x *wholeNodes) {
		for _, disk := range x.disks {
			disk.sumSlowdown.Store(int64(forOneSum))
		}
		// At worst a node writes its shards' sums one by one, and a standby then copies them.
		checkpoint := 2 * forOneSum * time.Duration(x.state().Rounds[1].Shards())
		x.inTurn(banks, apart, func(i int) {
			if waited := x.takeReceipt(i); waited > 2*checkpoint+time.Second {
				x.Errorf("%s waited %s, and a checkpoint takes at most %s", bankName(i), waited, checkpoint)
			}
		})
	})
}
