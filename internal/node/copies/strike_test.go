package copies

import (
	"testing"
	"time"
)

func TestOnlyAPieceThatComesRenewsABanksTime(t *testing.T) {
	type look struct{ second, shards, strikes int }
	for name, c := range map[string]struct {
		looks     []look
		renewedAt int
	}{
		"a piece comes":                      {[]look{{0, 3, 1}, {4, 2, 1}}, 4},
		"more shards are missed":             {[]look{{0, 1, 0}, {4, 3, 0}}, 0},
		"the replicas forget after a strike": {[]look{{0, 3, 0}, {8, 3, 1}, {9, 0, 1}, {10, 3, 1}}, 0},
		"pieces come for too long":           {[]look{{0, 3, 0}, {100, 2, 0}, {200, 1, 0}}, 100},
	} {
		var l lack
		began := time.Now()
		for _, at := range c.looks {
			l = l.after(make([]int, at.shards), at.strikes, began.Add(time.Duration(at.second)*time.Second))
		}
		if got := l.renewed.Sub(began); got != time.Duration(c.renewedAt)*time.Second {
			t.Errorf("%s: renewed after %s, want %d s", name, got, c.renewedAt)
		}
	}
}
