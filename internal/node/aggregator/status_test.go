package aggregator

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestTheStatusCountsTheReceiptsOfAGroupThatIsSilent(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 6, banks: 8, quorum: 8, groupBanks: 4, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.within(mendingTime, func() bool { return x.state().Current() != nil })
		groups := x.state().Current().Groups
		for _, bank := range []int{0, 2, 4} {
			must.Do(x.submit(1, bank))
		}
		x.stop(groups[0][0][:]...)
		other := must.Get(x.node(groups[1][0][0])).Status
		if got := must.Get(other.StatusForBanks(x.Context())).Receipts; got != 3 {
			x.Errorf("a bank is told of %d receipts, not 3", got)
		}
		if got := must.Get(other.Status(x.Context())); got.Receipts != 3 || got.Rounds[0].BanksIn != 3 {
			x.Errorf("an operator is told of %d and %d receipts, not 3", got.Receipts, got.Rounds[0].BanksIn)
		}
	})
}

func TestTheStatusCountsThePendingEntriesOfEveryGroup(t *testing.T) {
	shape := clusterShape{nodes: 6, banks: 8, quorum: 8, groupBanks: 4, diskBytes: ampleDisk, before: asBusy}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.within(mendingTime, func() bool { return x.state().Current() != nil })
		for _, disk := range x.disks {
			disk.sumSlowdown.Store(int64(5 * time.Second))
		}
		x.mustSubmit(1, 0, 1, 2)
		status := must.Get(x.node(nodeName(0))).Status
		counts := func(receipts, pending int) func() bool {
			return func() bool {
				got := must.Get(status.Status(x.Context()))
				return got.Receipts == receipts && got.Pending == pending
			}
		}
		if !x.within(3*time.Second, counts(3, 3)) || !x.within(mendingTime, counts(3, 0)) {
			x.Errorf("the status is %+v", must.Get(status.Status(x.Context())))
		}
	})
}
