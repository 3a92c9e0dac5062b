package ingest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMeterRisesToTheRateFromBelowAndForgetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m recentRate
		for range 1000 {
			m.add(1e6)
			time.Sleep(10 * time.Millisecond)
			if m.add(0) > 100e6 {
				t.Fatalf("100 MB/s read as %g", m.add(0))
			}
		}
		if m.add(0) < 95e6 {
			t.Errorf("after 10 s, 100 MB/s read as %g", m.add(0))
		}
		time.Sleep(10 * time.Second)
		if m.add(0) > 1e6 {
			t.Errorf("after a rest, it reads %g", m.add(0))
		}
	})
}

func TestTimeIsAmpleOnlyForLittleWorkFarFromTheDeadline(t *testing.T) {
	for _, tc := range []struct {
		left             time.Duration
		bytes, bytesPerS float64
		want             bool
	}{
		{time.Minute, 900e6, 100e6, true},
		{time.Hour, 1100e6, 100e6, false},
		{20 * time.Second, 600e6, 100e6, false},
		{-time.Second, 1, 100e6, false},
		{time.Minute, 0, 0, false}, // a node without shards knows nothing of the others' speed
	} {
		if got := isAmple(tc.left, tc.bytes, tc.bytesPerS); got != tc.want {
			t.Errorf("%+v: %t", tc, got)
		}
	}
}
