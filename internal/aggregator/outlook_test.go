package aggregator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMeterRisesToTheRateFromBelowAndForgetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m meter
		for range 1000 {
			m.add(1e6)
			if time.Sleep(10 * time.Millisecond); m.add(0) > 100e6 {
				t.Fatalf("100 MB/s read as %g", m.add(0))
			}
		}
		if m.add(0) < 95e6 {
			t.Errorf("after 10 s, 100 MB/s read as %g", m.add(0))
		}
		if time.Sleep(10 * time.Second); m.add(0) > 1e6 {
			t.Errorf("after a rest, it reads %g", m.add(0))
		}
	})
}
