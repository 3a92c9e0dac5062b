package simulation

import "testing"

func TestSeedsWithDifferences(t *testing.T) {
	playSeeds(t, 8, func(seed uint64) Scenario { return NewScenario(FirstDifferenceSeed + seed) })
}

func TestSeedsWithDifferencesAndHolders(t *testing.T) {
	playSeeds(t, 3, func(seed uint64) Scenario { return NewScenario(FirstDifferenceSeed + FirstHolderSeed + seed) },
		"average checked")
}
