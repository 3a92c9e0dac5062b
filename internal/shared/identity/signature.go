package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
)

// maxSigners bounds the cache of verified node certificates.
const maxSigners = 4096

// Signature is a signature together with the certificate that made it, so that
// the authority's certificate is all that a verifier needs.
type Signature struct {
	Certificate []byte `json:"certificate"` // X.509, DER
	Value       []byte `json:"value"`       // ECDSA, ASN.1 DER
}

type signer struct {
	id  Identity
	key *ecdsa.PublicKey
}

// digest is SHA-256("sealedsum/v1/" || purpose || 0x00 || message). The purpose
// keeps a signature of one kind from passing as another, or as a TLS handshake's.
func digest(purpose string, message []byte) []byte {
	h := sha256.New()
	h.Write([]byte("sealedsum/v1/" + purpose + "\x00"))
	h.Write(message)
	return h.Sum(nil)
}

// Sign signs message for one purpose, a constant such as "receipt".
func (c *Credentials) Sign(purpose string, message []byte) (Signature, error) {
	pair := c.current()
	value, err := ecdsa.SignASN1(rand.Reader, pair.key, digest(purpose, message))
	if err != nil {
		return Signature{}, fmt.Errorf("signing a %s: %w", purpose, err)
	}
	return Signature{Certificate: pair.cert.Leaf.Raw, Value: value}, nil
}

// VerifyNode checks that a node of this federation signed message for purpose,
// and returns which. The certificate may have expired since: a manifest has to
// stay verifiable for longer than any certificate lives.
func (c *Credentials) VerifyNode(purpose string, message []byte, s Signature) (Identity, error) {
	by, err := c.nodeSigner(s.Certificate)
	if err != nil {
		return Identity{}, fmt.Errorf("signer of the %s: %w", purpose, err)
	}
	if !ecdsa.VerifyASN1(by.key, digest(purpose, message), s.Value) {
		return Identity{}, fmt.Errorf("the signature of %s does not match the %s", by.id, purpose)
	}
	return by.id, nil
}

func (c *Credentials) nodeSigner(der []byte) (signer, error) {
	c.signersMu.RLock()
	by, known := c.signers[string(der)]
	c.signersMu.RUnlock()
	if known {
		return by, nil
	}

	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return signer{}, err
	}
	if by.id, err = c.issued(cert); err != nil {
		return signer{}, err
	}
	if by.id.Role != Node {
		return signer{}, fmt.Errorf("%s is not a node", by.id)
	}
	if by.key, err = publicKey(cert.PublicKey); err != nil {
		return signer{}, err
	}

	c.signersMu.Lock()
	defer c.signersMu.Unlock()
	if len(c.signers) >= maxSigners {
		clear(c.signers)
	}
	c.signers[string(der)] = by
	return by, nil
}
