package daemon_test

import (
	"net/http"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestProfilesAreServedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Configure = func(c *kit.NodeConfig) { c.Profiling = c.Name == "node-1" }
	for _, node := range clustertest.Up(t, spec).Nodes() {
		response := must.Get(http.Get(node.AdminURL() + "/debug/pprof/heap"))
		if response.Body.Close(); (response.StatusCode == http.StatusOK) != node.Profiling {
			t.Errorf("%s, with profiling %v: %s", node.Name, node.Profiling, response.Status)
		}
	}
}
