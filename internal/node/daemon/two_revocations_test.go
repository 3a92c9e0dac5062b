package daemon_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestTheLedgerOutlivesTwoRevocationsBackToBack(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	// The first node's vote may move before the second order comes, so one cluster need not show it.
	for range 10 {
		spec := clustertest.Small()
		spec.Nodes = 4
		c := clustertest.Up(t, spec)
		operator, voters := clustertest.Operator(t, c), []string(nil)
		for ctx := clustertest.Context(t); len(voters) < 3; clock.Sleep(ctx, timing.QuickRetry) {
			status := must.Get(operator.Status(ctx))
			voters = append(status.WithLedgerRole("voter"), status.WithLedgerRole("leader")...)
		}
		ctx := clustertest.Context(t)
		for _, name := range voters[:2] {
			must.Get(operate.Revoke(ctx, operator, round.Revocation{Role: "node", Name: name}))
		}
		if _, err := operate.SetCap(ctx, operator, "bank-0001", 999); err != nil {
			t.Fatalf("the ledger takes no order after two revocations: %v", err)
		}
		must.Do(c.Kill())
	}
}
