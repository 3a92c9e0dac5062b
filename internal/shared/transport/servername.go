package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
)

// forHost adapts the TLS settings for a node to the host at which it is reached.
//
// Load balancers route by the server name in the handshake (SNI), and proxies often
// demand that it be the host that was asked for. So the host is sent as the server
// name, and the certificate is still verified against the node's own name. An IP
// address cannot be a server name, so in its place the node's name is sent.
func forHost(host string, config *tls.Config) *tls.Config {
	node := config.ServerName
	if host == node || net.ParseIP(host) != nil {
		return config
	}
	adapted := config.Clone()
	adapted.ServerName = host
	if config.ClientSessionCache != nil {
		adapted.ClientSessionCache = nodeSessions{config.ClientSessionCache, node}
	}
	if config.InsecureSkipVerify { // It verifies the node's name by itself.
		return adapted
	}
	// This is how crypto/tls lets a caller verify another name than the one that it
	// sends. VerifyConnection does all that is skipped, on resumed sessions too.
	adapted.InsecureSkipVerify = true
	adapted.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the node showed no certificate")
		}
		state.VerifiedChains, err = state.PeerCertificates[0].Verify(x509.VerifyOptions{DNSName: node, Roots: config.RootCAs})
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if config.VerifyConnection == nil {
			return nil
		}
		return config.VerifyConnection(state)
	}
	return adapted
}

// nodeSessions files sessions under the node's name, since nodes can share a host.
type nodeSessions struct {
	cache tls.ClientSessionCache
	node  string
}

func (s nodeSessions) Get(string) (*tls.ClientSessionState, bool)    { return s.cache.Get(s.node) }
func (s nodeSessions) Put(_ string, session *tls.ClientSessionState) { s.cache.Put(s.node, session) }
