package daemon_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestProfilesAreServedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Configure = func(c *kit.NodeConfig) { c.Profiling = c.Name == "node-1" }
	for _, node := range clustertest.Up(t, spec).Nodes() {
		response := must.Get(http.Get(node.AdminURL() + "/debug/pprof/heap"))
		response.Body.Close()
		if (response.StatusCode == http.StatusOK) != node.Profiling {
			t.Errorf("%s, with profiling %v: %s", node.Name, node.Profiling, response.Status)
		}
	}
}

func TestANodeWhoseCertificateHasExpiredIsNotReady(t *testing.T) {
	t.Parallel()
	if clustertest.RanOnOwnCalendar(t) {
		return
	}
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	node, authority := c.Nodes()[0], must.Get(identity.LoadAuthority(c.AuthorityDir()))
	readiness := func() string {
		response := must.Get(http.Get(node.AdminURL() + "/readyz"))
		defer response.Body.Close()
		return string(must.Get(io.ReadAll(response.Body)))
	}
	subject := identity.Subject{Role: identity.Node, Name: node.Name, Hosts: []string{"127.0.0.1"}}
	subject.NotAfter = time.Now().Add(20 * time.Minute)
	must.Do(authority.Issue(node.Dir, subject))
	readiness() // The node takes up a certificate only while it is valid.
	clustertest.SkipTo(t, subject.NotAfter)
	if answer := readiness(); !strings.Contains(answer, "not ready: the certificate of") {
		t.Errorf("with an expired certificate: %s", answer)
	}
	subject.NotAfter = time.Time{}
	must.Do(authority.Issue(node.Dir, subject))
	for readiness() != "ready\n" {
		must.Do(ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

// A node with a read-only kit keeps its renewed certificate in its data folder.
func TestANodeWithAReadOnlyKitCatchesUpFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 101", `with an empty disk: (?s).*the certificate of node-1 expired`) {
		return
	}
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	node, authority := c.Nodes()[0], must.Get(identity.LoadAuthority(c.AuthorityDir()))
	must.Do(c.Kill(node.Name))
	dealt, spare := filepath.Join(node.Dir, identity.CertFile), filepath.Join(node.DataDir, kit.SpareDir)
	renewed := must.Get(os.ReadFile(dealt))
	must.Do(os.MkdirAll(spare, 0o700))
	must.Do(os.WriteFile(filepath.Join(spare, identity.CertFile), renewed, 0o644))
	must.Do(os.WriteFile(dealt, must.Get(authority.Renew(renewed, time.Now().Add(-time.Minute))), 0o644))
	if _, _, err := kit.OpenNode(node.Dir); err != nil {
		t.Fatalf("with its own disk: %v", err)
	}

	must.Do(os.RemoveAll(node.DataDir))
	if err := c.Start(ctx, node.Name); err != nil {
		t.Fatalf("with an empty disk: %v", err)
	}
}
