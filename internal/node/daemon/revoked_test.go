package daemon_test

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func awaitExitAsRevoked(t *testing.T, node devcluster.Node) {
	t.Helper()
	for ctx := clustertest.Context(t); node.Pid() != 0; time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("%s is revoked and still runs: %v", node.Name, node.Ready(t.Context()))
		}
	}
	wantText(t, "its log", string(must.Get(os.ReadFile(node.LogPath()))),
		"this node is no longer part of the cluster", "revoked for good")
}

// The ledger is closed to the node, so it cannot read of its revocation there.
func TestNodeThatWasRevokedWhileStoppedExits(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Nodes = 4
	c := clustertest.Up(t, spec)
	node := must.Get(c.Node("node-2"))
	must.Do(c.Kill(node.Name))
	asOperator(t, c, "revoke", "--node", node.Name)
	again := exec.CommandContext(clustertest.Context(t), filepath.Join(clustertest.Binaries(t), "sealedsumd"),
		"run", "--kit", node.Dir)
	log, _ := again.CombinedOutput()
	if again.ProcessState.ExitCode() != 3 {
		t.Errorf("a service manager would go on starting a node that ends with %v:\n%s", again.ProcessState, log)
	}
	wantText(t, "its log", string(log), `"level":"ERROR"`, "this node is no longer part of the cluster", "revoked for good")
}

// node-1 runs alone, so it has only the others' word. The liar holds node-2's kit and both addresses.
func TestOneNodeCannotMakeAnotherExit(t *testing.T) {
	t.Parallel()
	c := clustertest.Create(t, clustertest.Small())
	node := must.Get(c.Node("node-1"))
	var asked atomic.Int64
	lie := func(as, at string) *httptest.Server {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			problem := api.ProblemOf(refusal.New(refusal.Forbidden, "node node-1 has been revoked for good"))
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(problem.Status)
			json.NewEncoder(w).Encode(problem)
			asked.Add(1)
		}))
		server.Listener.Close()
		server.Listener = must.Get(net.Listen("tcp", must.Get(c.Node(at)).Listen))
		server.TLS = must.Get(kit.Open(must.Get(c.Node(as)).Dir)).Credentials.ServerTLS()
		server.StartTLS()
		t.Cleanup(server.Close)
		return server
	}
	lie("node-2", "node-2")
	impostor := lie("node-2", "node-3")
	must.Do(c.Launch(node.Name))
	// Once it asks again, it has weighed the answers before.
	for ctx := clustertest.Context(t); asked.Load() < 4; time.Sleep(50 * time.Millisecond) {
		must.Do(ctx.Err())
		if node.Pid() == 0 {
			t.Fatal("one node's word made another exit")
		}
	}
	// The same words from a second node are believed.
	impostor.Close()
	lie("node-3", "node-3")
	awaitExitAsRevoked(t, node)
}
