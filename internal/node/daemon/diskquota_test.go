package daemon

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachModelKeepsRoomForItsNextRound(t *testing.T) {
	const greedy = 1 << 50
	for _, c := range []struct {
		name string
		free int64
		uses []diskUse
		want []int64
	}{
		{"a small model costs a large one little", 1000, []diskUse{{0, greedy}, {0, 10}}, []int64{990, 500}},
		{"a model that has filled the disk leaves the other's round", 10, []diskUse{{990, greedy}, {0, 10}}, []int64{0, 10}},
		{"two greedy models get half each", 700, []diskUse{{300, greedy}, {0, greedy}}, []int64{200, 500}},
		{"nothing is kept for a model that has its half", 100, []diskUse{{800, greedy}, {100, 30}}, []int64{70, 100}},
	} {
		for i, want := range c.want {
			if got := allowance(c.free, c.uses, i); got != want {
				t.Errorf("%s: model %d may store %d, want %d", c.name, i, got, want)
			}
		}
	}
}

func TestNoUploadWaitsForTheStoreToBeMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var usage diskUsage
		walks := make(chan []int64)
		expect := func(when string, models int, want ...int64) {
			t.Helper()
			if got := usage.recent(models, func() []int64 { return <-walks }); !slices.Equal(got, want) {
				t.Errorf("%s: got %v, want %v", when, got, want)
			}
		}
		// A second walk at the same time would be left waiting, and so fail the test.
		finishWalk := func(holds ...int64) { walks <- holds; synctest.Wait() }
		expect("at first", 2)
		expect("while the first walk hangs", 2)
		finishWalk(1, 2)
		expect("after it", 2, 1, 2)
		time.Sleep(measurementLife / 2)
		expect("while the next hangs", 2, 1, 2)
		time.Sleep(measurementLife)
		expect("once the last is too old", 2)
		finishWalk(3, 4)
		expect("with a model more", 3)
		finishWalk(3, 4, 5)
		expect("once that is measured", 3, 3, 4, 5)
	})
}
