package identity

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// New authorities reach a member in a letter, together with a new certificate. That certificate is from an authority
// which the member trusts, and names the whole new set. A kit takes both or neither. So whoever has a certificate from
// the real new authority trusts nobody else, whatever a thief of the old key has sent before.
//
// Every program but a node takes them into use with that certificate. A node's ledger cannot, so a node keeps to those
// with which it started.

// oidAuthorities is the dnQualifier of a certificate's subject, which has the fingerprint of that set.
var oidAuthorities = asn1.ObjectIdentifier{2, 5, 4, 46}

func (t *trust) hasBeenReplaced() bool { return len(t.members.all()) > 1 }

// AuthoritiesOf returns the fingerprint of the authorities as they were when a certificate was issued.
// It is "" until they have been replaced for the first time.
func AuthoritiesOf(cert *x509.Certificate) (fingerprint string) {
	for _, name := range cert.Subject.Names {
		if name.Type.Equal(oidAuthorities) {
			fingerprint, _ = name.Value.(string)
		}
	}
	return fingerprint
}

// TrustNews returns what a letter says of the authorities. It is nil until they have been replaced for the first time.
func (t *trust) TrustNews() []byte {
	if !t.hasBeenReplaced() {
		return nil
	}
	files := map[string]string{}
	_ = t.write("", func(name string, text []byte, _ fs.FileMode) error {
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

// CertifyingAsFormer returns an authority whose certificates the oldest active keys sign.
func (a *Authority) CertifyingAsFormer() *Authority {
	former := a.AsFormer()
	former.certifiesAsFormer = true
	return former
}

// IsByFormer reports whether the authorities are being replaced, and the old ones have issued a member's certificate.
func (a *Authority) IsByFormer(cert *x509.Certificate) bool {
	return issuerAmong(cert, a.members.active[1:]) != nil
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

// ErrPastAuthorities is for a certificate that names authorities which a kit has left behind.
var ErrPastAuthorities = errors.New("the kit has newer certificate authorities")

// Follow returns the authorities that a certificate names, or nil if those are t's or it names none. They are in news.
// They replace t's whole, so one that is not among them is dropped.
func (t *Trust) Follow(cert *x509.Certificate, news []byte) (*Trust, error) {
	named := AuthoritiesOf(cert)
	if _, err := t.usable(cert); err != nil || named == "" || named == t.Fingerprint() {
		return nil, err
	}
	var files map[string]string
	_ = json.Unmarshal(news, &files) // Then a file is missing.
	next, err := readTrustWith("", func(name string) ([]byte, error) {
		if files[name] == "" {
			return nil, fs.ErrNotExist
		}
		return []byte(files[name]), nil
	})
	if err != nil || next.Fingerprint() != named {
		return nil, errors.New("its certificate names other certificate authorities than came with it")
	}
	if !next.canFollow(&t.trust) {
		return nil, ErrPastAuthorities
	}
	_, err = next.usable(cert)
	if err := errors.Join(err, CheckBegun(next.nodes.active[0]), CheckBegun(next.members.active[0])); err != nil {
		return nil, err
	}
	return &Trust{next, append(slices.Clip(t.steps), step{cert.Raw, news})}, nil
}

// Admits reports whether a certificate can open connections.
func (t *Trust) Admits(cert *x509.Certificate) bool {
	_, err := t.usable(cert)
	return err == nil
}

// Write replaces the authorities in dir. After a crash, writing them again finishes the job.
func (t *Trust) Write(dir string) error {
	for file, g := range t.byFile() {
		if len(g.retired) > 0 {
			continue
		}
		if err := os.Remove(filepath.Join(dir, retiredFileOf(file))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return t.write(dir, durable.WriteFile)
}

// extends reports whether g has forgotten none of the earlier certificates, and has brought back no retired one.
func (g generations) extends(was generations) bool {
	isForgotten := func(cert *x509.Certificate) bool { return !slices.ContainsFunc(g.all(), cert.Equal) }
	return !slices.ContainsFunc(was.all(), isForgotten) && !g.bringsBack(was)
}

func (g generations) bringsBack(was generations) bool {
	isActive := func(cert *x509.Certificate) bool { return slices.ContainsFunc(g.active, cert.Equal) }
	return slices.ContainsFunc(was.retired, isActive)
}

func (t *trust) extends(old *trust) bool {
	return t.nodes.extends(old.nodes) && t.members.extends(old.members)
}

func (t *trust) bringsBack(old *trust) bool {
	return t.nodes.bringsBack(old.nodes) || t.members.bringsBack(old.members)
}

// canFollow is false if t may be an earlier state of old, which an old letter must not bring back.
func (t *trust) canFollow(old *trust) bool { return !t.bringsBack(old) && !old.extends(t) }

// changedTrust returns the kit's authorities if they have changed since c took them. They may have done so several
// times, so only one that has lost its retirement shows that they went back, as they do if a spare folder is deleted.
func (c *Credentials) changedTrust() *trust {
	t, err := ReadNewestTrust(c.dir, c.spare)
	if held := c.trust.Load(); err != nil || t.Fingerprint() == held.Fingerprint() || t.bringsBack(held) {
		return nil
	}
	return &t.trust
}

// AwaitsRestart reports whether a node's kit has other authorities than it has started with.
func (c *Credentials) AwaitsRestart() bool { return c.changedTrust() != nil }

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

// TrustNews is [Trust.TrustNews], of the newest authorities in the kit, which a node may not yet use.
func (c *Credentials) TrustNews() []byte { return cmp.Or(c.changedTrust(), c.trust.Load()).TrustNews() }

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
