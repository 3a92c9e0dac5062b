package simulation

import (
	"strings"
	"sync"
	"testing"
	"time"
)

// oneWrongClock restarts one node with its clock two hours ahead, while a round
// that needs only one receipt waits for its other banks.
func oneWrongClock(seed uint64) Scenario { return oneClockAhead(seed, 2*time.Hour) }

// smallStep is too short for the node to take it for an outage, so it counts towards the deadline.
const smallStep = 10 * time.Second

func oneClockAhead(seed uint64, by time.Duration) Scenario {
	s := NewScenario(seed)
	s.Handicap, s.MishapRate, s.FaultGap = nil, 0, 2*time.Second
	s.Settings.Manual = false
	s.Settings.Quorum = 1
	s.Settings.Deadline = 20 * time.Second
	s.Settings.Cadence = 25 * time.Second
	var once sync.Once
	s.Faults = []Fault{{"one wrong clock", func(w *world, m *machine, _ dice, _ time.Duration) {
		once.Do(func() {
			m.skew += by
			w.restart(m, time.Second)
		})
	}}}
	return s
}

func TestOneWrongClockHurriesNoRound(t *testing.T) {
	for seed := range uint64(12) {
		for _, s := range []Scenario{oneWrongClock(seed), oneClockAhead(seed, smallStep)} {
			if o := play(t, s, nil); o.Violation != "" {
				t.Errorf("seed %d: %s", seed, o.Violation)
			}
		}
	}
}

// Ordinary seeds meet this bug only by luck.
func TestPlantedTrustInOneClockIsCaught(t *testing.T) {
	plant(t, "one clock decides")
	for seed := range uint64(12) {
		if strings.Contains(play(t, oneClockAhead(seed, smallStep), nil).Violation, "closed early") {
			return
		}
	}
	t.Error("no round closed early")
}

// longOutages stops the ledger, or every node, for longer than is left of a round that has its quorum.
func longOutages(seed uint64) Scenario {
	s := oneWrongClock(seed)
	s.FaultGap, s.StormLength = 20*time.Second, 3*time.Minute
	everyNode := func(strike func(*world, *machine, time.Duration)) func(*world, *machine, dice, time.Duration) {
		return func(w *world, _ *machine, d dice, _ time.Duration) {
			if time.Now().Before(w.healedAt) {
				return
			}
			length := 16*time.Second + d.upTo(20*time.Second)
			w.oracle.noteOutage(length)
			for _, m := range w.machines {
				strike(w, m, length)
			}
		}
	}
	s.Faults = []Fault{
		{"long outage of the ledger", everyNode(func(w *world, m *machine, length time.Duration) {
			w.stopLedger(m, w.dice(m.name), length)
		})},
		{"long outage of the nodes", everyNode((*world).restart)},
		{"long pause of the nodes", everyNode(func(w *world, m *machine, length time.Duration) {
			pause(w, m, w.dice(m.name), length)
		})},
	}
	return s
}

func TestALongOutageShortensNoRound(t *testing.T) {
	playAll(t, longOutages,
		"fault: long outage of the ledger", "fault: long outage of the nodes", "fault: long pause of the nodes")
}
