package daemon_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// This also pins that net/http takes a request's TLS state from a connection that is no *tls.Conn.
func TestWhoGetsAHybridKeyExchange(t *testing.T) {
	authority := must.Get(identity.NewAuthority("test"))
	issue := func(role identity.Role) *identity.Credentials {
		dir := t.TempDir()
		must.Do(authority.Issue(dir, identity.Subject{Role: role, Name: "a"}))
		return must.Get(identity.Load(dir))
	}
	port := must.Get(transport.OpenPort(t.Context(), "127.0.0.1:0"))
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS == nil {
			t.Error("this net/http ignores ConnectionState, so nodes would refuse every caller: port transport/listen.go")
			return
		}
		fmt.Fprint(w, r.TLS.CurveID)
	})}
	go server.Serve(transport.Listen(port, issue(identity.Node).ServerTLS()))
	defer server.Close()
	for _, c := range []struct {
		role    identity.Role
		setting string
		want    tls.CurveID
	}{{identity.Bank, "", tls.CurveP256}, {identity.Bank, "1", tls.X25519MLKEM768}, {identity.Reader, "", tls.X25519MLKEM768}} {
		t.Setenv("SEALEDSUM_HYBRID_TLS", c.setting)
		caller := &http.Client{Transport: &http.Transport{TLSClientConfig: issue(c.role).ClientTLS("a")}}
		got := must.Get(io.ReadAll(must.Get(caller.Get("https://" + port.Addr().String())).Body))
		if string(got) != c.want.String() {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
