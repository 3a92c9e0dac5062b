package daemon_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestNoRoundWaitsForANodeThatWasRevokedBySerialNumber(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	spec := clustertest.Small()
	spec.Nodes = 5
	c := clustertest.Up(t, spec)
	for i, node := range c.Nodes()[3:] {
		serial := must.Get(identity.Load(node.Dir)).Self().Serial
		must.Get(operate.Revoke(clustertest.Context(t), clustertest.Operator(t, c), round.Revocation{Serial: serial}))
		clustertest.Submit(t, c, uint64(i+1), 0, 1, 2, 3)
		if _, err := clustertest.Bank(t, c, 0).Fetch(clustertest.Context(t), uint64(i+1), clustertest.Patience); err != nil {
			t.Fatalf("round %d waits for a revoked node: %v", i+1, err)
		}
	}
}
