package simulation

import (
	"sync"
	"testing"
	"time"
)

// oneWrongClock restarts one node with its clock two hours ahead, while a round
// that needs only one receipt waits for its other banks.
func oneWrongClock(seed uint64) Scenario {
	s := NewScenario(seed)
	s.Handicap, s.MishapRate, s.FaultGap = nil, 0, 2*time.Second
	s.Settings.Manual = false
	s.Settings.Quorum = 1
	s.Settings.Deadline = 20 * time.Second
	s.Settings.Cadence = 25 * time.Second
	var once sync.Once
	s.Faults = []Fault{{"one wrong clock", func(w *world, m *machine, _ dice, _ time.Duration) {
		once.Do(func() {
			m.skew += 2 * time.Hour
			w.restart(m, time.Second)
		})
	}}}
	return s
}

func TestOneWrongClockHurriesNoRound(t *testing.T) {
	for seed := range uint64(12) {
		if o := play(t, oneWrongClock(seed), nil); o.Violation != "" {
			t.Errorf("seed %d: %s", seed, o.Violation)
		}
	}
}
