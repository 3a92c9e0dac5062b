package transport

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 159. A bank takes a single refusal as final, so none may reach the caller.
func TestACallerWithNewKeysIsNotRefusedForItsOldCertificate(t *testing.T) {
	authority, nodeDir, bankDir := must.Get(identity.NewAuthority("test")), t.TempDir(), t.TempDir()
	must.Do(authority.Issue(nodeDir, identity.Subject{Role: identity.Node, Name: "node-1"}))
	owner := identity.Subject{Role: identity.Bank, Name: "a"}
	must.Do(authority.Issue(bankDir, owner))
	node, bank := must.Get(identity.Load(nodeDir)), must.Get(identity.Load(bankDir))

	var revoked sync.Map
	var refusals atomic.Int64
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if _, is := revoked.Load(must.Get(node.Peer(r.TLS)).Serial); is && r.URL.Path != PingPath {
			refusals.Add(1)
			w.WriteHeader(http.StatusForbidden)
		}
		w.Write(body)
	})}
	port := must.Get(OpenPort(t.Context(), "127.0.0.1:0"))
	go server.Serve(Listen(port, node.ServerTLS()))
	defer server.Close()

	conn := new(Dialer).Dial("https://"+port.Addr().String(), bank.ClientTLS("node-1"))
	expect := func(when string, want int) {
		request := Request{Method: http.MethodPut, Path: "/", Body: [][]byte{[]byte("piece")}}
		err := conn.Do(t.Context(), request, func(resp *http.Response) error {
			body, err := io.ReadAll(resp.Body)
			if resp.StatusCode != want || string(body) != "piece" {
				t.Errorf("%s, the answer is %d with %q, not %d", when, resp.StatusCode, body, want)
			}
			return err
		})
		if err != nil {
			t.Errorf("%s: %v", when, err)
		}
	}
	expect("at first", http.StatusOK)
	for range 3 {
		revoked.Store(bank.Self().Serial, true)
		must.Do(authority.Issue(bankDir, owner))
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() { expect("with new keys", http.StatusOK) })
		}
		calls.Wait()
	}

	revoked.Store(bank.Self().Serial, true)
	refusals.Store(0)
	expect("with its present certificate revoked", http.StatusForbidden)
	if n := refusals.Load(); n != 1 {
		t.Errorf("a call that was rightly refused was sent %d times", n)
	}
}
