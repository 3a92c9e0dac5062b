package identity

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// trust is the authorities that an owner accepts.
type trust struct {
	nodes, members generations
	// issuers are those of the [ChainFile], which are not trusted.
	issuers []*x509.Certificate
}

// generations are the certificates that one authority has had, newest first.
type generations struct {
	// active has two during a rotation, and otherwise one.
	active []*x509.Certificate
	// retired ones open no connection. They are kept so that old receipts, manifests
	// and orders can still be verified.
	retired []*x509.Certificate
}

func retiredFileOf(file string) string { return "retired-" + file }

func (t *trust) byFile() map[string]*generations {
	return map[string]*generations{NodeCAFile: &t.nodes, MemberCAFile: &t.members}
}

func (t *trust) of(role Role) generations {
	if role == Node {
		return t.nodes
	}
	return t.members
}

func (g generations) all() []*x509.Certificate { return slices.Concat(g.active, g.retired) }

func readTrust(dir string) (trust, error) { return readTrustWith(dir, ReadProtected) }

func readTrustWith(dir string, readFile func(string) ([]byte, error)) (t trust, err error) {
	read := func(file string, isOptional bool) (certs []*x509.Certificate) {
		if err == nil {
			certs, err = readCertificatesWith(filepath.Join(dir, file), readFile)
			if isOptional && errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
		return certs
	}
	for file, g := range t.byFile() {
		g.active, g.retired = read(file, false), read(retiredFileOf(file), true)
	}
	t.issuers = read(ChainFile, true)
	return t, err
}

// readCertificates reads a file of one or more certificates.
func readCertificates(path string) ([]*x509.Certificate, error) {
	return readCertificatesWith(path, ReadProtected)
}

func readCertificatesWith(path string, readFile func(string) ([]byte, error)) (certs []*x509.Certificate, err error) {
	text, err := readFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certs = append(certs, cert)
	}
	if certs == nil {
		return nil, fmt.Errorf("%s holds no certificate in PEM form", path)
	}
	return certs, nil
}

func encodeCertificates(certs []*x509.Certificate) (text []byte) {
	for _, cert := range certs {
		text = append(text, EncodeCertificate(cert)...)
	}
	return text
}

// write saves the retired certificates first, so that a crash never loses one.
func (t *trust) write(dir string, writeFile func(string, []byte, fs.FileMode) error) error {
	writeAll := func(file string, certs []*x509.Certificate) error {
		if len(certs) == 0 {
			return nil
		}
		return writeFile(filepath.Join(dir, file), encodeCertificates(certs), 0o644)
	}
	if err := writeAll(ChainFile, t.issuers); err != nil {
		return err
	}
	for file, g := range t.byFile() {
		if err := writeAll(retiredFileOf(file), g.retired); err != nil {
			return err
		}
		if err := writeAll(file, g.active); err != nil {
			return err
		}
	}
	return nil
}

// issued checks that the authority for cert's role signed it, now or before a
// rotation. It ignores dates.
func (t *trust) issued(cert *x509.Certificate) (Identity, error) {
	id, err := Of(cert)
	if err == nil && issuerAmong(cert, t.of(id.Role).all()) == nil {
		return Identity{}, errNotIssued(id)
	}
	return id, err
}

// OwnerOf returns whom a present or retired authority has issued a certificate to. It ignores dates.
func (t *trust) OwnerOf(der []byte) (Identity, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return Identity{}, err
	}
	return t.issued(cert)
}

func errNotIssued(id Identity) error {
	return fmt.Errorf("the certificate of %s was not issued by this federation", id)
}

// RetiredAuthorities returns the serial numbers of the authorities that open no more connections.
// What they certified can still sign until an operator revokes those numbers.
func (t *trust) RetiredAuthorities() (serials []string) {
	for _, cert := range slices.Concat(t.nodes.retired, t.members.retired) {
		serials = append(serials, cert.SerialNumber.Text(16))
	}
	return serials
}

// IsFromRetiredAuthority reports whether a signature's certificate is one that a retired authority issued.
func (t *trust) IsFromRetiredAuthority(s Signature) bool {
	cert, err := x509.ParseCertificate(s.Certificate)
	return err == nil && issuerAmong(cert, slices.Concat(t.nodes.retired, t.members.retired)) != nil
}

var errRetired = errors.New("is from a retired authority")

// usable is issued for a certificate that is to open connections.
func (t *trust) usable(cert *x509.Certificate) (Identity, error) {
	id, err := t.issued(cert)
	if err == nil && issuerAmong(cert, t.of(id.Role).active) == nil {
		return Identity{}, fmt.Errorf("the certificate of %s %w: get the file from "+
			"the authority's last 'sealedsum cert renew', and run 'sealedsum cert trust --kit KIT DIR FILE' with it",
			id, errRetired)
	}
	return id, err
}

// issuerAmong returns the authority that signed a certificate, or nil.
func issuerAmong(cert *x509.Certificate, authorities []*x509.Certificate) *x509.Certificate {
	for _, authority := range authorities {
		if cert.CheckSignatureFrom(authority) == nil {
			return authority
		}
	}
	return nil
}

func poolOf(certs ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range certs {
		pool.AddCert(cert)
	}
	return pool
}

// InstallTrust makes the kit in dir accept the authorities in the folder from, which
// [Authority.WriteTrust] wrote. It refuses any that would lock the owner out, that
// belong to another federation, or that would undo a rotation.
func InstallTrust(dir, from string) error { return installTrust(dir, from, false) }

// WidenTrust is InstallTrust that still accepts what the kit has accepted so far. It lets a kit
// that has slept through a whole rotation take in a certificate from the new authorities.
func WidenTrust(dir, from string) error { return installTrust(dir, from, true) }

func installTrust(dir, from string, keepOld bool) error {
	old, err := readTrust(dir)
	if err != nil {
		return err
	}
	next, err := readTrust(from)
	if err != nil {
		return err
	}
	for file, g := range next.byFile() {
		was := old.byFile()[file]
		if !g.extends(*was) {
			return fmt.Errorf("%s is older than the kit's own, or is another federation's: get the newest from the authority",
				filepath.Join(from, file))
		}
		// Whatever such an authority certified would be refused too, and its owner could not be reached.
		if begins := g.active[0].NotBefore; time.Now().Before(begins) {
			return fmt.Errorf("%s is not valid until %s: check this machine's clock and the authority's, and wait until then",
				filepath.Join(from, file), begins.Format(time.RFC3339))
		}
		if keepOld {
			isKept := func(cert *x509.Certificate) bool { return slices.ContainsFunc(was.active, cert.Equal) }
			kept := slices.DeleteFunc(slices.Clone(g.retired), func(cert *x509.Certificate) bool { return !isKept(cert) })
			g.active, g.retired = append(g.active, kept...), slices.DeleteFunc(g.retired, isKept)
		}
	}
	own, err := readCertificates(filepath.Join(dir, CertFile))
	if err == nil {
		_, err = next.usable(own[0])
	}
	if err != nil {
		return err
	}
	return next.write(dir, durable.WriteFile)
}

// ReadProtected reads a key or a certificate, unless other users could have replaced it.
func ReadProtected(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// Windows has no such bits, and reports every writable file as writable by all.
	if info.Mode().Perm()&0o022 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf(
			"other users can write to %s: check that it is the file you were given, and run 'chmod go-w' on it", path)
	}
	return os.ReadFile(path)
}

// ReadOwner returns whom the certificate in a kit names, without verifying it.
func ReadOwner(dir string) (Identity, error) {
	certs, err := readCertificates(filepath.Join(dir, CertFile))
	if err != nil {
		return Identity{}, err
	}
	return Of(certs[0])
}

// Founded is when the federation's first authority began. No round is older.
func (t *trust) Founded() time.Time {
	all := t.nodes.all()
	return all[len(all)-1].NotBefore
}
