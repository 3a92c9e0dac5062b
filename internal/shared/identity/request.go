package identity

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// NextKeyFile holds a key whose certificate has been asked for and not yet
// installed.
const NextKeyFile = "next-key.pem"

// NewRequest returns a PEM signing request in the given name, for a new key that
// stays in dir. Credentials already there are untouched until [Install]. Asking
// again reuses the waiting key, so a request already sent stays good.
func NewRequest(dir, name string) ([]byte, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	keyPEM, err := nextKey(dir)
	if err != nil {
		return nil, err
	}
	keyDER, err := decodePEM(keyBlock, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NextKeyFile, err)
	}
	key, err := x509.ParsePKCS8PrivateKey(keyDER)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NextKeyFile, err)
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}, key)
	if err != nil {
		return nil, err
	}
	return encodePEM(requestBlock, der), nil
}

func nextKey(dir string) ([]byte, error) {
	path := filepath.Join(dir, NextKeyFile)
	if keyPEM, err := ReadProtected(path); !errors.Is(err, fs.ErrNotExist) {
		return keyPEM, err
	}
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	keyPEM, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return keyPEM, durable.WriteFile(path, keyPEM, 0o600)
}

// Install puts into use the certificate that answers a [NewRequest], with the
// key that was waiting for it. A running program picks both up by itself.
func Install(dir string, certPEM []byte) (Identity, error) {
	keyPEM, err := ReadProtected(filepath.Join(dir, NextKeyFile))
	if err != nil {
		return Identity{}, fmt.Errorf("no key is waiting for a certificate: make a signing request first: %w", err)
	}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return Identity{}, fmt.Errorf("the certificate does not answer this kit's request: %w", err)
	}
	t, err := readTrust(dir)
	if err != nil {
		return Identity{}, err
	}
	id, err := t.usable(pair.Leaf)
	if err != nil {
		return Identity{}, err
	}
	if time.Now().After(pair.Leaf.NotAfter) {
		return Identity{}, errors.New("the certificate has expired already: have the request signed again")
	}
	if old, err := readCertificates(filepath.Join(dir, CertFile)); err == nil {
		if was, err := Of(old[0]); err == nil && (was.Role != id.Role || was.Name != id.Name) {
			return Identity{}, fmt.Errorf("the certificate is for %s, but the kit belongs to %s: have the request signed again", id, was)
		}
	}
	// A crash between these two steps leaves the key waiting, so installing
	// again finishes the job.
	if err := durable.WriteFile(filepath.Join(dir, CertFile), certPEM, 0o644); err != nil {
		return Identity{}, err
	}
	return id, durable.Rename(filepath.Join(dir, NextKeyFile), filepath.Join(dir, KeyFile))
}
