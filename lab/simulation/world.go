// Package simulation runs the real code of the nodes, and the banks' real retries,
// over a simulated etcd, disks and network that fail in every way their contracts
// allow. From FirstHolderSeed on, it runs the real key holders too. An oracle checks the promises at every
// change of the ledger, every
// deletion and every answer, and demands progress once the faults have healed.
//
// Time is that of testing/synctest, which moves only when every goroutine
// waits. Each leg of each simulated operation sleeps for its own number of
// nanoseconds. Delays and failures are a hash of the seed, the instant and the
// operation. Within an instant the seed picks the goroutine that runs next, and
// all else that Go leaves to chance, so a seed always replays. For that the tests
// build themselves on a patched runtime: see testdata/runtime.txtar.
//
// All code in this package runs under one lock, which it gives up only to wait
// or to call the code under test.
package simulation

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// patience is how long a healed cluster may take over its next round, and then
// again over its repairs.
const patience = 3 * time.Minute

// Outcome is what came of one run.
type Outcome struct {
	// Violation is the first broken promise, or empty.
	Violation string
	// Trace is a hash of every event, its time, and the scheduling that led to it.
	Trace uint64
	// Counts says how often each kind of event happened.
	Counts map[string]int
	// Why is the status's last word on a round that never published.
	Why string
}

type world struct {
	Scenario
	Outcome
	log   io.Writer
	began time.Time
	ctx   context.Context
	end   context.CancelFunc
	tasks sync.WaitGroup
	mu    sync.Mutex

	store  *ledgertest.Memory
	oracle *oracle
	// federation has everybody's certificates.
	federation *roundtest.Federation
	// committed is told of each transaction before anything else happens.
	committed func()
	machines  []*machine
	panel     *panel              // nil without key holders
	cuts      map[link]time.Time  // until when each link loses everything
	hung      map[string]*machine // the last node that each client gave up waiting for
	// addressBooks has what each bank knows of the nodes, by its name.
	addressBooks map[string]*addressBook
	// stormy is true while new faults may begin, and healedAt is when the last
	// of them is over.
	stormy   bool
	healedAt time.Time
	// harmed is set by the first fault.
	harmed bool
	// lastRound, once set, is the last round that banks take part in.
	lastRound round.Number
}

// Run plays a scenario, and writes its events to log unless that is nil. It
// must be called first thing in a synctest bubble, on the patched runtime.
func Run(s Scenario, log io.Writer) Outcome {
	patched.seed(s.Seed)
	w := newWorld(s, log)
	w.spawn(func() {
		defer w.end()
		w.direct()
	})
	w.tasks.Wait()
	// Time stops when the bubble's first goroutine ends, so outwait the
	// goroutines that dead nodes have left sleeping.
	time.Sleep(time.Hour)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Outcome
}

func newWorld(s Scenario, log io.Writer) *world {
	w := &world{
		Scenario: s, Outcome: Outcome{Counts: map[string]int{}}, log: log, began: time.Now(),
		store: ledgertest.NewMemory(), cuts: map[link]time.Time{}, hung: map[string]*machine{},
		addressBooks: map[string]*addressBook{}, committed: func() {},
		federation: roundtest.New(),
	}
	w.ctx, w.end = context.WithCancel(context.Background())
	return w
}

// direct plays the three acts: faults, progress, and repair.
func (w *world) direct() {
	if w.Holders != nil {
		w.seatHolders()
	}
	w.oracle = newOracle(w)
	w.committed = w.oracle.follow
	for range w.Nodes {
		w.addMachine()
	}
	if w.Holders != nil {
		w.startHolders()
	}
	w.spawn(w.sendBanks)
	w.spawn(w.operate)
	w.spawn(func() { w.read("reader-1") })
	w.spawn(func() { w.read("reader-2") })

	w.stormy = true
	w.spawn(w.storm)
	w.await(w.StormLength, func() bool { return w.oracle.state.Newest > w.UsedRounds+w.StormRounds })
	w.stormy = false
	w.heal()

	w.lastRound = w.oracle.state.Newest + 1
	w.spawn(w.rescue)
	if w.Handicap != nil {
		w.spawn(func() { w.handicap(*w.Handicap) })
	}
	if w.Holders != nil && w.Holders.WeakLeaves {
		w.spawn(w.keepWeakHolderAway)
	}
	if !w.await(patience, func() bool { return w.oracle.state.Latest >= w.lastRound }) {
		w.violate("no progress: round %d has not published %s after the faults healed (%s)", w.lastRound, patience, w.Why)
	}
	w.heal()
	until := time.Now().Add(patience)
	// A verdict on a neighbour, or a call, may be under way from before the healing.
	w.sleep(w.ctx, time.Until(w.healedAt.Add(2*callTimeout)))
	for ; w.ctx.Err() == nil; w.sleep(w.ctx, time.Second) {
		flaw := w.oracle.unrepaired()
		if flaw == "" {
			break
		} else if time.Now().After(until) {
			w.violate("no repair: %s", flaw)
		}
	}
	w.readEverything()
	w.checkAdmission()
	w.Counts["simulated seconds"] = int(time.Since(w.began).Seconds())
}

// heal waits until every fault that has been struck is over.
func (w *world) heal() {
	for time.Now().Before(w.healedAt) && w.sleep(w.ctx, time.Until(w.healedAt)) {
	}
	w.note("healed", "", "")
}

// spawn runs f in a goroutine of its own, under the lock.
func (w *world) spawn(f func()) {
	w.tasks.Go(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		f()
	})
}

// after runs f later, unless the world ends first.
func (w *world) after(d time.Duration, f func()) {
	w.spawn(func() {
		if w.sleep(w.ctx, d) {
			f()
		}
	})
}

// unlocked runs the code under test, or anything else that may wait.
func (w *world) unlocked(f func()) {
	w.mu.Unlock()
	defer w.mu.Lock()
	f()
}

// wait reports whether c was closed or d passed before ctx ended.
func (w *world) wait(ctx context.Context, c <-chan struct{}, d time.Duration) bool {
	w.unlocked(func() {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-c:
		case <-timer.C:
		case <-ctx.Done():
		}
	})
	return ctx.Err() == nil
}

func (w *world) sleep(ctx context.Context, d time.Duration) bool { return w.wait(ctx, nil, d) }

// await reports whether the ledger came to satisfy done within d.
func (w *world) await(d time.Duration, done func() bool) bool {
	for until := time.Now().Add(d); !done(); {
		if !time.Now().Before(until) || !w.wait(w.ctx, w.oracle.changed, time.Until(until)) {
			return false
		}
	}
	return true
}

// note records an event.
func (w *world) note(kind, who, what string) {
	if w.ctx.Err() != nil {
		return
	}
	w.Counts[kind]++
	w.Trace = newDice(w.Trace^patched.state(), w.dice(kind, who, what).Uint64()).Uint64()
	w.print(who, kind+" "+what)
}

func (w *world) print(who, text string) {
	if w.log != nil {
		fmt.Fprintf(w.log, "%14.9f %-9s %s\n", time.Since(w.began).Seconds(), who, text)
	}
}

// violate records a broken promise and ends the run.
func (w *world) violate(format string, args ...any) {
	if w.ctx.Err() == nil {
		w.Violation = fmt.Sprintf(format, args...)
		w.note("violation", "oracle", w.Violation)
		w.end()
	}
}
