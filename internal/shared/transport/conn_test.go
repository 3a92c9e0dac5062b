package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// echoServer returns the address of a node that answers with what it is sent,
// and a function that makes a bank's credentials for it.
func echoServer(t *testing.T) (string, func(role identity.Role, name string) *identity.Credentials) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := identity.NewAuthority("test")
	check(err)
	issue := func(role identity.Role, name string) *identity.Credentials {
		dir := t.TempDir()
		check(authority.Issue(dir, identity.Subject{Role: role, Name: name}))
		c, err := identity.Load(dir)
		check(err)
		return c
	}
	inner, err := OpenPort(t.Context(), "127.0.0.1:0")
	check(err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	})}
	go server.Serve(Listen(inner, issue(identity.Node, "node-1").ServerTLS()))
	t.Cleanup(func() { server.Close() })
	return inner.Addr().String(), issue
}

func TestConnCarriesEverySize(t *testing.T) {
	address, issue := echoServer(t)
	conn := new(Dialer).Dial("https://"+address, issue(identity.Bank, "a").ClientTLS("node-1"))
	for _, size := range []int{1, batchBytes / 16, batchBytes - 1, batchBytes, 3*batchBytes + 1} {
		sent := make([]byte, size)
		rand.Read(sent)
		err := conn.Do(t.Context(),
			Request{Method: http.MethodPut, Path: "/", Body: [][]byte{sent}}, func(resp *http.Response) error {
				got, err := io.ReadAll(resp.Body)
				if !bytes.Equal(got, sent) || resp.TLS == nil {
					t.Errorf("%d bytes came back as %d, with TLS state %v", size, len(got), resp.TLS)
				}
				return err
			})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestOneCallerCannotTakeEveryConnection(t *testing.T) {
	address, issue := echoServer(t)
	isServed := func(c *identity.Credentials) bool {
		conn, err := new(Dialer).dialTLS(context.Background(), address, c.ClientTLS("node-1"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node-1\r\n\r\n")
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	}
	greedy := issue(identity.Bank, "greedy")
	for i := range maxConnsPerCaller + 1 {
		if got := isServed(greedy); got != (i < maxConnsPerCaller) {
			t.Fatalf("connection %d: served is %v", i, got)
		}
	}
	if !isServed(issue(identity.Bank, "other")) {
		t.Error("another bank was turned away")
	}
}
