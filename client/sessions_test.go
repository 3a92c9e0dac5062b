package client_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestABanksNextCommandResumesItsTLSSession(t *testing.T) {
	c := clustertest.Create(t, clustertest.Small())
	var hasResumed atomic.Bool
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hasResumed.Store(r.TLS.DidResume)
		must.Do(json.NewEncoder(w).Encode(api.Status{OpenRound: 1, Quorum: 3}))
	}))
	node.Listener = tls.NewListener(node.Listener, must.Get(identity.Load(c.Nodes()[0].Dir)).ServerTLS())
	node.Start()
	defer node.Close()
	address := kit.Address{Name: c.Nodes()[0].Name, URL: "https://" + node.Listener.Addr().String()}
	must.Do(kit.SetNodes(c.BankKit(0), []kit.Address{address}))
	must.Do(os.MkdirAll(stateFile(c, ""), 0o700))
	for _, want := range []bool{false, true} {
		must.Get(clustertest.Bank(t, c, 0).OpenRound(clustertest.Context(t)))
		if hasResumed.Load() != want {
			t.Errorf("there was an earlier command: %t; the session was resumed: %t", want, hasResumed.Load())
		}
	}
}
