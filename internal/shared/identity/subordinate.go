package identity

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// A consortium may make the two authorities itself, in a folder of their own, so that their keys are in a device or
// its own CA certifies them. Kits still trust only those two. So nothing else that the consortium's root has
// certified can speak in the federation, and no handshake grows with the chain.

// ChainFile has the certificates above the two authorities, if there are any. It is for those who audit a kit.
const ChainFile = "ca-chain.pem"

// RequestAuthority puts the key of one authority, named by its file, into dir, and beside it a request for its
// certificate. With isOwnRoot, it writes a certificate that the key has signed itself. It returns that file.
func RequestAuthority(dir, certFile, organization string, d Device, isOwnRoot bool) (string, error) {
	key, err := waitingKey(dir, keyFileOf(certFile), d)
	if err != nil {
		return "", err
	}
	name := pkix.Name{CommonName: authorityNames[certFile]}
	if organization != "" {
		name.Organization = []string{organization}
	}
	path := filepath.Join(dir, certFile)
	if isOwnRoot {
		cert, err := newRoot(name, key)
		if err != nil {
			return "", err
		}
		return path, durable.WriteFile(path, EncodeCertificate(cert), 0o644)
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: name}, key)
	if err != nil {
		return "", err
	}
	path = strings.TrimSuffix(path, ".pem") + ".csr"
	return path, durable.WriteFile(path, encodePEM(requestBlock, der), 0o644)
}

// ImportAuthority returns the two authorities in such a folder. Each one's file has its certificate, and all above it.
func ImportAuthority(dir string) (*Authority, error) {
	a := &Authority{keys: map[*x509.Certificate]crypto.Signer{}}
	for _, file := range []string{NodeCAFile, MemberCAFile} {
		if err := a.importOne(dir, file); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(dir, file), err)
		}
	}
	nodes, members := a.nodes.active[0], a.members.active[0]
	// The ledger trusts all that the nodes' authority is above.
	if isSameKey(a.keys[nodes], members.PublicKey) || slices.ContainsFunc(a.issuers, a.isOwn) {
		return nil, fmt.Errorf("the two authorities in %s must have keys of their own, "+
			"and neither may be above the other", dir)
	}
	return a, a.checkSerials()
}

func (a *Authority) isOwn(cert *x509.Certificate) bool {
	for _, key := range a.keys {
		if isSameKey(key, cert.PublicKey) {
			return true
		}
	}
	return false
}

func (a *Authority) importOne(dir, file string) error {
	certs, err := readCertificates(filepath.Join(dir, file))
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("there is no such file: have the request from 'sealedsum cert request' certified, " +
			"and save the certificate there, followed by its chain")
	} else if err != nil {
		return err
	}
	keys, err := ReadSecret(dir, filepath.Join(dir, keyFileOf(file)))
	if err != nil {
		return err
	}
	i := slices.IndexFunc(certs, func(cert *x509.Certificate) bool { return keyOf(cert, keys) != nil })
	if i < 0 {
		return fmt.Errorf("none of its certificates is for an ECDSA P-256 key in %s", keyFileOf(file))
	}
	ca := certs[i]
	if !ca.IsCA || ca.KeyUsage&x509.KeyUsageCertSign == 0 {
		return errors.New("it may not sign certificates: have it issued with CA:TRUE and keyCertSign")
	}
	a.byFile()[file].active, a.keys[ca] = []*x509.Certificate{ca}, keyOf(ca, keys)
	a.addIssuers(slices.Delete(certs, i, i+1))
	if err := tryKey(a.keys[ca]); err != nil {
		return err
	}
	return a.checkChain(ca, ca, time.Now())
}

func (t *trust) addIssuers(certs []*x509.Certificate) {
	for _, cert := range certs {
		if !slices.ContainsFunc(t.issuers, cert.Equal) {
			t.issuers = append(t.issuers, cert)
		}
	}
}

// checkSerials is needed because an authority is revoked by its serial number alone.
func (t *trust) checkSerials() error {
	const maxSerialBits = 160
	seen := map[string]bool{}
	for _, cert := range slices.Concat(t.nodes.all(), t.members.all()) {
		serial := cert.SerialNumber
		if serial.Sign() <= 0 || serial.BitLen() > maxSerialBits || seen[serial.String()] {
			return fmt.Errorf("each authority that the federation has ever had needs its own serial number, of 1 to %d "+
				"bits, and %x will not do: have the certificate issued again with a random one", maxSerialBits, serial)
		}
		seen[serial.String()] = true
	}
	return nil
}

func isRoot(cert *x509.Certificate) bool { return bytes.Equal(cert.RawSubject, cert.RawIssuer) }

// checkChain verifies ca, or a certificate from it, up to the consortium's root as it would be at some time.
// That holds it to every date, and every limit on names, uses and length, in the chain.
func (t *trust) checkChain(cert, ca *x509.Certificate, at time.Time) error {
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), CurrentTime: at}
	for _, above := range append(slices.Clone(t.issuers), ca) {
		if isRoot(above) {
			options.Roots.AddCert(above)
		} else {
			options.Intermediates.AddCert(above)
		}
	}
	uses := cert.ExtKeyUsage
	if cert == ca {
		uses = []x509.ExtKeyUsage{x509.ExtKeyUsageAny}
	}
	for _, use := range uses {
		options.KeyUsages = []x509.ExtKeyUsage{use}
		_, err := cert.Verify(options)
		if _, isBroken := errors.AsType[x509.UnknownAuthorityError](err); isBroken {
			return fmt.Errorf("its chain does not reach a root (%w): add every certificate above it, and the root's", err)
		} else if err != nil {
			return fmt.Errorf("the chain of certificate authorities does not allow it: %w", err)
		}
	}
	return nil
}

// checkAllowed refuses a new certificate that the consortium's chain forbids, or that would outlast it.
func (t *trust) checkAllowed(certPEM []byte, ca *x509.Certificate) error {
	cert, err := ParseCertificate(certPEM)
	if err != nil || isRoot(ca) {
		return err
	}
	if err := t.checkChain(cert, ca, time.Now()); err != nil {
		return fmt.Errorf("the certificate of %s: %w", cert.Subject.CommonName, err)
	}
	if err := t.checkChain(cert, ca, cert.NotAfter); err != nil {
		return fmt.Errorf("the certificate of %s would outlast an authority above it (%w): ask for a shorter lifetime, "+
			"or replace the authorities with 'sealedsum cert rotate'", cert.Subject.CommonName, errors.Unwrap(err))
	}
	return nil
}

// RotateTo is [Authority.Rotate] with the authorities in the folder from.
func (a *Authority) RotateTo(dir, from string) error {
	next, err := ImportAuthority(from)
	if err != nil {
		return err
	}
	for file, g := range a.byFile() {
		cert := next.byFile()[file].active[0]
		hasItsKey := func(old *x509.Certificate) bool { return isSameKey(next.keys[cert], old.PublicKey) }
		switch {
		case len(g.active) > 1 && g.active[0].Equal(cert):
			continue
		case len(g.active) > 1:
			return errors.New("other new authorities are being brought in: finish that with 'sealedsum cert retire' first")
		case slices.ContainsFunc(slices.Concat(a.nodes.all(), a.members.all()), hasItsKey):
			return fmt.Errorf("the key of %s has been an authority's before: make a new one, in a new folder",
				filepath.Join(from, file))
		}
		g.active, a.keys[cert] = slices.Insert(g.active, 0, cert), next.keys[cert]
	}
	a.addIssuers(next.issuers)
	if err := a.checkSerials(); err != nil {
		return err
	}
	return a.Save(dir)
}

// waitingKey returns the key in a file of dir that waits for its certificate, and makes it if there is none.
// Asking again gives the same key, so a request that has been sent stays good.
func waitingKey(dir, file string, d Device) (crypto.Signer, error) {
	path := filepath.Join(dir, file)
	text, err := ReadSecret(dir, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	waiting, damage := parseKey(text)
	switch {
	case err == nil && damage != nil:
		return nil, fmt.Errorf("%s: %w", path, damage)
	case err == nil && d.Command == "":
		return waiting, nil
	}
	key, err := d.newKey()
	if err != nil {
		return nil, err
	}
	if waiting != nil && !isSameKey(waiting, key.Public()) {
		return nil, fmt.Errorf("a request for another key has been made here: if that is not to be answered, delete %s", path)
	}
	text, err = encodeKey(key)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	return key, WriteSecret(dir, path, text)
}
