package simulation

import (
	"strings"
	"testing"
)

func TestSeedsWithRuns(t *testing.T) {
	playAll(t, func(seed uint64) Scenario { return NewScenario(FirstRunSeed + seed) },
		"run of pieces: ok", "run of pieces: unavailable")
}

func TestPlantedBugsInRunsAreCaught(t *testing.T) {
	for bug, verdict := range map[string]string{
		"a run's last piece is not stored":    "receipt without two durable copies",
		"only a run's first piece is checked": "was acked",
	} {
		t.Run(bug, func(t *testing.T) {
			plant(t, bug)
			for seed := range uint64(40) {
				s := NewScenario(FirstRunSeed + seed)
				s.Faults, s.Handicap, s.MishapRate, s.Mischief = nil, nil, 0, 1
				if strings.Contains(play(t, s, nil).Violation, verdict) {
					return
				}
			}
			t.Errorf("no seed ended in %q", verdict)
		})
	}
}
