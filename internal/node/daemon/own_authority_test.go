package daemon_test

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 429.
func TestTheNodesPresentAuthorityCannotBeRevoked(t *testing.T) {
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	issuer := must.Get(identity.Load(c.Nodes()[0].Dir)).Issuer()
	_, err := operate.Revoke(clustertest.Context(t), clustertest.Operator(t, c), round.Revocation{Serial: issuer})
	if err == nil || !strings.Contains(err.Error(), "the authority which certifies") {
		t.Errorf("the revocation was answered with %v", err)
	}
}
