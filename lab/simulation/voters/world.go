// Package voters simulates how the ledger's voters restart. It runs the real
// recovery machine, the real placement of votes and etcd's real Raft library on a
// simulated clock, network and disk, so that one seed always gives the same run.
//
// It does not run etcd's server or its files. A database is a list of writes, and
// its checksums are a flag that says whether it has rotted. Package etcdfiles
// tests the real checksums, and package voter tests the whole with real processes.
package voters

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sort"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

const (
	faultsFor     = 40 * time.Second
	recoverWithin = 60 * time.Second
)

// Outcome is what one seed did.
type Outcome struct {
	Violation string         // the first broken promise, or empty
	Writes    int            // how many were acknowledged
	Counts    map[string]int // how often each fault and action happened
	Trace     uint64         // a hash of all that happened, in order
}

type event struct {
	at time.Duration
	do func()
}

type world struct {
	*rand.Rand
	Outcome
	logf   func(format string, args ...any)
	now    time.Duration
	events []event               // sorted by time
	nodes  []*node               // those that are not revoked
	cut    map[[2]*node]bool     // from, to
	held   map[[2]*node][]func() // links that deliver nothing for now, and what is waiting on them
	calm   bool                  // all faults have been healed
	nextID uint64
	// longestGap bounds the time between faults. Some seeds are stormy, and others make progress.
	longestGap time.Duration

	// history holds every write that any node has applied. A client may have been
	// told of each, so all nodes must apply the same ones in the same order, for ever.
	history []uint64
	// forgetful has lost or rotted its disk, and has not caught up yet. A second such
	// loss could take every copy of a write, which nothing can survive.
	forgetful *node
	// firstRound is the highest that an operator has given to a restore or an override.
	firstRound uint64

	// See twins.go.
	twin, noRaft *node
	callsTwin    map[*node]bool
	takings      map[uint64]*process

	machines   []*node // all nodes
	thief      *node   // the one that is revoked, if any
	stolenTerm uint64  // that of its override
}

// Run plays one seed. logf may be nil.
func Run(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5, 6))
		w.after(2*time.Second, w.strike)
		w.runUntil(faultsFor, func() bool { return false })
		w.healAll()
		w.mustRecover(faultsFor)
	})
}

func play(seed uint64, logf func(format string, args ...any), script func(*world)) (outcome Outcome) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), logf: logf, cut: map[[2]*node]bool{}, nextID: 100}
	w.Counts, w.longestGap = map[string]int{}, pick(w, 4*time.Second, 8*time.Second, 12*time.Second)
	defer func() {
		if p := recover(); p != nil { // Raft panics when a member has forgotten what it acknowledged.
			w.violate("panic: %v\n%s", p, debug.Stack())
		}
		outcome = w.Outcome
	}()
	script(w)
	return outcome
}

func (w *world) mustRecover(since time.Duration) {
	before := w.nextID
	if !w.runUntil(since+recoverWithin, func() bool { return w.recovered(before) }) {
		w.violate("the ledger did not recover once all faults were healed: %v", w.nodes)
	}
}

func (w *world) found(size int) {
	for i := range size {
		w.nodes = append(w.nodes, &node{w: w, Peer: recovery.Peer{Name: string(rune('a' + i))}})
	}
	w.machines = w.nodes
	w.foundAfter(0, nil)
	for _, n := range w.nodes {
		n.oldDisks = []disk{{}, n.disk}
		n.start()
	}
}

// recovered reports whether all votes are placed, and every voter has a sound
// database with a write that is newer than the given one.
func (w *world) recovered(after uint64) bool {
	voting := 0
	for _, n := range w.nodes {
		if p := n.process; p.votes() && !n.disk.db.rotten && p.server.db.lastWrite() > after {
			voting++
		}
	}
	return voting == electorate.WantedVoters(len(w.nodes))
}

func (w *world) runUntil(end time.Duration, done func() bool) bool {
	for w.Violation == "" && w.events[0].at <= end {
		e := w.events[0]
		w.events, w.now = w.events[1:], e.at
		e.do()
		if done() {
			return true
		}
	}
	return false
}

func (w *world) after(d time.Duration, do func()) {
	i := sort.Search(len(w.events), func(i int) bool { return w.events[i].at > w.now+d })
	w.events = slices.Insert(w.events, i, event{w.now + d, do})
}

// send delivers a message, unless its link is cut. A few are very late.
func (w *world) send(from, to *node, deliver func()) {
	delay := w.upTo(10 * time.Millisecond)
	if !w.calm && w.oneIn(50) {
		delay = w.upTo(pick(w, 300*time.Millisecond, 3*time.Second))
	}
	link := [2]*node{from, to}
	if waiting, held := w.held[link]; held {
		w.held[link] = append(waiting, deliver)
	} else if !w.cut[link] {
		w.after(delay, deliver)
	}
}

func (w *world) reaches(from, to *node) bool {
	return to.process != nil && !w.cut[[2]*node{from, to}] && !w.cut[[2]*node{to, from}]
}

func (w *world) node(name string) *node { return w.machines[name[0]-'a'] }

func (w *world) newID() uint64 {
	w.nextID++
	return w.nextID
}

func (w *world) note(what string, who any) {
	w.Counts[what]++
	h := fnv.New64a()
	fmt.Fprint(h, w.Trace, w.now, what)
	w.Trace = h.Sum64()
	if w.logf != nil {
		w.logf("%8.3f %s: %v", w.now.Seconds(), what, who)
	}
}

func (w *world) violate(format string, args ...any) {
	if w.Violation == "" {
		w.Violation = fmt.Sprintf("at %v: ", w.now.Round(time.Millisecond)) + fmt.Sprintf(format, args...)
	}
}

func (w *world) oneIn(n int) bool                   { return w.IntN(n) == 0 }
func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d))) }
func pick[T any](w *world, options ...T) T          { return options[w.IntN(len(options))] }
