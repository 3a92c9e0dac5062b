package admission

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// busyGroup is some busy nodes whose queues no gauge sees. Uploads share their capacity equally.
type busyGroup struct {
	nodes    []*Controller
	capacity float64 // in uploads a second

	mu                     sync.Mutex
	underWay, mostUnderWay int
	// waits has the time from each bank's first call to its entry.
	waits map[round.Bank]time.Duration
}

const groupDoors, groupPieces = 5, 10

func newBusyGroup(capacity float64) *busyGroup {
	g := &busyGroup{capacity: capacity, waits: map[round.Bank]time.Duration{}}
	for range groupDoors {
		a := newNode()
		a.Supplies.ProcessorIsBusy = func() bool { return true }
		g.nodes = append(g.nodes, a)
	}
	return g
}

func (g *busyGroup) count(uploads int) (pieceTime time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.underWay += uploads
	g.mostUnderWay = max(g.mostUnderWay, g.underWay)
	return seconds(float64(g.underWay) / g.capacity / groupPieces)
}

// upload is that of a bank whose own link needs some time for it.
func (g *busyGroup) upload(ctx context.Context, door int, bank round.Bank, alone time.Duration) {
	r, began := modelRound, time.Now()
	r.Doors, r.IsOpen = make([]round.Node, groupDoors), true
	v := visit(bank, r, "")
	v.Progress = func() (int, bool) {
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.waits), g.waits[bank] == 0 && ctx.Err() == nil
	}
	awaitTicket(ctx, g.nodes[door], v)
	g.count(1)
	defer g.count(-1)
	for range groupPieces {
		clock.Sleep(ctx, max(g.count(0), alone/groupPieces))
		for _, a := range g.nodes {
			a.NoteCopy(bank, r, r.UploadBytes*round.ActiveReplicas/round.Replicas/groupPieces)(true)
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waits[bank] = time.Since(began)
}

// play has some banks come to each door at once, and returns when the last of each door got its entry.
func (g *busyGroup) play(ctx context.Context, alone time.Duration, banksAt ...int) (last []time.Duration) {
	ctx, stop := context.WithCancel(ctx)
	defer time.Sleep(time.Minute) // for the doors' last looks
	defer stop()
	go func() {
		for clock.Sleep(ctx, time.Second) {
			for i, from := range g.nodes {
				for _, to := range slices.Concat(g.nodes[:i], g.nodes[i+1:]) {
					to.HearOfLine(round.NodeName(fmt.Sprint(i)), from.Queue())
				}
			}
		}
	}()
	began, last := time.Now(), make([]time.Duration, len(banksAt))
	var doors sync.WaitGroup
	for door, banks := range banksAt {
		doors.Go(func() {
			var all sync.WaitGroup
			for i := range banks {
				all.Go(func() { g.upload(ctx, door, round.Bank(fmt.Sprint(began.Unix(), door, i)), alone) })
			}
			all.Wait()
			last[door] = time.Since(began)
		})
	}
	doors.Wait()
	return last
}

func TestBusyNodesKeepFewUploadsUnderWayAndLoseNoThroughput(t *testing.T) {
	const alone = 2 * time.Second
	for _, capacity := range []float64{2, 10, 30} {
		synctest.Test(t, func(t *testing.T) {
			g, each := newBusyGroup(capacity), int(60*capacity/groupDoors)
			took := slices.Max(g.play(t.Context(), alone, slices.Repeat([]int{each}, groupDoors)...))
			needed := max(int(capacity*alone.Seconds()), leastWindow*groupDoors)
			if g.mostUnderWay > windowTimes*mostWeight*needed || took > 85*time.Second {
				t.Errorf("a minute's uploads took %s, with %d at once where %d keep the nodes busy", took, g.mostUnderWay, needed)
			}
		})
	}
}

func TestFarNodesLetManySmallUploadsInFromTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newBusyGroup(1000)
		for _, a := range g.nodes {
			a.Supplies.RoundTrip = func() time.Duration { return 80 * time.Millisecond }
		}
		if took := slices.Max(g.play(t.Context(), 2*time.Second, 100, 100, 100, 100, 100)); took > 10*time.Second {
			t.Errorf("500 uploads of 2 s, which the nodes could take all at once, took %s", took)
		}
	})
}

func TestSlowBanksDoNotFillTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newBusyGroup(100)
		g.play(t.Context(), time.Second, 10, 10, 10, 10, 10)
		if took := slices.Max(g.play(t.Context(), 100*time.Second, 20, 20, 20, 20, 20)); took > 125*time.Second {
			t.Errorf("100 banks that each need 100 s took %s", took)
		}
	})
}

func TestALongerLineIsServedFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		last := newBusyGroup(5).play(t.Context(), 2*time.Second, 40, 60, 60, 60, 90)
		if slices.Max(last) > slices.Min(last)*4/3 {
			t.Errorf("banks that came at the same time were through after %v, by their doors", last)
		}
	})
}

func TestNodesThatAreCalmAtTimesKeepTheirWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newBusyGroup(2), time.Now()
		for i, a := range g.nodes { // The first is never busy, and the others rest together.
			a.Supplies.ProcessorIsBusy = func() bool { return i > 0 && time.Since(began)%(4*time.Second) < 3*time.Second }
		}
		if g.play(t.Context(), 4*time.Second, 60, 60, 60, 60, 60); g.mostUnderWay > 50 {
			t.Errorf("%d of 300 uploads were under way at once", g.mostUnderWay)
		}
	})
}

func TestOneNodesWordOfItsLineChangesNoWindow(t *testing.T) {
	heard, lie := lines{}, api.Queue{Waiting: math.MaxInt, IsBusy: true}
	heard.note("honest", api.Queue{Waiting: 20})
	heard.note("liar", lie)
	if weight := heard.weightOf(20); weight != 1 || heard.areBusy() {
		t.Errorf("one liar of three gave a door the weight %v, or had it taken for busy", weight)
	}
	heard.note("honest", lie)
	if size := new(window).allow(heard.areBusy(), groupDoors, heard.weightOf(1)); size < 1 {
		t.Errorf("two liars left a window of %d", size)
	}
}

func TestTheWindowFollowsUploadsThatHaveBecomeSlowerByThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newBusyGroup(5)
		g.play(t.Context(), 2*time.Second, 20, 20, 20, 20, 20)
		if took := slices.Max(g.play(t.Context(), 6*time.Second, 100, 100, 100, 100, 100)); took > 200*time.Second {
			t.Errorf("uploads for which the nodes need 100 s took %s, and the least window would need 300 s", took)
		}
	})
}

func TestUploadsThatAreSentTwiceHaveTwiceTheTimeAndTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		const once = 4 * time.Second
		began := time.Now()
		w.begin(&visitor{bank: "alder", round: 1, progress: func() (int, bool) { return 0, time.Since(began) < 2*once }})
		w.noteStored("alder", 1, true)
		if size := w.allow(true, groupDoors, 1); size != leastWindow {
			t.Errorf("before any upload has been timed, the window is %d", size)
		}
		time.Sleep(2 * once)
		if w.review(0); w.quickest != once {
			t.Errorf("the quickest time is %s", w.quickest)
		}
		w.sends, w.timed = 2, firstTimed
		w.counts = []entryCount{{began, 1}, {time.Now(), 1 + 4*groupDoors}}
		if size := w.allow(true, groupDoors, 1); size != windowTimes*4 {
			t.Errorf("each door's banks get four entries in the time of an upload, and its window is %d", size)
		}
	})
}

func TestTimingAnUploadCostsADoorWithNoLineNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, v, began := newNode(), visit("alder", large, ""), time.Now()
		v.Progress = func() (int, bool) { return 0, time.Since(began) < 3*time.Second }
		awaitTicket(t.Context(), a, v)
		keepShut(a)()
		time.Sleep(time.Minute)
		if _, places := a.door.count(); places != firstPlaces {
			t.Errorf("it has %d places", places)
		}
	})
}

func TestTheWindowWidensStepByStepOnceTheNodesAreCalm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		if size := w.allow(false, groupDoors, 1); size < maxWaiters {
			t.Errorf("nodes that were never busy have a window of %d", size)
		}
		w.allow(true, groupDoors, 1)
		time.Sleep(calmAfter + 2*widenEvery)
		if size := w.allow(false, groupDoors, 1); size != 4*leastWindow {
			t.Errorf("the window is %d", size)
		}
	})
}

func TestAShortProcessorStillGreetsBanksWhoseUploadsAreLarge(t *testing.T) {
	for _, c := range []struct {
		Round
		hasRoom bool
	}{{large, true}, {modelRound, false}} {
		synctest.Test(t, func(t *testing.T) {
			a := newNode()
			a.Supplies.ProcessorIsShort = func() bool { return true }
			defer keepShut(a)()
			for i := range 50 {
				go awaitTicket(t.Context(), a, visit(bankName(i), c.Round, ""))
			}
			synctest.Wait()
			if a.Room() > 0 != c.hasRoom {
				t.Errorf("with %v and uploads of %d bytes, it has room for %d", a.Queue(), c.UploadBytes, a.Room())
			}
		})
	}
}
