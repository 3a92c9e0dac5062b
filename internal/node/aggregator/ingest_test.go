package aggregator

import (
	"testing"
	"time"
)

func TestHeadStartIsOnlyForUploadsThatCanStillFinish(t *testing.T) {
	const updateBytes = 200e6
	for _, tc := range []struct {
		uplinkMBS  float64
		left, want time.Duration
	}{
		{5, time.Minute, 40 * time.Second},
		{5, 39 * time.Second, 0},
		{5, -time.Second, 0},
		{1e-300, time.Minute, 0},
		{0, time.Minute, 0},
		{-5, time.Minute, 0},
	} {
		if got := headStart(updateBytes, tc.uplinkMBS, tc.left); got != tc.want {
			t.Errorf("%v MB/s with %v left: a head start of %v, not %v", tc.uplinkMBS, tc.left, got, tc.want)
		}
	}
}
