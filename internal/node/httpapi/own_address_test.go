package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// Bug 193. Over a connection from before its address had moved, the old machine still answered itself.
func TestANodeCallsItsOwnAddressAfresh(t *testing.T) {
	t.Parallel()
	credentials := roundtest.New().Node("a")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, `{"problem": "`+r.RemoteAddr+`"}`)
	}))
	server.TLS = credentials.ServerTLS()
	server.StartTLS()
	defer server.Close()
	peers := NewConnections(credentials).Peers("", nil)
	call := func() string {
		return must.Get(peers.HealthAt(t.Context(), round.Node{Name: "a", PeerURL: server.URL})).Problem
	}
	if first, second := call(), call(); first == second {
		t.Errorf("both calls came over the connection from %q", first)
	}
}
