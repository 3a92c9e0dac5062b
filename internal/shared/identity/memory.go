package identity

import (
	"crypto/tls"
	"crypto/x509"
)

// Credentials makes a key and a certificate for s that are never written to a disk.
func (a *Authority) Credentials(s Subject) (*Credentials, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	certPEM, err := a.certify(s, &key.PublicKey)
	if err != nil {
		return nil, err
	}
	der, err := decodePEM(certBlock, certPEM)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	self, err := Of(leaf)
	pair := &keyPair{
		self: self,
		key:  key,
		cert: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf},
	}
	c := &Credentials{pair: pair}
	c.trust.Store(new(a.trust))
	return c, err
}
