package main

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALongWaitIsShownAndNotAtEveryPulse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		tell := waitingLines(&out)
		for position := 12; position > 0; position-- {
			tell(position, time.Duration(position)*time.Second/2)
			time.Sleep(time.Second / 2)
		}
		want := "The cluster is busy; this bank is number 10 in the queue, with about 5s to wait.\n" +
			"The cluster is busy; this bank is number 2 in the queue, with about 1s to wait.\n"
		if out.String() != want {
			t.Errorf("got:\n%s", &out)
		}
	})
}
