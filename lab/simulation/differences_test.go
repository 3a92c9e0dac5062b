package simulation

import (
	"testing"

	"github.com/sealedsum/sealedsum/lab/simulation/liars"
)

func TestSeedsWithDifferences(t *testing.T) {
	playSeeds(t, 8, func(seed uint64) Scenario { return NewScenario(FirstDifferenceSeed + seed) })
}

func TestSeedsWithDifferencesAndHolders(t *testing.T) {
	playSeeds(t, 3, func(seed uint64) Scenario { return NewScenario(FirstDifferenceSeed + FirstHolderSeed + seed) },
		"average checked")
}

func TestLiarsWithDifferences(t *testing.T) {
	t.Parallel()
	checked := 0
	runLiars(t, liarsBinary(t), "", seedsOfLiars(liars.FirstDifferenceSeed, 10, ""), func(o liars.Outcome) bool {
		if o.Violation != "" {
			t.Errorf("seed %d: %s\nto see why: go test ./lab/simulation -v -run TestLiarsReplay -first %d -replay %016x",
				o.Seed, o.Violation, o.Seed, o.Trace)
		}
		checked += o.Counts["checked: a common base"]
		return true
	})
	if checked == 0 {
		t.Error("no two banks fetched the same base")
	}
}
