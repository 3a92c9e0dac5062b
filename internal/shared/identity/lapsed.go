package identity

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
)

// A node that has lost its renewal with its disk has only an expired certificate. It may open a
// connection of a special kind, to ask for that renewal. Such a connection has no verified chain,
// so [Credentials.Peer] refuses it, whatever the dates of the certificate.

// lapsedProtocol is offered in the handshake (ALPN) beside HTTP/1.1, to ask for such a connection.
const lapsedProtocol = "sealedsum-lapsed"

// LapsedClientTLS is ClientTLS for a connection to a listener with [Credentials.AdmitLapsed].
func (c *Credentials) LapsedClientTLS(node string) *tls.Config {
	config := c.ClientTLS(node)
	config.NextProtos, config.ClientSessionCache = append(config.NextProtos, lapsedProtocol), nil
	return config
}

// AdmitLapsed makes a listener's settings also take such connections, from nodes only.
func (c *Credentials) AdmitLapsed(config *tls.Config) *tls.Config {
	lapsed := config.Clone()
	lapsed.ClientAuth, lapsed.SessionTicketsDisabled = tls.RequireAnyClientCert, true
	lapsed.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.LapsedPeer(&state)
		return err
	}
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, lapsedProtocol) {
			return lapsed, nil
		}
		return nil, nil
	}
	return config
}

// LapsedPeer returns the node at the other end of a connection, whether or not its certificate has expired.
func (c *Credentials) LapsedPeer(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the connection has no certificate")
	}
	id, err := c.trust.Load().usable(state.PeerCertificates[0])
	if err == nil && id.Role != Node {
		return Identity{}, fmt.Errorf("%s is not a node", id)
	}
	return id, err
}
