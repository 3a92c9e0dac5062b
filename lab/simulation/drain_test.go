package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// rotThenDrain has a node cut off until it is replaced. When it is back, all others'
// copies of what it has of one kind rot, and it is drained at once.
func rotThenDrain(seed uint64, kind string) Scenario {
	s := NewScenario(seed)
	s.Nodes, s.UsedRounds, s.Handicap, s.MishapRate, s.Mischief, s.Reckless, s.DoubleLoss = 4, 0, nil, 0, 0, false, false
	s.Latency, s.StormRounds, s.StormLength = 2*time.Millisecond, 1, time.Minute
	s.Settings.Manual = false
	s.Settings.Quorum = len(s.Weights)
	s.Settings.Deadline = 30 * time.Second
	s.Settings.RetainRounds = 12
	s.Settings.ReplaceAfter = time.Second
	play := func(w *world, d dice) {
		m := w.machines[0]
		for len(m.filesOf(kind)) == 0 && w.sleep(w.ctx, time.Second) {
			m = pick(d, w.machines...)
		}
		cutFrom(func(string) bool { return true })(w, m, d, 10*time.Second)
		w.sleep(w.ctx, 13*time.Second)
		for _, name := range m.filesOf(kind) {
			for _, other := range w.machines {
				if other != m {
					w.rotFile(other, name, d)
				}
			}
		}
		w.drain(m, d, 0)
		w.machines[len(w.machines)-1].scrap() // a newcomer would find the rot by asking for the files
	}
	s.Faults = onlyFault("rot, then drain", play)
	return s
}

// drainAtAReceipt drains a node that a receipt has just come to rest on, while the others' disks are slow.
func drainAtAReceipt(seed uint64) Scenario {
	s := rotThenDrain(seed, aPiece)
	play := func(w *world, d dice) {
		var piece round.Hash
		var leaving int
		if !w.await(time.Minute, func() bool {
			open := w.oracle.history(w.oracle.state.Newest)
			if len(open.updates) == 0 || open.closed {
				return false
			}
			piece = open.updates[len(open.updates)-1].pieces[0].Hash
			leaving = slices.IndexFunc(w.machines, func(m *machine) bool { return m.drive.keeps(piece) })
			return leaving >= 0 // Otherwise a sum has replaced it, and the next receipt must serve.
		}) {
			return
		}
		for _, m := range w.machines {
			if !m.drive.keeps(piece) {
				slowDisk(w, m, d, 10*time.Second)
			}
		}
		w.drain(w.machines[leaving], d, 0)
		w.machines[len(w.machines)-1].scrap() // a newcomer's disk would be quick
	}
	s.Faults = onlyFault("drain at a receipt", play)
	return s
}

const drainSeeds = 8

func TestRotBeforeADrainLosesNothing(t *testing.T) {
	for _, kind := range []string{aPiece, aPartial, aResult, aManifest, aConsent} {
		removals := 0
		for seed := range uint64(drainSeeds) {
			o := play(t, rotThenDrain(seed, kind), nil)
			removals += o.Counts["node removed"]
			if o.Violation != "" || o.Counts["fault undone"] > 0 {
				t.Errorf("a %s, seed %d: the verdict is %q, with %d files given back",
					kind, seed, o.Violation, o.Counts["fault undone"])
			}
		}
		if removals == 0 {
			t.Errorf("a %s: no node was removed", kind)
		}
	}
}

func TestPlantedSkipOfARereadIsCaught(t *testing.T) {
	for _, kind := range []string{aPartial, aResult, aManifest, aConsent} {
		t.Run(kind, func(t *testing.T) {
			plant(t, "no reread of "+kind+"s")
			for seed := range uint64(drainSeeds) {
				if o := play(t, rotThenDrain(seed, kind), nil); strings.HasPrefix(o.Violation, "removed despite older damage") {
					t.Logf("seed %d: %s", seed, o.Violation)
					return
				}
			}
			t.Error("no seed caught it")
		})
	}
}

func TestDrainWaitsForTheReceiptsThatRestOnItsNode(t *testing.T) {
	removals := 0
	for seed := range uint64(drainSeeds) {
		o := play(t, drainAtAReceipt(seed), nil)
		removals += o.Counts["node removed"]
		if o.Violation != "" {
			t.Errorf("seed %d: %s", seed, o.Violation)
		}
	}
	if removals == 0 {
		t.Error("no node was removed")
	}
}

func TestPlantedOversightOfAReceiptIsCaught(t *testing.T) {
	plant(t, "drain overlooks the last receipt")
	for seed := range uint64(drainSeeds) {
		if o := play(t, drainAtAReceipt(seed), nil); strings.HasPrefix(o.Violation, "removed too early") {
			t.Logf("seed %d: %s", seed, o.Violation)
			return
		}
	}
	t.Error("no seed caught it")
}
