package daemon_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 453.
func TestAnOperatorSeesANewNodeThatWaitsForNodesThatAreGone(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	operator := clustertest.Operator(t, c)
	must.Do(c.Kill("node-2", "node-3"))
	added := must.Get(c.AddNode("")).Name
	must.Do(c.Launch(added))
	for ctx := clustertest.Context(t); ctx.Err() == nil; {
		if slices.Contains(operate.TakeSurvey(ctx, operator, nil).Heard().Names(), added) {
			return
		}
		time.Sleep(time.Second)
	}
	t.Fatal("recover cannot tell the new node who is gone")
}
