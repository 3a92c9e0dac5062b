package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

type writeCounter struct {
	net.Conn
	writes *atomic.Int64
}

func (c writeCounter) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

// Each write is a packet, and may wake the node.
func TestARequestTakesFewWrites(t *testing.T) {
	address, issue := echoServer(t)
	config := issue(identity.Bank, "a").ClientTLS("node-1")
	for _, c := range []struct {
		parts  []int
		writes int64
	}{
		{[]int{100, 0, smallBodyBytes - 100}, 1},
		{[]int{200, batchBytes / 3, 0, batchBytes / 3}, 2},
		{[]int{200, batchBytes, batchBytes / 2}, 3},
		{slices.Repeat([]int{1}, 10_000), 3},
	} {
		var writes atomic.Int64
		socket := newBatchedConn(writeCounter{must.Get(net.Dial("tcp", address)), &writes}, tls.Client, config)
		if err := socket.Handshake(); err != nil {
			t.Fatal(err)
		}
		writes.Store(0)
		conn := new(Dialer).Dial("https://"+address, config)
		conn.sender = &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			return socket, nil
		}}
		var body [][]byte
		for _, size := range c.parts {
			body = append(body, make([]byte, size))
			rand.Read(body[len(body)-1])
		}
		err := conn.Do(t.Context(), Request{Method: http.MethodPut, Path: "/", Body: body, Quiet: time.Hour},
			func(resp *http.Response) error {
				got, err := io.ReadAll(resp.Body)
				if !bytes.Equal(got, slices.Concat(body...)) {
					t.Errorf("a body of %d parts came back changed", len(body))
				}
				return err
			})
		if got := writes.Load(); err != nil || got != c.writes {
			t.Errorf("a body of %d parts took %d writes, not %d: %v", len(body), got, c.writes, err)
		}
		socket.Close()
	}
}

func TestAReadTakesTheRecordsAtHandAndWaitsForNoMore(t *testing.T) {
	_, issue := echoServer(t)
	here, there := net.Pipe()
	sender := newBatchedConn(here, tls.Client, issue(identity.Bank, "a").ClientTLS("node-1"))
	config := issue(identity.Node, "node-1").ServerTLS()
	config.SessionTicketsDisabled = true // A pipe has no room for what nobody reads.
	reader := newBatchedConn(there, tls.Server, config)
	defer sender.Close()
	defer reader.Close()
	sent, got := make([]byte, batchBytes/2), make([]byte, batchBytes)
	rand.Read(sent)
	go func() {
		if sender.Handshake() == nil {
			sender.Write(sent)
		}
	}()
	if err := reader.Handshake(); err != nil {
		t.Fatal(err)
	}
	first := must.Get(reader.Read(got))
	must.Get(io.ReadFull(reader, got[first:len(sent)]))
	if first < len(sent)/2 || !bytes.Equal(got[:len(sent)], sent) {
		t.Errorf("the first read took %d of %d bytes, or they came changed", first, len(sent))
	}
}
