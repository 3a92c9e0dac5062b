package identity

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

const (
	certBlock    = "CERTIFICATE"
	keyBlock     = "PRIVATE KEY"
	requestBlock = "CERTIFICATE REQUEST"
)

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func decodePEM(kind string, text []byte) ([]byte, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != kind {
		return nil, fmt.Errorf("expected a PEM block of type %s", kind)
	}
	return block.Bytes, nil
}

// ParseCertificate reads one certificate in PEM form, without verifying it.
func ParseCertificate(certPEM []byte) (*x509.Certificate, error) {
	der, err := decodePEM(certBlock, certPEM)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// EncodeCertificate returns a certificate in PEM form.
func EncodeCertificate(cert *x509.Certificate) []byte { return encodePEM(certBlock, cert.Raw) }
