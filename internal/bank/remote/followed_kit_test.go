package remote_test

import (
	"net/http/httptest"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 99.
func TestABankFindsTheNodesThatItsKitHasGained(t *testing.T) {
	dir := clustertest.Up(t, clustertest.Small()).BankKit(0)
	stranger := httptest.NewServer(nil) // It speaks no TLS.
	defer stranger.Close()
	before := must.Get(kit.Open(dir))
	before.Federation.Nodes = []kit.Address{{Name: "gone", URL: "https://" + stranger.Listener.Addr().String()}}
	bank := remote.New(before, nil)
	defer bank.CloseIdle()
	bank.FollowKit(dir)
	if _, err := bank.BaseKeyOf(clustertest.Context(t), 1, 0, func(*mail.Bundle) {}); err != nil {
		t.Error(err)
	}
}
