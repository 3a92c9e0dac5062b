//go:build unix

package voter

import (
	"bytes"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// network stands between the nodes. It holds every node's key, so it can tell
// who is calling and cut single links, in one direction or both.
type network struct {
	certs map[string]tls.Certificate // filled in before the first proxy starts

	mu      sync.Mutex
	changed sync.Cond          // a link was restored, or a node died
	cut     map[[2]string]bool // from, to
	lives   map[string]int     // how often each node has died
	noRaft  atomic.Value       // the name of a node that no new call of Raft's reaches or leaves
}

func (w *network) block(from, to string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut[[2]string{from, to}] = true
}

// mend restores the link between a and b.
func (w *network) mend(a, b string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.cut, [2]string{a, b})
	delete(w.cut, [2]string{b, a})
	w.changed.Broadcast()
}

func (w *network) heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.cut)
	w.changed.Broadcast()
}

func (w *network) died(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lives[name]++
	w.changed.Broadcast()
}

// pass holds bytes back while their link is cut, as TCP would. It reports false
// if their sender dies meanwhile.
func (w *network) pass(from, to string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	life := w.lives[from]
	for w.cut[[2]string{from, to}] && w.lives[from] == life {
		w.changed.Wait()
	}
	return w.lives[from] == life
}

func (w *network) cert(name string) []tls.Certificate { return []tls.Certificate{w.certs[name]} }

// front returns the URL of a proxy for one of a node's ports.
func (w *network) front(t *testing.T, name, protocol string, target func() string) string {
	l, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: w.cert(name), ClientAuth: tls.RequireAnyClientCert, NextProtos: []string{protocol},
		CurvePreferences: []tls.CurveID{tls.X25519}, // The default costs this one busy process far more.
	})
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go w.relay(conn.(*tls.Conn), name, protocol, target)
		}
	}()
	return "https://" + l.Addr().String()
}

// relay greets the caller only once the node has let it in. A node with no
// member hangs up before any handshake, and its proxy must be as cheap to refuse at.
func (w *network) relay(in *tls.Conn, name, protocol string, target func() string) {
	defer in.Close()
	if target() == "" {
		return
	}
	out, err := tls.Dial("tcp", target(), &tls.Config{
		Certificates: w.cert(name), InsecureSkipVerify: true, NextProtos: []string{protocol},
		CurvePreferences: []tls.CurveID{tls.CurveP256}, // the cheapest under the race detector
	})
	if err != nil {
		return
	}
	defer out.Close()
	if out.ConnectionState().PeerCertificates[0].Subject.CommonName != name {
		return // the node has died, and another has its port
	}
	if in.Handshake() != nil {
		return
	}
	caller := in.ConnectionState().PeerCertificates[0].Subject.CommonName
	go w.pump(out, in, caller, name)
	w.pump(in, out, name, caller)
}

func (w *network) pump(dst, src net.Conn, from, to string) {
	defer dst.Close()
	buf := make([]byte, 32<<10)
	for {
		n, err := src.Read(buf)
		if !w.pass(from, to) {
			return
		}
		if name := w.noRaft.Load(); (name == from || name == to) && bytes.Contains(buf[:n], []byte("T /raft")) {
			return
		}
		if _, writeErr := dst.Write(buf[:n]); err != nil || writeErr != nil {
			return
		}
	}
}
