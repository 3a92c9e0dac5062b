package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEventEndsAQuietSleepAndShortensTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a Activity
		sleeps := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			a.Sleep(t.Context(), time.Second, time.Minute)
			if got := time.Since(began); got != want {
				t.Errorf("slept %v, want %v", got, want)
			}
		}
		sleeps(time.Minute)
		time.AfterFunc(10*time.Second, a.Note)
		sleeps(10 * time.Second)
		time.AfterFunc(time.Millisecond, a.Note) // A busy loop keeps its pace, however many events there are.
		sleeps(time.Second)
		time.Sleep(quietAfter)
		sleeps(time.Minute)
	})
}

func TestBusyLoopsWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a Activity
		a.Note()
		began := time.Now()
		time.Sleep(130 * time.Millisecond)
		a.Sleep(t.Context(), 250*time.Millisecond, time.Minute)
		first := time.Since(began)
		time.Sleep(7 * time.Millisecond)
		a.Sleep(t.Context(), 250*time.Millisecond, time.Minute)
		if second := time.Since(began); first != 250*time.Millisecond || second != 2*first {
			t.Errorf("woke after %v and %v", first, second)
		}
	})
}
