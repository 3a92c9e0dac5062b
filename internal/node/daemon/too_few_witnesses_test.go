package daemon_test

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Bug 272.
func TestTwoOfFiveNodesSayWhomTheyAwaitAndGoOnOnceThoseAreRevoked(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	spec, _ := specWithAnExistingEtcd(t) // Two of five voters would have no ledger.
	spec.Nodes = 5
	c := clustertest.Up(t, spec)
	operator := clustertest.Operator(t, c)
	await := func(what string, holds func(*api.Status) bool) {
		t.Helper()
		for ctx := clustertest.Context(t); ; {
			status, err := operator.Status(ctx)
			if err == nil && holds(status) {
				return
			}
			if !clock.Sleep(ctx, timing.Retry) {
				t.Fatalf("waited in vain until %s: %+v, %v", what, status, err)
			}
		}
	}
	must.Do(c.Kill("node-4", "node-5"))
	clustertest.Submit(t, c, 1, 0, 1)

	must.Do(c.Kill("node-3"))
	await("the status names the dead", func(s *api.Status) bool {
		return s.Blocked && strings.Contains(s.Why, "finds node-3, node-4, node-5 silent")
	})
	must.Get(operate.Revoke(clustertest.Context(t), operator, round.RevocationOfNode("node-5")))
	// Bug 275. To node-1 it would look just the same if node-2 lied, and the other three had witnessed a receipt.
	await("the status names the other two", func(s *api.Status) bool {
		return s.Blocked && strings.Contains(s.Why, "finds node-3, node-4 silent")
	})
	for _, name := range []round.NodeName{"node-4", "node-3"} {
		must.Get(operate.Revoke(clustertest.Context(t), operator, round.RevocationOfNode(name)))
	}
	clustertest.Submit(t, c, 1, 2, 3)
	await("round 1 has published with all four banks", func(s *api.Status) bool {
		return s.LatestPublished == 1 && s.Rounds[0].BanksIn == 4
	})
}
