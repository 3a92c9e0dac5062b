package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// maxConnsPerCaller keeps one caller from taking all of a node's connections.
const maxConnsPerCaller = 256

// OpenPort opens the port of a node's API, to be passed to Listen.
func OpenPort(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: widenWindow}
	return config.Listen(ctx, "tcp", address)
}

// Listen returns the listener for a node's API.
func Listen(inner net.Listener, config *tls.Config) net.Listener {
	return &listener{Listener: inner, config: config, open: map[string]int{}}
}

type listener struct {
	net.Listener
	config *tls.Config

	mu   sync.Mutex
	open map[string]int // connections, by the subject of the caller's certificate
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedConn{batchedConn: newBatchedConn(socket, tls.Server, l.config), listener: l}, nil
}

type acceptedConn struct {
	batchedConn
	listener *listener

	// These are guarded by the listener's mutex.
	caller string // set while the connection counts towards the caller's limit
	closed bool
}

// ConnectionState is where net/http first needs the handshake. If that fails,
// or the caller has too many connections, the first read fails too.
func (c *acceptedConn) ConnectionState() tls.ConnectionState {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Handshake)
	defer cancel()
	err := c.HandshakeContext(ctx)
	state := c.Conn.ConnectionState()
	if err == nil && len(state.PeerCertificates) > 0 && !c.admit(string(state.PeerCertificates[0].RawSubject)) {
		c.Close()
	}
	return state
}

func (c *acceptedConn) admit(caller string) bool {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.caller == "" && !c.closed && l.open[caller] < maxConnsPerCaller {
		c.caller = caller
		l.open[caller]++
	}
	return c.caller != ""
}

func (c *acceptedConn) Close() error {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.caller != "" {
		l.open[c.caller]--
		if l.open[c.caller] == 0 {
			delete(l.open, c.caller)
		}
	}
	c.caller, c.closed = "", true
	return c.batchedConn.Close()
}
