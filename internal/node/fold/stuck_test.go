package fold

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestANodeThatCannotCallOutStaysUnfitUntilItCan(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		go x.c.retryCalls(t.Context())
		x.a.dead.Store(true)
		x.b.dead.Store(true)
		for range 7 {
			x.c.noteFailedFetch(t.Context(), []round.NodeName{"a", "b"})
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		if x.c.Failures.Problem() == "" {
			t.Error("it passes for fit between rounds")
		}
		x.commit(func(s *rules.State) (*rules.Change, error) {
			c, _ := s.Node("c")
			return s.MarkAll([]round.Node{c}, true), nil
		})
		time.Sleep(time.Minute)
		if x.c.Failures.Problem() == "" {
			t.Error("it passes for fit once it has nothing to fetch")
		}
		x.a.dead.Store(false)
		time.Sleep(2 * stuckAfter)
		if problem := x.c.Failures.Problem(); problem != "" {
			t.Errorf("its calls work again, and it says: %s", problem)
		}
	})
}
