package client_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bank 3 fetches the first round and the last. The others take part in every round.
func TestABankThatWasAwayIsNotThrottledAndNoStateGrowsForEver(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it plays 330 rounds")
	}
	t.Parallel()
	const rounds = 330
	spec := clustertest.Small()
	spec.Federation.Model, spec.Federation.Deadline = model.Flat(100), time.Millisecond
	c := clustertest.Up(t, spec)
	away, present := clustertest.Bank(t, c, 3), clustertest.Bank(t, c, 0)
	for n := uint64(1); n <= rounds; n++ {
		clustertest.Submit(t, c, n, 0, 1, 2)
		must.Get(present.Fetch(t.Context(), n, clustertest.Patience))
		if n == 1 || n == rounds {
			must.Get(away.Fetch(t.Context(), n, 0))
		}
	}
	for _, node := range must.Get(clustertest.Operator(t, c).Status(t.Context())).Nodes {
		if node.Health != nil && slices.Contains(node.Health.Throttled, round.Bank(away.Name())) {
			t.Errorf("%s names the bank that was away as a flooder", node.Name)
		}
	}
	for _, folder := range []string{"receipts", "results"} {
		if files := must.Get(os.ReadDir(filepath.Join(c.BankKit(0), "state", folder))); len(files) > 256 {
			t.Errorf("the bank keeps %d %s", len(files), folder)
		}
	}
}
