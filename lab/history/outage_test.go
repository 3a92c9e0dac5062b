package history

import (
	"testing"
	"time"
)

func TestOnlyALongOutageWhileARoundIsOpenPutsItsDeadlineOff(t *testing.T) {
	const s = time.Second
	for what, c := range map[string]struct {
		outages []Event
		want    time.Duration
	}{
		"none":                {nil, 160 * s},
		"a short one":         {[]Event{{Start: 110 * s, End: 125 * s}}, 160 * s},
		"a long one":          {[]Event{{Start: 110 * s, End: 130 * s}}, 180 * s},
		"one in an earlier":   {[]Event{{Start: 50 * s, End: 90 * s}}, 160 * s},
		"one after the close": {[]Event{{Start: 161 * s, End: 200 * s}}, 160 * s},
		"two, the second across the new deadline": {
			[]Event{{Start: 175 * s, End: 275 * s}, {Start: 110 * s, End: 130 * s}}, 280 * s,
		},
	} {
		r := &record{Terms: Terms{Deadline: time.Minute}}
		for _, e := range c.outages {
			e.Op = Outage
			r.events = append(r.events, e)
		}
		if got := r.deadlineAfter(100 * s); got != c.want {
			t.Errorf("%s: the deadline is at %v, want %v", what, got, c.want)
		}
	}
}
