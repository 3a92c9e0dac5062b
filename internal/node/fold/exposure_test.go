package fold

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheOldestPendingEntryOfManyBanksIsLateAndNotForEver(t *testing.T) {
	const s = time.Second
	for what, c := range map[string]struct {
		age, deadline time.Duration
		saved, banks  int
		want          bool
	}{
		"past a tenth of the deadline":   {7 * s, 60 * s, 0, manyBanks, true},
		"within a tenth of the deadline": {5 * s, 60 * s, 0, manyBanks, false},
		"in time for a short deadline":   {s, 4 * s, 0, manyBanks, false},
		"saved, and a new one pending":   {7 * s, 60 * s, 3, manyBanks, false},
		"all saved, with a disk missing": {7 * s, 60 * s, 5, manyBanks, false},
		"of few banks":                   {7 * s, 60 * s, 0, manyBanks - 1, false},
		"stuck":                          {7*s + lateFor, 60 * s, 0, manyBanks, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			arrivals := []arrival{{3, time.Now().Add(-c.age)}, {5, time.Now()}}
			if got := isLate(arrivals, c.saved, c.banks, c.deadline); got != c.want {
				t.Errorf("an entry that is %s counts as late: %t", what, got)
			}
		})
	}
}
