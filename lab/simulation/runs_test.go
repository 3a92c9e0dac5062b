package simulation

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/lab/simulation/liars"
)

// With the race detector these twelve seeds take half an hour on one core. As three tests, they get three.
func TestSeedsWithRuns(t *testing.T)  { playFourWithRuns(t, 0) }
func TestSeedsWithRuns2(t *testing.T) { playFourWithRuns(t, 4) }
func TestSeedsWithRuns3(t *testing.T) { playFourWithRuns(t, 8) }

func playFourWithRuns(t *testing.T, from uint64) {
	playUntil(t, 4, 12, func(seed uint64) Scenario {
		if seed >= 4 { // No other of the three plays these.
			seed += 8 + from
		}
		return NewScenario(FirstRunSeed + from + seed)
	}, "run of pieces: ok", "run of pieces: unavailable")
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

func TestLiarsWithRuns(t *testing.T) {
	if testing.Short() {
		t.Skip("long: updates of several megabytes")
	}
	runs := 0
	runLiars(t, liarsBinary(t), "",
		seedsOfLiars(liars.FirstRunSeed+*first, max(*liarSeeds/10, 4), ""), func(o liars.Outcome) bool {
			if o.Violation != "" {
				t.Errorf("seed %d: %s\nto see why: go test ./lab/simulation -v -run TestLiarsReplay -first %d -replay %016x",
					o.Seed, o.Violation, o.Seed, o.Trace)
			}
			runs += o.Counts["run of pieces: 200"]
			t.Logf("seed %d: %d runs taken, and %d refused as bad",
				o.Seed, o.Counts["run of pieces: 200"], o.Counts["run of pieces: 422"])
			return true
		})
	if runs == 0 {
		t.Error("no node took a run")
	}
}
