package aggregator

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// asLarge makes the rounds large, and their sums take so long to store.
func asLarge(sumTime time.Duration) func(*wholeNodes) {
	return func(x *wholeNodes) {
		x.sumBytes = 1
		for _, disk := range x.disks {
			disk.sumTime = sumTime
		}
	}
}

func TestAnUpdateSurvivesTwoDisksAtItsReceiptThoughSumsAreSlow(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*wholeNodes)
		// earlier is how many updates the nodes have seen through a checkpoint.
		earlier int
	}{
		"a large model": {before: asLarge(30 * time.Second)},
		"slow disks": {before: func(x *wholeNodes) {
			for _, disk := range x.disks {
				disk.writeTime, disk.sumTime = 900*time.Millisecond, 5*time.Second // no single copy is late
			}
		}},
		"sums are slow to copy": {before: func(x *wholeNodes) { x.sendTime.Store(int64(6 * time.Second)) }, earlier: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			banks := c.earlier + 2
			shape := clusterShape{nodes: 3, banks: banks, quorum: banks, diskBytes: ampleDisk, before: c.before}
			withWholeNodes(t, shape, func(x *wholeNodes) {
				x.mustSubmit(1, firstBanks(c.earlier)...)
				time.Sleep(20 * time.Second)
				x.takeReceipt(c.earlier)
				x.lose(nodeName(0), nodeName(1))
				x.mustSubmit(1, banks-1)
				x.mustRead(1)
			})
		})
	}
}

func TestManySlowUploadsThatEndTogetherEachReachThreeDisksInTime(t *testing.T) {
	const banks = 50
	shape := clusterShape{nodes: 3, banks: banks + 1, quorum: banks + 1, diskBytes: ampleDisk}
	shape.before = func(x *wholeNodes) {
		for _, disk := range x.disks {
			disk.writeTime, disk.readTime = 100*time.Millisecond, 200*time.Millisecond // two workers read at once
		}
	}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		const apart = 350 * time.Millisecond
		x.commitAt = time.Now().Add(banks*apart + time.Second)
		var wg sync.WaitGroup
		for i := range banks {
			wg.Go(func() { x.takeReceiptAndExpectSlack(i) })
			time.Sleep(apart)
		}
		wg.Wait()
	})
}

func TestSlackHoldsInABusyRoundWithSlowSums(t *testing.T) {
	const banks, early = 40, 15
	shape := clusterShape{nodes: 3, banks: banks + 1, quorum: banks + 1, diskBytes: ampleDisk}
	shape.before = func(x *wholeNodes) {
		for _, disk := range x.disks {
			disk.sumTime = 2800 * time.Millisecond
		}
	}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		var wg sync.WaitGroup
		for i := range banks {
			if time.Sleep(time.Second); i < early {
				x.mustSubmit(1, i)
			} else {
				wg.Go(func() { x.takeReceiptAndExpectSlack(i) })
			}
		}
		wg.Wait()
	})
}

func TestABusyLargeRoundLeavesThirdCopiesToSumsAndSurvivesTwoDisks(t *testing.T) {
	const banks = 8
	shape := openRoundOf(banks)
	shape.before = func(x *wholeNodes) {
		asLarge(8 * time.Second)(x)
		asBusy(x)
		x.sumBytes = updateBytes / 4
	}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.inTurn(banks, 3*time.Second, x.takeReceiptAndExpectSlack)
		state := x.state()
		if files := must.Get(x.node(nodeName(0))).Blobs; !files.IsLarge(state.Rounds[1]) || files.IsHuge(state.Rounds[1]) {
			x.Fatal("the round should be large, and not huge")
		}
		receipts, _ := state.ReceiptsOf(round.GroupID{Round: 1})
		if slices.ContainsFunc(receipts, func(r *record.Receipt) bool { return !r.NeedsMark }) {
			x.Error("an update's pieces went to three replicas")
		}
		x.lose(nodeName(0), nodeName(1))
		x.mustSubmit(1, banks)
		x.mustRead(1)
	})
}

// lose takes some disks at one instant, and starts their nodes with empty ones.
func (x *wholeNodes) lose(names ...round.NodeName) {
	x.mu.Lock()
	for _, name := range names {
		delete(x.running, name)
	}
	x.mu.Unlock()
	x.wipe(names...)
	x.start(names...)
}

// No memory holds a large round's sums, which the restart stands for.
func TestALargeResultOutlivesRotOnBothDisksBeforeTheThirdHasIt(t *testing.T) {
	shape := clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk, before: asLarge(0)}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.sendTime.Store(int64(5 * time.Second))
		x.mustSubmit(1, 0, 1)
		x.mustRead(1)
		rotten := []round.NodeName{nodeName(0), nodeName(1)}
		for _, name := range rotten {
			x.disks[name].rot("rounds/1/")
		}
		x.stop(rotten...)
		x.start(rotten...)
		x.mustRetire(1)
		x.mustRead(1)
	})
}
