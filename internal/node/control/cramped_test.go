package control

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// While the mark stands, no shard of the round goes to this node, though it may be the only one of its zone.
func TestANodeWithRoomTakesItsMarkOffARoundThatHasEnded(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.Forge(func(r *round.Round) {
			r.Phase, r.Cramped = round.Retired, []round.NodeName{"a", "b"}
			r.Results = slices.Grow(r.Results, r.Shards())[:r.Shards()]
		})
		a.RunLoops(a.reportCramped)
		time.Sleep(time.Minute)
		s := x.State()
		if len(s.CrampedIn("a")) > 0 || len(s.CrampedIn("b")) != 1 {
			t.Errorf("the marks are %v, and only b's should be left", s.Rounds[1].Cramped)
		}
	})
}
