package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

const (
	// DefaultLifetime is how long a certificate lasts unless told otherwise.
	DefaultLifetime = 365 * 24 * time.Hour

	authorityLifetime = 20 * DefaultLifetime
	clockSlack        = time.Hour
)

// Authority holds both of a federation's certificate authorities, with their
// keys. It belongs in no kit. It is safe for concurrent use.
type Authority struct{ nodes, members issuer }

type issuer struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// Subject says what a certificate is to state.
type Subject struct {
	Role     Role
	Name     string
	Hosts    []string  // for a node: the host names and addresses it is reached at
	NotAfter time.Time // zero means DefaultLifetime from now
}

// NewAuthority creates the two authorities of a new federation.
func NewAuthority(federation string) (*Authority, error) {
	nodes, err := newIssuer(federation, "SealedSum node CA")
	if err != nil {
		return nil, err
	}
	members, err := newIssuer(federation, "SealedSum member CA")
	if err != nil {
		return nil, err
	}
	return &Authority{nodes, members}, nil
}

func newIssuer(federation, name string) (issuer, error) {
	key, err := newKey()
	if err != nil {
		return issuer{}, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{federation}, CommonName: name},
		NotBefore:             time.Now().Add(-clockSlack),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return issuer{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return issuer{cert, key}, err
}

func (a *Authority) issuersByFile() map[string]*issuer {
	return map[string]*issuer{NodeCAFile: &a.nodes, MemberCAFile: &a.members}
}

func keyFileOf(certFile string) string { return strings.TrimSuffix(certFile, ".pem") + "-key.pem" }

// Save writes the authority, keys included, into dir.
func (a *Authority) Save(dir string) error {
	if err := a.WriteTrust(dir); err != nil {
		return err
	}
	for file, ca := range a.issuersByFile() {
		keyPEM, err := encodeKey(ca.key)
		if err != nil {
			return err
		}
		if err := durable.WriteFile(filepath.Join(dir, keyFileOf(file)), keyPEM, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// LoadAuthority reads what [Authority.Save] wrote.
func LoadAuthority(dir string) (*Authority, error) {
	a := &Authority{}
	for file, ca := range a.issuersByFile() {
		pair, err := tls.LoadX509KeyPair(filepath.Join(dir, file), filepath.Join(dir, keyFileOf(file)))
		if err != nil {
			return nil, fmt.Errorf("%s is not a federation's authority folder: %w", dir, err)
		}
		key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
		if !ok {
			return nil, fmt.Errorf("%s: %w", file, errNotP256)
		}
		*ca = issuer{pair.Leaf, key}
	}
	return a, nil
}

// WriteTrust writes the two authorities' certificates, without keys, into dir.
func (a *Authority) WriteTrust(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for file, ca := range a.issuersByFile() {
		if err := os.WriteFile(filepath.Join(dir, file), encodePEM(certBlock, ca.cert.Raw), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// Issue makes a key and a certificate for s, and writes into dir all that
// [Load] reads.
func (a *Authority) Issue(dir string, s Subject) error {
	key, err := newKey()
	if err != nil {
		return err
	}
	certPEM, err := a.certify(s, &key.PublicKey)
	if err != nil {
		return err
	}
	keyPEM, err := encodeKey(key)
	if err != nil {
		return err
	}
	if err := a.WriteTrust(dir); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, KeyFile), keyPEM, 0o600),
		os.WriteFile(filepath.Join(dir, CertFile), certPEM, 0o644),
	)
}

// SignRequest certifies the key in a PEM signing request as s. Only the key is
// taken from the request: who its holder is, is the authority's to say.
func (a *Authority) SignRequest(requestPEM []byte, s Subject) (certPEM []byte, err error) {
	der, err := decodePEM(requestBlock, requestPEM)
	if err != nil {
		return nil, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, err
	}
	if err := request.CheckSignature(); err != nil {
		return nil, fmt.Errorf("the request was not signed by its own key: %w", err)
	}
	if asked := request.Subject.CommonName; asked != s.Name {
		return nil, fmt.Errorf("the request is for %q, not %q: check whose request this is", asked, s.Name)
	}
	key, err := publicKey(request.PublicKey)
	if err != nil {
		return nil, err
	}
	return a.certify(s, key)
}

func (a *Authority) certify(s Subject, key *ecdsa.PublicKey) ([]byte, error) {
	if err := errors.Join(CheckRole(s.Role), CheckName(s.Name)); err != nil {
		return nil, err
	}
	if s.NotAfter.IsZero() {
		s.NotAfter = time.Now().Add(DefaultLifetime)
	}
	ca := a.members
	template := &x509.Certificate{
		Subject: pkix.Name{
			Organization:       ca.cert.Subject.Organization,
			OrganizationalUnit: []string{string(s.Role)},
			CommonName:         s.Name,
		},
		NotBefore:   time.Now().Add(-clockSlack),
		NotAfter:    s.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if s.Role == Node {
		ca = a.nodes
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{s.Name}
		for _, host := range s.Hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else if host != s.Name {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.cert, key, ca.key)
	if err != nil {
		return nil, fmt.Errorf("certifying %s: %w", s.Name, err)
	}
	return encodePEM(certBlock, der), nil
}
