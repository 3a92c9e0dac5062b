package voter

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
)

// guests keeps revoked nodes away from the ledger's two ports, and this node
// away from theirs. etcd asks only who signed a certificate, and only when a
// connection is made.
type guests struct {
	mu     sync.Mutex
	check  func(*x509.Certificate) error
	inside map[*guest]*x509.Certificate
}

// SetAdmission turns away every certificate for which check fails, and closes
// the connections that such certificates have open. check must not block.
func (v *Voter) SetAdmission(check func(*x509.Certificate) error) {
	g := &v.guests
	g.mu.Lock()
	defer g.mu.Unlock()
	g.check = check
	for conn, cert := range g.inside {
		if check(cert) != nil {
			conn.Conn.Close()
			delete(g.inside, conn)
		}
	}
}

// guard returns l and config changed so that the guests are known. The two
// must be used together.
func (g *guests) guard(l net.Listener, config *tls.Config) (net.Listener, *tls.Config) {
	guarded := config.Clone()
	guarded.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own := config.Clone()
		own.VerifyConnection = func(state tls.ConnectionState) error {
			return g.admit(hello.Conn.(*guest), state.PeerCertificates[0])
		}
		return own, nil
	}
	return guestListener{l, g}, guarded
}

func (g *guests) admit(conn *guest, cert *x509.Certificate) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.check != nil {
		if err := g.check(cert); err != nil {
			return err
		}
	}
	if g.inside == nil {
		g.inside = map[*guest]*x509.Certificate{}
	}
	g.inside[conn] = cert
	return nil
}

// checkHost refuses a revoked node that this one has called. Its answer could
// pass for the newest membership, or the newest log.
func (g *guests) checkHost(state tls.ConnectionState) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.check == nil {
		return nil
	}
	return g.check(state.PeerCertificates[0])
}

type guestListener struct {
	net.Listener
	guests *guests
}

func (l guestListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &guest{conn, l.guests}, nil
}

type guest struct {
	net.Conn
	guests *guests
}

func (c *guest) Close() error {
	c.guests.mu.Lock()
	delete(c.guests.inside, c)
	c.guests.mu.Unlock()
	return c.Conn.Close()
}
