package daemon_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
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
	metrics := must.Get(http.Get(node.AdminURL() + "/metrics"))
	defer metrics.Body.Close()
	if !strings.Contains(string(must.Get(io.ReadAll(metrics.Body))), "\nsealedsum_fit 0\n") {
		t.Error("the metrics call it fit")
	}
	subject.NotAfter = time.Time{}
	must.Do(authority.Issue(node.Dir, subject))
	for readiness() != "ready\n" {
		must.Do(ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}
