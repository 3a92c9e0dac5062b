package simulation

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// withHolderFaults is a scenario with key holders in which only these faults strike, and often.
func withHolderFaults(seed uint64, names ...string) Scenario {
	s := calm(FirstHolderSeed + seed)
	s.Faults = slices.DeleteFunc(slices.Concat(HolderFaults, holderDiskFaults), func(f Fault) bool {
		return !slices.Contains(names, f.Name)
	})
	s.FaultGap, s.StormRounds, s.Mischief = 300*time.Millisecond, 2, 0.5
	// With a low quorum there are other sets of banks that a holder must refuse only because it has pledged.
	s.Weights, s.Settings.Quorum = []uint64{1, 2, 3, 4}, 2
	s.Holders.Fragile, s.Holders.WeakLeaves, s.Holders.Splits = false, false, false
	return s
}

func TestSeedsWithHolders(t *testing.T) {
	playAll(t, func(seed uint64) Scenario { return NewScenario(FirstHolderSeed + seed) },
		"average checked", "answer: rejected_update", "receipt with a holder away", "liar is refused: terms")
}

func TestSeedsWithHoldersAndNoScreen(t *testing.T) {
	playAll(t, func(seed uint64) Scenario {
		s := NewScenario(FirstHolderSeed + seed)
		s.Holders.NoScreen, s.Holders.Pries = true, true
		return s
	},
		"average checked", "receipt with a holder away", "prier is refused: bad_request")
}

func withPrying(seed uint64) Scenario {
	s := withHolderFaults(seed, "holder killed", "holder loses power", "all holders lose power", "holder's disk fails")
	// The faults leave time for several rounds, so that there are old ones to replay.
	s.UsedRounds, s.StormRounds, s.FaultGap, s.Holders.Pries = 0, 3, 4*time.Second, true
	return s
}

func TestNoFaultOrReplayResetsTheCountOfVerdicts(t *testing.T) {
	playAll(t, withPrying, "prier is refused: forbidden", "prier is refused: expired", "average checked")
}

func TestPlantedReplayAtHoldersIsCaught(t *testing.T) {
	plant(t, "an ended round starts again")
	for seed := range uint64(30) {
		if strings.Contains(play(t, withPrying(seed), nil).Violation, "too many verdicts") {
			return
		}
	}
	t.Error("no seed showed too many verdicts")
}

func TestSeedsWithHoldersReplay(t *testing.T) {
	t.Parallel()
	for i, among := range tracesOf(t, os.Args[0], FirstHolderSeed, 4) {
		if alone := tracesOf(t, os.Args[0], FirstHolderSeed+uint64(i), 1); !slices.Equal(alone, []string{among}) {
			t.Errorf("%q among others, but %q alone", among, alone)
		}
	}
}

func TestHoldersKeepTheirPledgesAndSharesThroughLossesOfPower(t *testing.T) {
	withPowerLoss := func(seed uint64) Scenario {
		return withHolderFaults(seed, "holder loses power", "all holders lose power")
	}
	t.Run("in quick succession", func(t *testing.T) {
		playAll(t, withPowerLoss, "holder struck while writing", "average checked")
	})
	// A holder's pledge is tried only by a second set that meets the terms, so the round needs more banks than its
	// quorum. With a short deadline and holders that are mostly down, hardly any round gets them.
	t.Run("with banks to spare", func(t *testing.T) {
		playAll(t, func(seed uint64) Scenario {
			s := withPowerLoss(seed)
			s.Settings.Deadline, s.FaultGap, s.StormLength = 20*time.Second, 2*time.Second, 2*time.Minute
			return s
		},
			"holder struck while writing", "liar is refused: forbidden", "pledge remembered after a restart",
			"average checked")
	})
}

// TestPlantedHolderBugsAreCaught is TestPlantedBugsAreCaught for the seeds that have key holders.
func TestPlantedHolderBugsAreCaught(t *testing.T) {
	const maxSeeds = 300
	anySeed := func(Scenario) bool { return true }
	unreliable := func(s Scenario) bool { return s.MishapRate >= 0.03 }
	for _, c := range []struct {
		bugs, verdict string
		mayShow       func(Scenario) bool
	}{
		{"pledges again", "pledged twice", anySeed},
		{"a minority of pledges is enough", "two sets unmasked", func(s Scenario) bool { return s.Holders.Splits }},
		{"holders miscount the banks", "too few banks", anySeed},
		{"verdict is ignored", "has a receipt", anySeed},
		{"spares are not saved", "receipt without durable shares", anySeed},
		{"found folder counts as synced", "share is not durable", unreliable},
		{"no catching up", "no progress", anySeed},
	} {
		t.Run(c.bugs, func(t *testing.T) {
			plant(t, c.bugs)
			for seed := uint64(FirstHolderSeed); seed < FirstHolderSeed+maxSeeds; seed++ {
				if s := NewScenario(seed); c.mayShow(s) {
					if o := play(t, s, nil); strings.Contains(o.Violation, c.verdict) {
						t.Logf("seed %d: %s", seed, o.Violation)
						checkReplay(t, seed, o)
						return
					}
				}
			}
			t.Errorf("none of %d seeds ended in %q", maxSeeds, c.verdict)
		})
	}
}
