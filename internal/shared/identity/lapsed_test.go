package identity

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestALapsedConnectionNeedsANodesKeyAndNeverBecomesAnOrdinaryOne(t *testing.T) {
	ours, theirs := must.Get(NewAuthority("ours")), must.Get(NewAuthority("theirs"))
	node := issue(t, ours, Subject{Role: Node, Name: "node-1"})
	server := node.AdmitLapsed(node.ServerTLS())
	subject := Subject{Role: Node, Name: "node-2", NotAfter: time.Now().Add(-time.Minute)}
	expired, foreign := issue(t, ours, subject), issue(t, theirs, subject)

	showing := func(key *Credentials, chain ...*Credentials) *tls.Config {
		config, cert := expired.LapsedClientTLS("node-1"), &tls.Certificate{PrivateKey: key.current().key}
		for _, c := range chain {
			cert.Certificate = append(cert.Certificate, c.Certificate().Raw)
		}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil }
		return config
	}
	must.Get(connect(t, server, showing(expired, expired)))
	for name, client := range map[string]*tls.Config{
		"no certificate":                    showing(expired),
		"a node's certificate, but no key":  showing(foreign, expired),
		"a foreign one in front of our own": showing(foreign, foreign, expired),
		"a bank in good standing":           issue(t, ours, Subject{Role: Bank, Name: "node-2"}).LapsedClientTLS("node-1"),
		"an operator in good standing":      issue(t, ours, Subject{Role: Operator, Name: "olga"}).LapsedClientTLS("node-1"),
	} {
		if _, err := connect(t, server, client); err == nil {
			t.Errorf("%s: got in", name)
		}
	}

	// No session passes from one kind of connection to the other, in either direction.
	valid := issue(t, ours, Subject{Role: Node, Name: "node-2"})
	for _, caller := range []*Credentials{expired, valid} {
		lapsed, usual := caller.LapsedClientTLS("node-1"), caller.ClientTLS("node-1")
		lapsed.ClientSessionCache = usual.ClientSessionCache
		for range 2 {
			state := must.Get(connect(t, server, lapsed))
			if peer, err := node.Peer(state); err == nil || state.DidResume {
				t.Errorf("a lapsed connection was resumed, or counts as %v", peer)
			}
			if _, err := connect(t, server, usual); (err == nil) != (caller == valid) {
				t.Errorf("a certificate that ends at %v gets %v", caller.Certificate().NotAfter, err)
			}
		}
	}
}
