package remote

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/refusal"
)

func TestPatience(t *testing.T) {
	for name, c := range map[string]struct {
		failure     refusal.Code
		attempt     time.Duration
		least, most time.Duration
	}{
		"an outage":    {refusal.Unavailable, 4 * time.Second, time.Minute, 70 * time.Second},
		"a full disk":  {refusal.Overloaded, 0, time.Minute, 70 * time.Second},
		"a long queue": {refusal.Overloaded, 20 * time.Second, 10 * time.Minute, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			wait, start := &backoff{patience: time.Minute}, time.Now()
			var err error
			for err == nil {
				time.Sleep(c.attempt)
				err = wait.after(t.Context(), refusal.New(c.failure, "no"))
			}
			if took := time.Since(start); !refusal.Is(err, c.failure) || took < c.least || took > c.most {
				t.Errorf("%s: gave up after %v with %v", name, took, err)
			}
		})
	}
}
