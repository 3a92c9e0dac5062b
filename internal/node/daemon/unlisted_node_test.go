package daemon_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAnOperatorSeesANewNodeThatWaitsForNodesThatAreGone(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "bug 453", "cannot tell the new node") {
		return
	}
	c := clustertest.Up(t, clustertest.Small())
	operator := clustertest.Operator(t, c)
	must.Do(c.Kill("node-2", "node-3"))
	added := must.Get(c.AddNode("")).Name
	must.Do(c.Launch(added))
	for range 10 {
		if slices.Contains(operate.TakeSurvey(t.Context(), operator, nil).Heard().Names(), added) {
			return
		}
		time.Sleep(time.Second)
	}
	t.Fatal("recover cannot tell the new node who is gone")
}
