package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"slices"
	"strings"
)

// Sign signs a statement of the authority's own, for one purpose.
func (a *Authority) Sign(purpose string, message []byte) ([]byte, error) {
	ca := a.members.active[0]
	if a.signsAsFormer {
		ca = a.members.active[len(a.members.active)-1]
	}
	return a.keys[ca].Sign(rand.Reader, digest(purpose, message), crypto.SHA256)
}

// VerifyAuthority checks what [Authority.Sign] signed. A retired authority's word does not count.
func (t *trust) VerifyAuthority(purpose string, message, signature []byte) error {
	return verifyAmong(t.members.active, purpose, message, signature)
}

// VerifyPastAuthority is VerifyAuthority for a statement in the chain of orders, which outlasts its authority.
func (t *trust) VerifyPastAuthority(purpose string, message, signature []byte) error {
	return verifyAmong(t.members.all(), purpose, message, signature)
}

func verifyAmong(authorities []*x509.Certificate, purpose string, message, signature []byte) error {
	for _, cert := range authorities {
		key, err := publicKey(cert.PublicKey)
		if err == nil && ecdsa.VerifyASN1(key, digest(purpose, message), signature) {
			return nil
		}
	}
	return errors.New("this federation's authority did not sign it")
}

// Fingerprint names all the authorities that are trusted. It is the same in every kit of a federation.
func (t *trust) Fingerprint() string {
	var parts [][]byte
	for _, certs := range [][]*x509.Certificate{t.nodes.active, t.nodes.retired, t.members.active, t.members.retired} {
		var list []byte
		for _, cert := range certs {
			list = append(list, cert.Raw...)
		}
		parts = append(parts, list)
	}
	return Fingerprint("authority", parts...)
}

// Trust is the authorities of a kit that has no certificate yet.
type Trust struct {
	trust
	steps []step // since the files in the kit's own folder
}

// ReadTrust reads what [Authority.WriteTrust] wrote.
func ReadTrust(dir string) (*Trust, error) {
	t, err := readTrust(dir)
	return &Trust{trust: t}, err
}

// fingerprintDigits is Crockford's alphabet, which has no two signs that look alike.
var fingerprintDigits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// Fingerprint returns 100 bits of a hash, in five groups that can be read over the telephone.
func Fingerprint(of string, parts ...[]byte) string {
	var hashes []byte
	for _, part := range parts {
		hash := sha256.Sum256(part)
		hashes = append(hashes, hash[:]...)
	}
	var groups []string
	for group := range slices.Chunk(fingerprintDigits.AppendEncode(nil, digest("fingerprint/"+of, hashes))[:20], 4) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, "-")
}

// SameFingerprint compares a fingerprint with one that a person has written down.
func SameFingerprint(fingerprint, written string) bool {
	plain := strings.NewReplacer("-", "", " ", "", "O", "0", "I", "1", "L", "1")
	return plain.Replace(fingerprint) == plain.Replace(strings.ToUpper(written))
}
