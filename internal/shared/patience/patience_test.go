package patience

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheTimeThatAProcessIsStoppedIsLeftOut(t *testing.T) {
	for name, c := range map[string]struct{ late, pause, want time.Duration }{
		"punctual":      {0, 0, time.Minute},
		"a little late": {tick, 0, time.Minute},
		"starved":       {49 * tick, 0, time.Minute},
		"paused once":   {0, time.Hour, time.Hour + time.Minute - longestWait + tick},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := withLimit(t.Context(), time.Minute, func(d time.Duration) {
				time.Sleep(d + c.late + c.pause)
				c.pause = 0
			})
			defer cancel()
			<-ctx.Done()
			if took := time.Since(began); took != c.want {
				t.Errorf("%s: a minute ended after %v, want %v", name, took, c.want)
			}
		})
	}
}
