package transport

import (
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

type callerConn struct {
	net.Conn
	from string
}

func (c callerConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }

type pipePort struct {
	net.Listener
	next net.Conn
}

func (p *pipePort) Accept() (net.Conn, error) { return p.next, nil }

// In a bubble, an Accept that waits for a place fails the test at once.
func TestSilentConnectionsWithNoKitKeepNoBankOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := new(pipePort)
		limited := Limit(port, 4)
		connect := func(from string) (accepted net.Conn) {
			_, far := net.Pipe()
			port.next = callerConn{far, from}
			return must.Get(limited.Accept())
		}
		isOpen := func(c net.Conn) bool { return c.SetDeadline(time.Time{}) != io.ErrClosedPipe }

		behindTheSameProxy := connect("10.0.0.9")
		Trust(behindTheSameProxy)
		slowBank, oldest := connect("10.0.0.1"), connect("10.0.0.9")
		for range 100 {
			connect("10.0.0.9")
		}
		newBank := connect("10.0.0.2")
		if isOpen(oldest) || !isOpen(behindTheSameProxy) || !isOpen(newBank) || !isOpen(slowBank) {
			t.Error("a stranger's connections have taken a bank's place")
		}
	})
}

// Bug 428.
func TestAFullPortClosesAnIdleConnectionAndSparesAHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := new(pipePort)
		limited := Limit(port, 4)
		connect := func() net.Conn {
			_, far := net.Pipe()
			port.next = callerConn{far, "10.0.0.1"}
			return must.Get(limited.Accept())
		}
		conns := []net.Conn{connect(), connect(), connect()}
		for _, c := range conns {
			Trust(c)
		}
		conns = append(conns, connect())
		ConnState(conns[1], http.StateIdle)
		connect()
		for i, c := range conns {
			if isClosed := c.SetDeadline(time.Time{}) == io.ErrClosedPipe; isClosed != (i == 1) {
				t.Errorf("connection %d is closed: %v", i, isClosed)
			}
		}
	})
}

// A bank's wait for a manifest counts as a busy connection, though it waits for the very callers that it keeps out.
func TestBanksThatWaitForAResultKeepNoNodeOut(t *testing.T) {
	if knownbug.Stands(t, "bug 634", "no other caller gets in") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		port := new(pipePort)
		limited, accepted := Limit(port, 4), 0
		time.AfterFunc(time.Minute, func() { close(limited.(*limitedListener).closed) })
		for ; accepted < 5; accepted++ {
			_, far := net.Pipe()
			port.next = callerConn{far, "10.0.0.1"}
			conn, err := limited.Accept()
			if err != nil {
				t.Fatalf("%d banks wait, and no other caller gets in", accepted)
			}
			Trust(conn)
			ConnState(conn, http.StateActive)
		}
	})
}
