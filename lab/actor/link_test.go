package actor

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinkKeepsItsSpeedAcrossConnections(t *testing.T) {
	for _, bytesPerSecond := range []float64{0.1e6, 50e6} {
		synctest.Test(t, func(t *testing.T) {
			const seconds, connections = 10, 4
			l, start := &link{bytesPerSecond: bytesPerSecond}, time.Now()
			var all sync.WaitGroup
			for range connections {
				all.Go(func() {
					buffer := make([]byte, 32<<10)
					for left := int(seconds * bytesPerSecond / connections); left > 0; {
						n := min(len(l.step(buffer)), left)
						l.carry(t.Context(), n)
						left -= n
					}
				})
			}
			all.Wait()
			if took := time.Since(start).Seconds(); math.Abs(took-seconds) > linkLead.Seconds() {
				t.Errorf("at %g bytes a second, %d seconds' worth took %g", bytesPerSecond, seconds, took)
			}

			// An idle link saves up next to nothing.
			time.Sleep(time.Minute)
			start = time.Now()
			l.carry(t.Context(), int(bytesPerSecond))
			if time.Since(start) < time.Second-linkSlack {
				t.Errorf("after a rest, a second's worth took %v", time.Since(start))
			}
		})
	}
}
