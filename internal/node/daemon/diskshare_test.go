package daemon

import "testing"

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
