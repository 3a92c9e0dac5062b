package admission

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node that is short of processor time has queues that no gauge sees: in the kernel, in the scheduler and at the
// other nodes. They all show in the time from the door to the entry. So the window bounds the uploads that are between
// those two, to as many as get their entries in windowTimes the quickest such time. More would only slow one another
// down. All of a group's doors count the same entries, so they let banks in at the same pace, without a message.
// journal/window.md has the measurements.
const (
	windowTimes, leastWindow = 1.5, 2
	// An upload that is on course for more than slowTimes the quickest time has a slow link, or has stopped.
	// Until one has been timed, that is taken to be untimed.
	slowTimes, untimed = 4, 4 * time.Second
	// The quickest time is the least median of timesInMedian uploads in a row, so that no one bank sets it.
	// The window stays at its least for the first firstTimed, or for firstFor, so that those meet little load.
	timesInMedian, firstTimed, firstFor = 5, 8, 10 * time.Second
	// Entries are counted over timesCounted times that, and at least over leastCounted.
	timesCounted, leastCounted = 3, 5 * time.Second
	// Quicker uploads than leastQuickest leave no queue that matters, and a door's polls could not time them.
	leastQuickest = 5 * doorPoll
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
	counts   []entryCount // the latest last
	// wasFull says that it has just kept a bank waiting.
	wasFull             bool
	beganAt, reviewedAt time.Time
}

type passage struct {
	bank     round.Bank
	since    time.Time
	progress Progress
	// stored is the part of the update that this node has, of what it is to get.
	stored float64
}

type entryCount struct {
	at      time.Time
	entries int
}

func (w *window) begin(v *visitor) {
	if v.round != w.round {
		*w = window{round: v.round, beganAt: time.Now()}
	}
	if w.drop(v.bank); v.progress != nil {
		w.underWay = append(w.underWay, passage{bank: v.bank, since: time.Now(), progress: v.progress})
	}
}

func (w *window) drop(bank round.Bank) {
	w.underWay = slices.DeleteFunc(w.underWay, func(p passage) bool { return p.bank == bank })
}

func (w *window) noteStored(bank round.Bank, part float64) {
	if i := slices.IndexFunc(w.underWay, func(p passage) bool { return p.bank == bank }); i >= 0 {
		w.underWay[i].stored = min(w.underWay[i].stored+part, 1)
	}
}

// review ends the uploads that have their entries. It forgets the slow ones, but gives each some time to start.
func (w *window) review(toStart time.Duration) {
	if time.Since(w.reviewedAt) < doorPoll/2 {
		return
	}
	w.reviewedAt = time.Now()
	w.underWay = slices.DeleteFunc(w.underWay, func(p passage) bool {
		entries, isUnderWay := p.progress()
		w.count(entries)
		took := time.Since(p.since)
		if !isUnderWay {
			w.time(took)
			return true
		}
		return took > toStart+time.Duration(p.stored*slowTimes*float64(cmp.Or(w.quickest, untimed)))
	})
}

func (w *window) time(took time.Duration) {
	w.times = append(w.times[max(len(w.times)+1-timesInMedian, 0):], max(took, leastQuickest))
	if w.timed++; w.timed <= timesInMedian/2+1 || w.usual() < w.quickest {
		w.quickest = w.usual()
	}
}

// noteLeisure is for a node that has time to spare. If the window has brought that about, then uploads take longer
// than they did for another reason than load, such as slower links.
func (w *window) noteLeisure() {
	if w.wasFull && len(w.times) > 0 {
		w.quickest = w.usual()
	}
	w.wasFull = false
}

func (w *window) usual() time.Duration {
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

// size is for one of some doors, whose line gives it some weight.
func (w *window) size(doors int, weight float64) int {
	entries := 0.0
	if n := len(w.counts); n > 0 && (w.timed >= firstTimed || time.Since(w.beganAt) > firstFor) {
		counted := max(time.Since(w.counts[0].at), w.quickest, leastQuickest)
		entries = float64(w.counts[n-1].entries-w.counts[0].entries) * windowTimes * float64(w.quickest) / float64(counted)
	}
	return int(math.Round(max(entries/float64(max(doors, 1)), leastWindow) * weight))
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

// lines has how many banks wait at some other nodes.
type lines map[round.NodeName]heardLine

type heardLine struct {
	waiting int
	at      time.Time
}

func (l lines) note(at round.NodeName, waiting int) { l[at] = heardLine{max(waiting, 0), time.Now()} }

// weightOf compares a line with the middle one of all.
func (l lines) weightOf(own int) float64 {
	maps.DeleteFunc(l, func(_ round.NodeName, line heardLine) bool { return time.Since(line.at) > lineMemory })
	all := []int{own}
	for _, line := range l {
		all = append(all, min(line.waiting, maxWaiters))
	}
	slices.Sort(all)
	ratio := float64(2*(own+evenLine)) / float64(all[len(all)/2]+all[(len(all)-1)/2]+2*evenLine)
	return min(max(ratio*ratio, 1.0/mostWeight), mostWeight)
}
