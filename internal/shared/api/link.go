package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"
)

// batchBytes is how much goes to the kernel in one write. crypto/tls alone
// writes each 16 KB record by itself, and the system calls and small packets
// then cost more than the encryption.
const batchBytes = 256 << 10

// batches has room for a batch and its records' overhead. A connection holds
// one only while it writes.
var batches = sync.Pool{New: func() any { return new([batchBytes + batchBytes/64]byte) }}

// link is a TLS connection that writes in batches.
type link struct {
	*tls.Conn
	wire *wire
}

// wire is the connection under TLS.
type wire struct {
	net.Conn
	mu    sync.Mutex
	batch []byte // not nil while records are being gathered
}

func (w *wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.batch == nil {
		return w.Conn.Write(p)
	}
	w.batch = append(w.batch, p...)
	return len(p), nil
}

// gather sends all that write writes, in one piece.
func (w *wire) gather(write func() error) error {
	batch := batches.Get().(*[batchBytes + batchBytes/64]byte)
	defer batches.Put(batch)
	w.mu.Lock()
	w.batch = batch[:0]
	w.mu.Unlock()
	err := write()
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.Conn.Write(w.batch)
	}
	w.batch = nil
	return err
}

// Write must not be called concurrently, and net/http does not.
func (l link) Write(p []byte) (written int, err error) {
	if len(p) <= batchBytes/16 {
		return l.Conn.Write(p)
	}
	for chunk := range slices.Chunk(p, batchBytes) {
		if err := l.wire.gather(func() error { _, err := l.Conn.Write(chunk); return err }); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

// ReadFrom makes net/http send a request's body a batch at a time.
func (l link) ReadFrom(r io.Reader) (int64, error) {
	buf := batches.Get().(*[batchBytes + batchBytes/64]byte)
	defer batches.Put(buf)
	return io.CopyBuffer(struct{ io.Writer }{l}, r, buf[:batchBytes])
}

// Close does not wait behind a write to a peer that has stopped reading. HTTP
// frames its own messages, so it needs no closing record from TLS.
func (l link) Close() error { return l.wire.Close() }

const handshakeTimeout = 15 * time.Second

func dialLink(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	w := &wire{Conn: conn}
	l := link{tls.Client(w, config), w}
	if err := l.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return l, nil
}

// linkTransport fills in a response's TLS state, which net/http does only for
// a bare tls.Conn.
type linkTransport struct{ *http.Transport }

func (t linkTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	var state tls.ConnectionState
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if l, ok := got.Conn.(link); ok {
			state = l.Conn.ConnectionState()
		}
	}}
	resp, err := t.Transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if err == nil && state.HandshakeComplete {
		resp.TLS = &state
	}
	return resp, err
}

// maxLinksPerCaller keeps one caller from taking all of a node's connections.
const maxLinksPerCaller = 256

// Listen returns the listener for a node's API.
func Listen(inner net.Listener, config *tls.Config) net.Listener {
	return &listener{Listener: inner, config: config, links: map[string]map[*servedLink]bool{}}
}

type listener struct {
	net.Listener
	config *tls.Config

	mu    sync.Mutex
	links map[string]map[*servedLink]bool // by the subject of the caller's certificate
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	w := &wire{Conn: conn}
	return &servedLink{link: link{tls.Server(w, l.config), w}, listener: l}, nil
}

// servedLink is a link that a listener accepted.
type servedLink struct {
	link
	listener *listener
	// These are guarded by the listener's mutex.
	caller string
	closed bool
}

// ConnectionState is where net/http first needs the handshake. If that fails,
// or the caller has too many links, so does its first read.
func (s *servedLink) ConnectionState() tls.ConnectionState {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	err := s.HandshakeContext(ctx)
	state := s.Conn.ConnectionState()
	if err == nil && len(state.PeerCertificates) > 0 && !s.count(string(state.PeerCertificates[0].RawSubject)) {
		s.Close()
	}
	return state
}

func (s *servedLink) count(caller string) bool {
	l := s.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.closed || len(l.links[caller]) >= maxLinksPerCaller {
		return false
	}
	if l.links[caller] == nil {
		l.links[caller] = map[*servedLink]bool{}
	}
	s.caller, l.links[caller][s] = caller, true
	return true
}

func (s *servedLink) Close() error {
	l := s.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	s.closed = true
	if delete(l.links[s.caller], s); len(l.links[s.caller]) == 0 {
		delete(l.links, s.caller)
	}
	return s.link.Close()
}
