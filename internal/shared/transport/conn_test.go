package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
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

// A node that lies can write any address into the ledger for another, and without TLS could answer in its name.
func TestNoCallIsMadeWithoutTLS(t *testing.T) {
	impostor := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("a request was sent in the clear")
	}))
	defer impostor.Close()
	conn := new(Dialer).Dial(impostor.URL, &tls.Config{ServerName: "node-1"})
	request := Request{Method: http.MethodGet, Path: PingPath}
	if conn.Do(t.Context(), request, func(*http.Response) error { return nil }) == nil {
		t.Error("an answer was taken for node-1's without its certificate")
	}
}

func TestOneCallerCannotTakeEveryConnection(t *testing.T) {
	address, issue := echoServer(t)
	node := &Conn{latencies: new(latencies)}
	isServed := func(c *identity.Credentials) bool {
		conn, err := new(Dialer).dialTLS(context.Background(), node, address, c.ClientTLS("node-1"))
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

// Whoever reads a slow body must see it move, or it would take the sender for stalled.
func TestAReaderThatWaitsForABatchGetsWhatLittleArrives(t *testing.T) {
	port := must.Get(OpenPort(t.Context(), "127.0.0.1:0"))
	defer port.Close()
	sender := must.Get(net.Dial("tcp", port.Addr().String()))
	defer sender.Close()
	socket := must.Get(port.Accept())
	defer socket.Close()
	must.Do(socket.SetReadDeadline(time.Now().Add(timing.Stall)))
	// A read whose bytes are there already ends before its tick, and must not make the short one wait for a batch.
	must.Get(sender.Write([]byte("a")))
	must.Get(socket.Read(make([]byte, batchBytes)))
	for _, room := range []int{100, batchBytes, batchBytes} {
		time.AfterFunc(25*time.Millisecond, func() { sender.Write([]byte("a")) })
		if n, err := socket.Read(make([]byte, room)); n != 1 {
			t.Fatalf("a read of up to %d bytes got %d: %v", room, n, err)
		}
	}
	time.AfterFunc(25*time.Millisecond, func() { sender.Close() })
	if _, err := socket.Read(make([]byte, batchBytes)); err != io.EOF {
		t.Errorf("the end of the connection gave %v", err)
	}
}
