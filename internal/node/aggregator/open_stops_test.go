package aggregator

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// inZones gives each node in turn the zone of a letter.
func (x *wholeNodes) inZones(zones string) {
	x.zones = map[round.NodeName]string{}
	for i, zone := range zones {
		x.genesis.Nodes[i].Zone, x.zones[nodeName(i)] = string(zone), string(zone)
	}
}

func (x *wholeNodes) publishesDespite(isCut func(from, to round.NodeName) bool, banks int) bool {
	x.isCut.Store(&isCut)
	var wg sync.WaitGroup
	for i := range banks {
		wg.Go(func() { x.within(time.Minute, func() bool { return x.submit(1, i) == nil }) })
	}
	wg.Wait()
	return x.within(2*time.Minute, func() bool { return x.state().Latest == 1 })
}

func TestARoundGoesOnBesideASiteThatCannotCallOut(t *testing.T) {
	if knownbug.Stands(t, "bug 637", "the round does not publish") {
		return
	}
	shape := clusterShape{nodes: 6, banks: 8, quorum: 8, diskBytes: ampleDisk}
	shape.before = func(x *wholeNodes) { asBusy(x); x.inZones("aabbcc") }
	withWholeNodes(t, shape, func(x *wholeNodes) {
		if !x.publishesDespite(func(from, to round.NodeName) bool { return x.zones[from] == "c" && x.zones[to] != "c" }, 8) {
			x.Fatalf("the round does not publish\n%s", x.describe())
		}
	})
}

func TestARoundGoesOnBesideTwoReplicasThatCannotCallOut(t *testing.T) {
	if knownbug.Stands(t, "bug 638", "the round does not publish") {
		return
	}
	shape := clusterShape{nodes: 5, banks: 4, quorum: 3, diskBytes: ampleDisk}
	shape.before = func(x *wholeNodes) { x.genesis.Settings.AlwaysCut = false }
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1, 2)
		time.Sleep(10 * time.Second) // All three replicas have those updates.
		mute := x.state().Rounds[1].ResultReplicas[0][:2]
		x.isCut.Store(new(func(from, _ round.NodeName) bool { return slices.Contains(mute, from) }))
		if !x.within(3*time.Minute, func() bool { return x.state().Latest == 1 }) {
			x.Fatalf("the round does not publish\n%s", x.describe())
		}
	})
}

// All banks begin at once, as after a restart, on disks that hold a third of their updates.
func TestUploadsThatAreLetInTogetherCanAllFinish(t *testing.T) {
	if knownbug.Stands(t, "bug 632", "the round does not publish") {
		return
	}
	const banks = 60
	shape := clusterShape{nodes: 3, banks: banks, quorum: banks, diskBytes: 20 * updateBytes}
	shape.before = func(x *wholeNodes) {
		for _, disk := range x.disks {
			disk.writeTime = 100 * time.Millisecond
		}
	}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		if !x.publishesDespite(func(_, _ round.NodeName) bool { return false }, banks) {
			x.Fatalf("the round does not publish\n%s", x.describe())
		}
	})
}

func TestTheStatusAdvisesRevokingNoNodeThatIsOnlyFull(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 5, banks: 4, quorum: 4, diskBytes: ampleDisk}, func(x *wholeNodes) {
		for _, name := range x.all()[1:] {
			x.disks[name].resize(0)
		}
		x.within(time.Minute, func() bool { return x.submit(1, 0) == nil })
		why := must.Get(must.Get(x.node(nodeName(0))).Status.Status(x.Context())).Why
		if strings.Contains(why, "revoke") || !strings.Contains(why, "cannot write") {
			x.Fatalf("the status advises: %s", why)
		}
	})
}

func TestAMissedReceiptOfARetiredRoundDoesNotWaitForADeadNode(t *testing.T) {
	if knownbug.Stands(t, "bug 640", "cannot get its receipt") {
		return
	}
	shape := clusterShape{nodes: 5, banks: 2, quorum: 2, diskBytes: ampleDisk}
	shape.before = func(x *wholeNodes) { x.genesis.Settings.ReplaceAfter = time.Hour }
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.mustSubmit(1, 0)
		receipt, _ := x.state().ReceiptOf(1, bankName(0))
		x.mustSubmit(1, 1)
		x.mustRetire(1)
		replicas := x.state().Rounds[1].ResultReplicas[0]
		x.stop(replicas[0])
		q := api.CopiesQuestion{Bank: bankName(0), Digest: receipt.Digest}
		if !x.within(time.Minute, func() bool {
			return must.Get(must.Get(x.node(replicas[1])).Copies.Collect(x.Context(), 1, q)).AreEnough()
		}) {
			x.Fatal("a bank that is in a published round cannot get its receipt")
		}
	})
}

// The disks have little to spare, and carry the rounds until the only node of one zone is full for a while.
func TestRoundsGoOnOnceAFullDiskHasItsRoomBack(t *testing.T) {
	if knownbug.Stands(t, "bug 633", "the fault has gone, and") {
		return
	}
	for try := 0; try < 10 && !t.Failed(); try++ { // The nodes race for the room, and get by in about one run of six.
		fillOneDiskForAWhile(t)
	}
}

func fillOneDiskForAWhile(t *testing.T) {
	shape := clusterShape{nodes: 5, banks: 3, quorum: 3, diskBytes: 5.25 * updateBytes}
	shape.before = func(x *wholeNodes) {
		x.inZones("aacbb")
		x.disks["node-3"].capacity *= 2
		x.genesis.Settings.RetainRounds = 1
	}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		publishes := func(n round.Number, within time.Duration) bool {
			var wg sync.WaitGroup
			for i := range 3 {
				wg.Go(func() { x.within(within, func() bool { return x.state().Latest >= n || x.submit(n, i) == nil }) })
			}
			wg.Wait()
			return x.within(within/2, func() bool { return x.state().Latest >= n })
		}
		for n := round.Number(1); n <= 4; n++ {
			if !publishes(n, time.Minute) {
				x.Fatal("the disks are too small for this test")
			}
			time.Sleep(10 * time.Second)
		}
		room := x.disks["node-3"].resize(0)
		publishes(5, 25*time.Second)
		x.disks["node-3"].resize(room)
		if !publishes(5, 2*time.Minute) {
			x.Fatalf("the fault has gone, and the round does not publish\n%s", x.describe())
		}
	})
}

func (d *boundedDisk) resize(capacity int64) (before int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, d.capacity = d.capacity, capacity
	return before
}
