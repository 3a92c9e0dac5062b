package client_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/kept"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// onlyNode has the first bank call a node that shows each request to a function, and answers with a status.
func onlyNode(t *testing.T, see func(*http.Request)) *devcluster.Cluster {
	c := clustertest.Create(t, clustertest.Small())
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		see(r)
		must.Do(json.NewEncoder(w).Encode(api.Status{OpenRound: 1, Quorum: 3}))
	}))
	node.Listener = tls.NewListener(node.Listener, must.Get(identity.Load(c.Nodes()[0].Dir)).ServerTLS())
	node.Start()
	t.Cleanup(node.Close)
	address := kit.Address{Name: c.Nodes()[0].Name, URL: "https://" + node.Listener.Addr().String()}
	must.Do(kit.SetNodes(c.BankKit(0), []kit.Address{address}))
	must.Do(os.MkdirAll(stateFile(c, ""), 0o700))
	return c
}

func TestABanksNextCommandResumesItsTLSSession(t *testing.T) {
	var hasResumed atomic.Bool
	c := onlyNode(t, func(r *http.Request) { hasResumed.Store(r.TLS.DidResume) })
	for _, want := range []bool{false, true} {
		must.Get(clustertest.Bank(t, c, 0).OpenRound(clustertest.Context(t)))
		if hasResumed.Load() != want {
			t.Errorf("there was an earlier command: %t; the session was resumed: %t", want, hasResumed.Load())
		}
	}
}

func TestAResidentProcessKeepsItsConnectionsUntilTheKitChanges(t *testing.T) {
	var callers sync.Map
	c, store := onlyNode(t, func(r *http.Request) { callers.Store(r.RemoteAddr, true) }), new(kept.Store)
	command := func() (used []string) {
		callers.Clear()
		ctx, end := store.Begin(clustertest.Context(t))
		defer end()
		must.Get(must.Get(client.OpenContext(ctx, c.BankKit(0), client.Options{})).OpenRound(ctx))
		callers.Range(func(caller, _ any) bool { used = append(used, caller.(string)); return true })
		return used
	}
	first := command()
	isOld := func(caller string) bool { return slices.Contains(first, caller) }
	if !slices.ContainsFunc(command(), isOld) {
		t.Error("the second command has used no connection of the first")
	}
	certificate := filepath.Join(c.BankKit(0), identity.CertFile)
	must.Do(os.WriteFile(certificate, append(must.Get(os.ReadFile(certificate)), '\n'), 0o600))
	if !slices.ContainsFunc(command(), func(caller string) bool { return !isOld(caller) }) {
		t.Error("the certificate's file has changed, and the command has only used old connections")
	}
}
