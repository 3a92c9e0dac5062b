package mail

import (
	"crypto/hpke"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

const (
	// SealKeyFile, in a kit, has the private key that opens what is sealed to its owner.
	SealKeyFile = "seal-key.pem"
	// NextSealKeyFile has that of a request that has not been answered.
	NextSealKeyFile = "next-seal-key.pem"

	privateBlock = "SEALEDSUM SEAL PRIVATE KEY"
	publicBlock  = "SEALEDSUM SEAL PUBLIC KEY"
)

// kem resists a quantum computer, as the updates do. Anybody may keep a copy of the mail.
var kem = hpke.MLKEM768X25519()

// NewSealKey returns the content of a new [SealKeyFile], and its public key.
func NewSealKey() (private, public []byte, err error) {
	key, err := kem.GenerateKey()
	if err != nil {
		return nil, nil, err
	}
	seed, err := key.Bytes()
	return pem.EncodeToMemory(&pem.Block{Type: privateBlock, Bytes: seed}), key.PublicKey().Bytes(), err
}

func parseSealKey(private []byte) (hpke.PrivateKey, error) {
	block, _ := pem.Decode(private)
	if block == nil || block.Type != privateBlock {
		return nil, fmt.Errorf("the kit's %s is damaged: restore it from a backup", SealKeyFile)
	}
	return kem.NewPrivateKey(block.Bytes)
}

// sealInfo ties a sealed secret to its letter.
func (l *Letter) sealInfo() []byte {
	edition := binary.BigEndian.AppendUint64(nil, l.Edition)
	return slices.Concat([]byte("sealedsum/v1/letter"), l.Federation[:], edition, l.Certificate)
}

// Seal puts the secrets of the letter's keys into it, so that only one bank can read them.
func (l *Letter) Seal(sealKey, secrets []byte) error {
	to, err := kem.NewPublicKey(sealKey)
	if err == nil {
		l.Sealed, err = hpke.Seal(to, hpke.HKDFSHA256(), hpke.AES256GCM(), l.sealInfo(), secrets)
	}
	return err
}

// Unseal returns what Seal was given. private is the content of a [SealKeyFile].
func (l *Letter) Unseal(private []byte) ([]byte, error) {
	key, err := parseSealKey(private)
	if err != nil {
		return nil, err
	}
	secrets, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), l.sealInfo(), l.Sealed)
	if err != nil {
		return nil, errors.New("the banks' secret was sealed to another key than this kit's: " +
			"the request was changed on its way, so tell the authority, and compare fingerprints")
	}
	return secrets, nil
}

// Request is what somebody sends the authority in order to join.
type Request struct {
	Name    string
	SealKey []byte
	// Fingerprint covers the name and both public keys.
	Fingerprint string
}

// EncodeRequest adds the public half of a [SealKeyFile] to a PEM signing request.
func EncodeRequest(signingRequest, private []byte) ([]byte, error) {
	key, err := parseSealKey(private)
	if err != nil {
		return nil, err
	}
	sealKey := pem.EncodeToMemory(&pem.Block{Type: publicBlock, Bytes: key.PublicKey().Bytes()})
	return slices.Concat(signingRequest, sealKey), nil
}

// ParseRequest reads what EncodeRequest returned. Anybody can make one in any name.
func ParseRequest(text []byte) (*Request, error) {
	errDamaged := errors.New("the request is damaged, or is not from 'sealedsum join request': have it sent again")
	first, rest := pem.Decode(text)
	second, _ := pem.Decode(rest)
	if first == nil || second == nil || second.Type != publicBlock {
		return nil, errDamaged
	}
	signing, err := x509.ParseCertificateRequest(first.Bytes)
	if err != nil || signing.CheckSignature() != nil {
		return nil, errDamaged
	}
	if _, err := kem.NewPublicKey(second.Bytes); err != nil {
		return nil, errDamaged
	}
	name := signing.Subject.CommonName
	fingerprint := identity.Fingerprint("request", []byte(name), signing.RawSubjectPublicKeyInfo, second.Bytes)
	return &Request{name, second.Bytes, fingerprint}, nil
}
