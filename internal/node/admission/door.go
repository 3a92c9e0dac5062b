package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// If every upload were let in, all would advance a little, and none would get a receipt. So the door
// stays shut while the node's work is overdue. But an upload's load takes a while to show. Until it has, the
// upload holds one of a few places. From then on it counts only by the work that it causes, so a bank
// that is slow, or has stopped, keeps nobody out. journal/door.md has the measurements.
const (
	firstPlaces, leastPlaces, mostPlaces = 2, 1, 128
	// showWithin is how long a place is kept, apart from the time that the node itself takes.
	showWithin = 500 * time.Millisecond
	// idleShowWithin replaces it once the first of a line have had their time, and the node still has nothing to do.
	idleShowWithin = 150 * time.Millisecond
	// An upload of small pieces has shown its load with the first. One of large pieces has not until its window has
	// widened. So few of those are under way, and their pieces fit in memory until their receipts.
	largePieceBytes, largePiecesToShow = 2 << 20, 12
	// doorPoll is how soon a door that has a line notices that time has passed.
	doorPoll = 50 * time.Millisecond
)

// Every upload reaches all of its group's nodes, whichever door let it in. So the other doors can keep the slowest
// node's work overdue for good, and the banks at its door would wait while later ones went in. A door therefore keeps
// pace: it lets in nearly its part of the uploads that begin, however busy its node is, and the other doors then let
// in fewer. journal/cost-of-memory.md has the options.
const (
	// pacePart is below 1, so that doors which only keep pace with each other soon stop.
	pacePart = 0.95
	// mostAhead is how many uploads a door remembers to have let in beyond its part.
	mostAhead = 8
)

// load is what a door needs to know of its node.
type load struct {
	// strain is above 1 if the node's work is overdue.
	strain float64
	// hasSlack says that its work has lately been well on time.
	hasSlack bool
	// startTime is how long the node takes over an upload's first calls and its first piece.
	startTime time.Duration
	// isIdle says that no upload has caused it any work of late.
	isIdle bool
	// isBusy says that the node has no room for more bytes, so that the window applies.
	isBusy bool
	// roundTrip is that to the farthest other node.
	roundTrip time.Duration
	link      *linkLimit
}

// door lets uploads begin, the lowest place first.
type door struct {
	measure func() load
	// uploadBytes is that of the last visitor's round.
	uploadBytes atomic.Int64

	mu                  sync.Mutex
	line                []*visitor
	starting            []start
	places              float64
	shrunkAt, lineSince time.Time
	openedAt            time.Time // for the last bank
	isPolled, hasLine   bool
	// interval is the usual time between two banks that had to wait, and passedAt is that of the last.
	interval time.Duration
	passedAt time.Time
	// doors is how many the group has, and behind is how many uploads this one has let in fewer than its part.
	doors  int
	behind float64
	window window
	lines  lines
	// updateBytes is the whole size of the last visitor's update.
	updateBytes int64
}

// visitor is a bank in the line.
type visitor struct {
	bank     round.Bank
	round    round.Number
	place    Place
	progress Progress
	// answered is closed when the bank leaves the line: and may go on, unless a later call of its own took over.
	answered chan struct{}
	isIn     bool
}

// start is a place that is taken.
type start struct {
	bank   round.Bank
	since  time.Time
	stored int // pieces
}

// join puts a bank in the line, and lets it in at once if there is room. It returns nil if the line is full.
func (d *door) join(bank round.Bank, r Round, place Place, progress Progress) *visitor {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doors, d.updateBytes = len(r.Doors), r.UpdateBytes
	d.uploadBytes.Store(int64(r.UploadBytes))
	v := &visitor{bank: bank, round: r.Number, place: place, answered: make(chan struct{})}
	if !r.IsSmall { // A small round's rush is through before a window could be measured.
		v.progress = progress
	}
	// However many calls a bank makes, it stands in the line once and holds one place.
	if d.placeOf(bank) >= 0 {
		v.pass()
		return v
	}
	if i := slices.IndexFunc(d.line, func(other *visitor) bool { return other.bank == bank }); i >= 0 {
		close(d.line[i].answered)
		d.line = slices.Delete(d.line, i, i+1)
	}
	if len(d.line) >= maxWaiters {
		return nil
	}
	if len(d.line) == 0 {
		d.passedAt, d.lineSince, d.behind = time.Now(), time.Now(), min(d.behind, 0)
	}
	at, _ := slices.BinarySearchFunc(d.line, place, func(other *visitor, place Place) int {
		return cmp.Or(cmp.Compare(other.place, place), -1)
	})
	d.line = slices.Insert(d.line, at, v)
	d.letIn()
	return v
}

// stepOut takes a visitor out of the line, and reports whether it had been let in already.
func (d *door) stepOut(v *visitor) (isIn bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(d.line, v); i >= 0 {
		d.line = slices.Delete(d.line, i, i+1)
	}
	return v.isIn
}

// standing returns a visitor's position, from 1, and how long it may expect to wait. Each is 0 if it is not known.
func (d *door) standing(v *visitor) (position int, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	position = slices.Index(d.line, v) + 1
	if d.interval == 0 {
		return position, 0
	}
	return position, time.Duration(position) * max(d.interval, time.Since(d.passedAt)/intervalsRemembered)
}

func (d *door) placeOf(bank round.Bank) int {
	return slices.IndexFunc(d.starting, func(s start) bool { return s.bank == bank })
}

// dismiss lets the banks go that wait for a round which has closed. They need no place to be told so.
func (d *door) dismiss(n round.Number) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.line = slices.DeleteFunc(d.line, func(v *visitor) bool {
		if v.round == n {
			v.pass()
		}
		return v.round == n
	})
}

func (v *visitor) pass() {
	v.isIn = true
	close(v.answered)
}

// giveUp takes back the place of a bank that will not upload here, which says nothing of the room that there is.
func (d *door) giveUp(bank round.Bank) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.window.drop(bank)
	if i := d.placeOf(bank); i >= 0 {
		d.starting = slices.Delete(d.starting, i, i+1)
		d.letIn()
	}
}

// noteBegun is told of each upload's first piece at this node.
func (d *door) noteBegun() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.doors > 1 {
		d.behind += pacePart / float64(d.doors)
	}
}

// noteLetIn is told of a bank that has begun without standing in the line.
func (d *door) noteLetIn() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.behind = max(d.behind-1, -mostAhead)
}

// noteStored takes back the place of a bank once its load has shown.
func (d *door) noteStored(bank round.Bank, uploadBytes int, sizes []int, isAlone bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	pieceBytes := sizes[0]
	expected := max(uploadBytes*round.ActiveReplicas/round.Replicas, 1) // The rest may come as a sum.
	d.window.noteStored(bank, float64(len(sizes)*pieceBytes)/float64(expected), isAlone)
	i := d.placeOf(bank)
	if i < 0 {
		return
	}
	d.starting[i].stored++
	if pieceBytes < largePieceBytes || d.starting[i].stored >= min(largePiecesToShow, uploadBytes/2/pieceBytes) {
		d.starting = slices.Delete(d.starting, i, i+1)
		d.grow(1, d.measure())
		d.letIn()
	}
}

// grow adds a place for each that has come back while banks wait and the node has time to spare.
func (d *door) grow(freed int, l load) {
	if len(d.line) > 0 && l.hasSlack {
		d.places = min(d.places+float64(freed), mostPlaces)
	}
}

const intervalsRemembered = 16

// letIn must be called with d.mu held.
func (d *door) letIn() {
	l, before, hadLine := d.measure(), len(d.starting), d.hasLine
	keep := showWithin + l.startTime
	if l.link != nil {
		keep = max(keep, slowShowWithin)
	} else if l.isIdle && len(d.line) > 0 && time.Since(d.lineSince) > keep {
		keep = idleShowWithin
	}
	d.starting = slices.DeleteFunc(d.starting, func(s start) bool {
		return time.Since(s.since) > keep || l.link != nil && l.link.shown[s.bank] > 0
	})
	d.grow(before-len(d.starting), l)
	if l.strain > 1 && time.Since(d.shrunkAt) > l.startTime {
		d.places, d.shrunkAt = max(d.places/2, leastPlaces), time.Now()
	}
	places := int(d.places)
	if l.link != nil && places > l.link.places {
		places, d.places = l.link.places, max(float64(l.link.places), leastPlaces)
	}
	d.window.review(showWithin + l.startTime)
	// Every upload reaches all the nodes, so one that has time to spare must hold back for the others.
	window := d.window.allow(l.isBusy || d.lines.areBusy(), d.doors, d.lines.weightOf(len(d.line)))
	window = max(window, leastForDistance(l.roundTrip, d.updateBytes))
	d.places, d.behind = min(d.places, float64(window)), min(d.behind, float64(window))
	// A full link limits all the doors alike.
	for len(d.line) > 0 && len(d.window.underWay) < window &&
		(l.strain <= 1 && len(d.starting) < places || l.link == nil && d.behind >= 1) {
		v := d.line[0]
		d.behind = max(d.behind-1, -mostAhead)
		d.line, d.starting = slices.Delete(d.line, 0, 1), append(d.starting, start{bank: v.bank, since: time.Now()})
		if hadLine {
			took := time.Since(d.passedAt)
			usual := cmp.Or(d.interval, took)
			d.interval, d.passedAt = usual+(took-usual)/intervalsRemembered, time.Now()
		}
		d.openedAt = time.Now()
		d.window.begin(v)
		v.pass()
	}
	if l.strain <= 1 && l.link != nil && l.link.places == 0 {
		d.letScoutIn(l.link)
	}
	d.pollLater()
}

func (d *door) pollLater() {
	if d.hasLine = len(d.line) > 0; !d.isPolled && len(d.line)+len(d.window.underWay) > 0 {
		d.isPolled = true
		time.AfterFunc(doorPoll, d.poll)
	}
}

// letScoutIn lets in one bank that took no part in the trial of a full link. It may not be behind that link at all.
func (d *door) letScoutIn(link *linkLimit) {
	i := slices.IndexFunc(d.line, func(v *visitor) bool { return v.place > link.triedAt })
	if i < 0 || d.openedAt.UnixMilli() > link.triedAt && time.Since(d.openedAt) < link.scoutAfter {
		return
	}
	d.line[i].pass()
	d.line, d.openedAt = slices.Delete(d.line, i, i+1), time.Now()
}

func (d *door) poll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.isPolled = false; d.hasLine {
		d.letIn()
		return
	}
	// Places come back only while banks wait. So without a line, a moment's strain must not take any away.
	d.window.review(showWithin + d.measure().startTime)
	d.pollLater()
}

// hasLastingLine is false for a rush that is soon through.
func (d *door) hasLastingLine() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.line) > 0 && time.Since(d.lineSince) > showWithin
}

// count returns how many banks wait, and how many places there are.
func (d *door) count() (waiting, places int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.line), int(d.places)
}
