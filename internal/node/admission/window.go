package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node that is short of processor time has queues that no gauge sees: in the kernel, in the scheduler and at the
// other nodes. They all show in the time from the door to the entry. So the window bounds the uploads that are between
// those two, to as many as get their entries in windowTimes the quickest such time. More would only slow one another
// down. All of a group's doors count the same entries, so they let banks in at the same pace, without a message.
// journal/window.md has the measurements.
const (
	windowTimes, leastWindow = 1.5, 2
	// A busy node has calm moments. So the window does not end with the load. From calmAfter on it doubles with each
	// widenEvery.
	calmAfter, widenEvery = time.Second, 3 * time.Second / 2
	// An upload that is on course for more than slowTimes the usual time has a slow link, or has stopped.
	// Until one has been timed, that is taken to be untimed.
	slowTimes, untimed = 4, 4 * time.Second
	// The quickest time is the least median of timesInMedian uploads in a row, so that no one bank sets it.
	// The window stays at its least for the first firstTimed, or for firstFor, so that those meet little load.
	timesInMedian, firstTimed, firstFor = 5, 8, 10 * time.Second
	// Times that differ by no more than the factor sameTime count as equal.
	sameTime = 1.2
	// Entries are counted over timesCounted times that, and at least over leastCounted.
	timesCounted, leastCounted = 3, 5 * time.Second
	// Quicker uploads than leastQuickest leave no queue that matters, and a door's polls could not time them.
	leastQuickest = 5 * doorPoll
	// Between far sites a smaller upload spends most of its time in round trips, and how many it needs varies
	// without any load. So a door may always have under way what a node takes at farBytesPerS in farRoundTrips.
	farBytesPerS, farRoundTrips = 100e6, 60
)

// Progress says how many entries a bank's group has, and whether the bank still has to get its own.
type Progress func() (entries int, isUnderWay bool)

// window is what one door knows of one round's uploads.
type window struct {
	round    round.Number
	underWay []passage
	times    []time.Duration // of the last uploads
	timed    int
	quickest time.Duration
	sends    float64      // of the last uploads
	counts   []entryCount // the latest last
	// long is the usual time, if that has been more than the window aims at ever since longSince.
	long                        time.Duration
	longSince                   time.Time
	beganAt, reviewedAt, busyAt time.Time
}

type passage struct {
	bank     round.Bank
	since    time.Time
	progress Progress
	// stored is the part of the update that this node has, of what it is to get. Of that, alone came from
	// a bank that sends both copies.
	stored, alone float64
}

// sends is how many times the bank has sent each byte. Its link needs that much longer, so times are kept for one.
func (p passage) sends() float64 { return 1 + p.alone/max(p.stored, math.SmallestNonzeroFloat64) }

type entryCount struct {
	at      time.Time
	entries int
}

func (w *window) begin(v *visitor) {
	if v.round != w.round {
		*w = window{round: v.round, beganAt: time.Now(), busyAt: w.busyAt}
	}
	if w.drop(v.bank); v.progress != nil {
		w.underWay = append(w.underWay, passage{bank: v.bank, since: time.Now(), progress: v.progress})
	}
}

func (w *window) drop(bank round.Bank) {
	w.underWay = slices.DeleteFunc(w.underWay, func(p passage) bool { return p.bank == bank })
}

func (w *window) noteStored(bank round.Bank, part float64, isAlone bool) {
	if i := slices.IndexFunc(w.underWay, func(p passage) bool { return p.bank == bank }); i >= 0 {
		p := &w.underWay[i]
		part = min(part, 1-p.stored)
		if p.stored += part; isAlone {
			p.alone += part
		}
	}
}

// review ends the uploads that have their entries. It forgets the slow ones, but gives each some time to start.
func (w *window) review(toStart time.Duration) {
	if time.Since(w.reviewedAt) < doorPoll/2 {
		return
	}
	w.reviewedAt = time.Now()
	slow := slowTimes * w.usual()
	if len(w.times) > 0 {
		toStart += w.usual() / 2 // Its first pieces may go to other nodes.
	}
	w.underWay = slices.DeleteFunc(w.underWay, func(p passage) bool {
		entries, isUnderWay := p.progress()
		w.count(entries)
		took := time.Duration(float64(time.Since(p.since)) / p.sends())
		if !isUnderWay {
			w.time(took)
			w.sends = (max(w.sends, 1) + p.sends()) / 2
			return true
		}
		return took > toStart+time.Duration(p.stored*float64(slow))
	})
}

func (w *window) time(took time.Duration) {
	w.times = append(w.times[max(len(w.times)+1-timesInMedian, 0):], max(took, leastQuickest))
	if w.timed++; w.timed <= timesInMedian/2+1 || w.usual() < w.quickest {
		w.quickest = w.usual()
	}
	w.followSlowerUploads()
}

// followSlowerUploads is for uploads that take longer than at first for another reason than load, such as slower
// links. The window shrinks while they do, which would have shortened any queue by now.
func (w *window) followSlowerUploads() {
	usual := w.usual()
	switch {
	case float64(usual) <= sameTime*windowTimes*float64(w.quickest):
		w.long = 0
	case float64(max(usual, w.long)) > sameTime*float64(min(usual, w.long)):
		w.long, w.longSince = usual, time.Now()
	case time.Since(w.longSince).Seconds() > 2*w.sends*usual.Seconds():
		w.quickest, w.long = time.Duration(float64(usual)/sameTime), 0
	}
}

func (w *window) usual() time.Duration {
	if len(w.times) == 0 {
		return untimed
	}
	return slices.Sorted(slices.Values(w.times))[(len(w.times)-1)/2]
}

func (w *window) count(entries int) {
	if n := len(w.counts); entries > 0 && (n == 0 || entries > w.counts[n-1].entries) {
		w.counts = append(w.counts, entryCount{time.Now(), entries})
	}
	span := max(timesCounted*w.quickest, leastCounted)
	for len(w.counts) > 1 && time.Since(w.counts[1].at) >= span {
		w.counts = w.counts[1:]
	}
}

// allow returns how many uploads one of some doors may have under way, if its line gives it some weight.
func (w *window) allow(isBusy bool, doors int, weight float64) int {
	sends, uploads := max(w.sends, 1), 1
	for _, p := range w.underWay {
		if p.stored > 0 {
			sends, uploads = sends+p.sends(), uploads+1
		}
	}
	size := max(w.entriesInTime()*sends/float64(uploads*max(doors, 1)), leastWindow)
	if isBusy {
		w.busyAt = time.Now()
	}
	calm := max(time.Since(w.busyAt)-calmAfter, 0)
	return int(min(math.Round(size*weight*math.Exp2(float64(calm)/float64(widenEvery))), math.MaxInt32))
}

// leastForDistance is how many updates of some size keep a node at work while they wait for round trips.
func leastForDistance(roundTrip time.Duration, updateBytes int64) int {
	return int(farBytesPerS * farRoundTrips * roundTrip.Seconds() / float64(max(updateBytes, 1)))
}

// entriesInTime is how many the group gets in windowTimes the quickest time, or 0 if it is too early to tell.
func (w *window) entriesInTime() float64 {
	entries := 0.0
	if n := len(w.counts); n > 0 && (w.timed >= firstTimed || time.Since(w.beganAt) > firstFor) {
		counted := max(time.Since(w.counts[0].at), w.quickest, leastQuickest)
		entries = float64(w.counts[n-1].entries-w.counts[0].entries) * windowTimes * float64(w.quickest) / float64(counted)
	}
	return entries
}

// Doors that keep the same pace would still have lines of unequal lengths, by chance. So one whose line is longer than
// the others' takes a larger window, and the banks of all wait about as long. A node that lies about its line can
// change a window by no more than mostWeight.
const (
	mostWeight = 2
	// Lines that differ by much less than evenLine count as equal.
	evenLine = 6
	// lineMemory outlasts the time between two probes of a neighbour.
	lineMemory = 5 * time.Second
)

// lines has the queues of some other nodes.
type lines map[round.NodeName]heardLine

type heardLine struct {
	api.Queue
	at time.Time
}

func (l lines) note(at round.NodeName, queue api.Queue) { l[at] = heardLine{queue, time.Now()} }

// areBusy takes the word of two nodes, since one may lie.
func (l lines) areBusy() bool {
	busy := 0
	for _, line := range l {
		if line.IsBusy && time.Since(line.at) <= lineMemory {
			busy++
		}
	}
	return busy >= round.VouchersNeeded
}

// weightOf compares a line with the middle one of all.
func (l lines) weightOf(own int) float64 {
	maps.DeleteFunc(l, func(_ round.NodeName, line heardLine) bool { return time.Since(line.at) > lineMemory })
	all := []int{own}
	for _, line := range l {
		all = append(all, min(max(line.Waiting, 0), maxWaiters))
	}
	slices.Sort(all)
	ratio := float64(2*(own+evenLine)) / float64(all[len(all)/2]+all[(len(all)-1)/2]+2*evenLine)
	return min(max(ratio*ratio, 1.0/mostWeight), mostWeight)
}
