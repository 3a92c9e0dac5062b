package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSilenceLastsWhileWorkIsUnderWayAndNoneEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Silence
		for _, step := range []struct {
			what string
			do   func()
			want time.Duration // a second later
		}{
			{"nothing has begun", func() {}, 0},
			{"one begins", s.Begin, time.Second},
			{"a second begins", s.Begin, 2 * time.Second},
			{"one ends", s.End, time.Second},
			{"the other goes on", func() {}, 2 * time.Second},
			{"other work ends", s.Break, time.Second},
			{"the last ends", s.End, 0},
			{"other work ends on an idle disk", s.Break, 0},
			{"one begins after a rest", s.Begin, time.Second},
		} {
			step.do()
			time.Sleep(time.Second)
			if got := s.Length(); got != step.want {
				t.Errorf("%s: the silence is %s, not %s", step.what, got, step.want)
			}
		}
	})
}
