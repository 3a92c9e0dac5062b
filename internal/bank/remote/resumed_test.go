package remote

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAConnectionThatStaysOpenBringsNoWordOfANodeThatWasRevokedSince(t *testing.T) {
	authority := must.Get(identity.NewAuthority("test"))
	node := must.Get(authority.Credentials(identity.Subject{Role: identity.Node, Name: "a"}))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		must.Get(io.WriteString(w, "{}"))
	}))
	server.Listener = tls.NewListener(server.Listener, node.ServerTLS())
	server.Start()
	defer server.Close()

	var known policy.Notices
	bank := must.Get(authority.Credentials(identity.Subject{Role: identity.Bank, Name: "alder"}))
	n := &network{Credentials: bank, notices: func() policy.Notices { return known }}
	conn := n.Dial(api.Address{Name: "a", URL: "https://" + server.Listener.Addr().String()})
	defer conn.CloseIdle()
	must.Get(conn.Round(t.Context(), 1))
	known.Revoked = round.Revocations{round.RevocationOfNode("a"): {}}
	if _, err := conn.Round(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the call gave %v", err)
	}
}

func TestASessionFromTheDiskDoesNotReachARevokedNode(t *testing.T) {
	authority, dir := must.Get(identity.NewAuthority("test")), t.TempDir()
	must.Do(authority.Issue(dir, identity.Subject{Role: identity.Bank, Name: "alder"}))
	node := must.Get(authority.Credentials(identity.Subject{Role: identity.Node, Name: "a"}))
	var hasResumed atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hasResumed.Store(r.TLS.DidResume)
		must.Get(io.WriteString(w, "{}"))
	}))
	server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, node.ServerTLS()), log.New(io.Discard, "", 0)
	server.Start()
	defer server.Close()

	command := func(sessions []byte, revoked round.Revocations) ([]byte, error) {
		bank := must.Get(identity.Load(dir))
		if sessions != nil {
			must.Do(bank.OpenSessions(sessions))
		}
		n := &network{Credentials: bank, notices: func() policy.Notices { return policy.Notices{Revoked: revoked} }}
		conn := n.Dial(api.Address{Name: "a", URL: "https://" + server.Listener.Addr().String()})
		defer conn.CloseIdle()
		_, err := conn.Round(t.Context(), 1)
		return must.Get(bank.SealSessions()), err
	}
	sessions := must.Get(command(nil, nil))
	if must.Get(command(sessions, nil)); !hasResumed.Load() {
		t.Fatal("the session was not resumed")
	}
	for _, r := range []round.Revocation{round.RevocationOfNode("a"), {Serial: node.Self().Serial}} {
		if _, err := command(sessions, round.Revocations{r: {}}); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("after the revocation of %s, a call gave %v", r, err)
		}
	}
}
