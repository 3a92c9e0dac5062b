package voter

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// pipePort always has a caller waiting, who reads all that it is sent.
type pipePort struct{ net.Listener }

func (pipePort) Accept() (net.Conn, error) {
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	return near, nil
}

// TLS calls VerifyConnection before the caller has proved that the certificate is its own.
// In a bubble, an Accept that waits for a place fails the test at once.
func TestAStrangerWhoShowsANodesCertificateKeepsNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := new(revocationFilter)
		port, config := filter.guard(transport.Limit(pipePort{}, 2), &tls.Config{}, filter.checkPeer)
		showCertificate := func() net.Conn {
			conn, _ := port.Accept() // it cannot fail
			own, _ := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: conn})
			_ = own.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}})
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		node := showCertificate()
		node.Write([]byte("the end of the handshake"))
		for range 3 {
			showCertificate()
		}
		if _, err := node.Write([]byte("more")); err != nil {
			t.Errorf("a node that had finished its handshake lost its place: %v", err)
		}
	})
}
