package round_test

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAFirstRoundIsAboveAHundredRoundsASecond(t *testing.T) {
	for _, test := range []struct {
		newest  round.Number
		elapsed time.Duration
		want    round.Number
	}{
		{4, 0, 370_000}, {4, -time.Hour, 370_000}, {10_000, 0, 380_000}, {144, 24 * time.Hour, 9_100_000},
		{^round.Number(0), time.Hour, round.MaxFirstRound},
	} {
		if got := round.FirstAfter(test.newest, test.elapsed); got != test.want {
			t.Errorf("%v after round %d: %d, want %d", test.elapsed, test.newest, got, test.want)
		}
	}
}
