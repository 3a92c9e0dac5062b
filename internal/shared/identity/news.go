package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// New authorities reach a member in a letter that an authority which it trusts has signed, together with a new
// certificate. Every program but a node takes them into use with that certificate. A node's ledger cannot, so a node
// keeps to those with which it started.

// TrustNews returns what a letter says of the authorities. It is nil until they have been replaced for the first time.
func (a *Authority) TrustNews() []byte {
	if len(a.members.all()) == 1 {
		return nil
	}
	files := map[string]string{}
	_ = a.write("", func(name string, text []byte, _ fs.FileMode) error {
		files[name] = string(text)
		return nil
	})
	text, _ := json.Marshal(files) // plain fields, which always encode
	return text
}

// AsFormer returns an authority whose statements the oldest active key signs, which is the one that everybody trusts.
func (a *Authority) AsFormer() *Authority {
	former := *a
	former.signsAsFormer = true
	return &former
}

// Reissue returns a certificate that ends a second after an earlier one, from the same authority unless that is
// retired. Whoever calls with it has taken in its letter.
func (a *Authority) Reissue(certPEM []byte, edition uint64) ([]byte, error) {
	old, err := ParseCertificate(certPEM)
	if err != nil {
		return nil, err
	}
	s, key, err := subjectOf(old, old.NotAfter.Add(time.Second), edition)
	if err != nil {
		return nil, err
	}
	active := a.of(s.Role).active
	if ca := issuerAmong(old, active); ca != nil {
		return a.certifyBy(ca, s, key)
	}
	return a.certifyBy(active[0], s, key)
}

// Follow returns the authorities that a letter names, or nil if t is as new.
func (t *Trust) Follow(news []byte) (*Trust, error) {
	var files map[string]string
	if err := json.Unmarshal(news, &files); err != nil {
		return nil, err
	}
	next, err := readTrustWith("", func(name string) ([]byte, error) {
		if files[name] == "" {
			return nil, fs.ErrNotExist
		}
		return []byte(files[name]), nil
	})
	if err != nil || !next.isNewerThan(&t.trust) {
		return nil, err
	}
	return &Trust{next}, errors.Join(CheckBegun(next.nodes.active[0]), CheckBegun(next.members.active[0]))
}

// Admits reports whether a certificate can open connections.
func (t *Trust) Admits(cert *x509.Certificate) bool {
	_, err := t.usable(cert)
	return err == nil
}

// Write replaces the authorities in dir. After a crash, writing them again finishes the job.
func (t *Trust) Write(dir string) error { return t.write(dir, durable.WriteFile) }

// extends reports whether g has forgotten none of the earlier certificates, and has brought back no retired one.
func (g generations) extends(was generations) bool {
	return !slices.ContainsFunc(was.all(), func(cert *x509.Certificate) bool {
		return !slices.ContainsFunc(g.all(), cert.Equal) ||
			slices.ContainsFunc(was.retired, cert.Equal) && slices.ContainsFunc(g.active, cert.Equal)
	})
}

func (t *trust) isNewerThan(old *trust) bool {
	return t.nodes.extends(old.nodes) && t.members.extends(old.members) && t.Fingerprint() != old.Fingerprint()
}

// readNewestTrust reads the authorities of a kit, or those in its spare folder if they are newer, and says which.
func readNewestTrust(dir, spare string) (t trust, from string, err error) {
	t, err = readTrust(dir)
	if err != nil || spare == "" {
		return t, dir, err
	}
	if newer, err := readTrust(spare); err == nil && newer.isNewerThan(&t) {
		return newer, spare, nil
	}
	return t, dir, nil
}

// ReadNewestTrust is [ReadTrust] for a kit that may be read-only.
func ReadNewestTrust(dir, spare string) (*Trust, error) {
	t, _, err := readNewestTrust(dir, spare)
	return &Trust{t}, err
}

// NodeCAPath is the file from which the nodes' authorities were loaded.
func (c *Credentials) NodeCAPath() string { return filepath.Join(c.trustDir, NodeCAFile) }

// AwaitsRestart reports whether a node's kit has newer authorities than it has started with.
func (c *Credentials) AwaitsRestart() bool {
	t, _, err := readNewestTrust(c.dir, c.spare)
	return err == nil && t.isNewerThan(c.trust.Load())
}

// FollowingClientTLS is ClientTLS for a program that may run for longer than the authorities last.
// Each handshake is verified against those that it trusts by then.
func (c *Credentials) FollowingClientTLS(node string) *tls.Config {
	config := c.ClientTLS(node)
	isThatNode := config.VerifyConnection
	config.InsecureSkipVerify = true // VerifyConnection does all that this skips, on resumed sessions too.
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the node showed no certificate")
		}
		c.current() // Another process may have taken in the letter.
		roots := poolOf(c.trust.Load().nodes.active...)
		state.VerifiedChains, err = state.PeerCertificates[0].Verify(x509.VerifyOptions{DNSName: node, Roots: roots})
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return isThatNode(state)
	}
	return config
}

// These ask the authorities that are trusted now.

// VerifyAuthority is [Trust.VerifyAuthority].
func (c *Credentials) VerifyAuthority(purpose string, message, signature []byte) error {
	return c.trust.Load().VerifyAuthority(purpose, message, signature)
}

// VerifyPastAuthority is [Trust.VerifyPastAuthority].
func (c *Credentials) VerifyPastAuthority(purpose string, message, signature []byte) error {
	return c.trust.Load().VerifyPastAuthority(purpose, message, signature)
}

// Fingerprint is [Trust.Fingerprint].
func (c *Credentials) Fingerprint() string { return c.trust.Load().Fingerprint() }

// OwnerOf is [Trust.OwnerOf].
func (c *Credentials) OwnerOf(der []byte) (Identity, error) { return c.trust.Load().OwnerOf(der) }

// RetiredAuthorities is [Trust.RetiredAuthorities].
func (c *Credentials) RetiredAuthorities() []string { return c.trust.Load().RetiredAuthorities() }

// IsFromRetiredAuthority is [Trust.IsFromRetiredAuthority].
func (c *Credentials) IsFromRetiredAuthority(s Signature) bool {
	return c.trust.Load().IsFromRetiredAuthority(s)
}

// Founded is [Trust.Founded].
func (c *Credentials) Founded() time.Time { return c.trust.Load().Founded() }
