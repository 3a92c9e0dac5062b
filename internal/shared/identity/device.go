package identity

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"
	"sync"
	"time"
)

// A private key may be in a device, such as an HSM, and never leave it. A command then signs with it, so that no
// program of ours loads the device's library. The key's file has that command and the public key.

const (
	deviceBlock   = "SEALEDSUM DEVICE KEY"
	commandHeader = "Command"
	// deviceSecretBytes are drawn at random, for what would otherwise be derived from the private key.
	deviceSecretBytes = 32
	// signTimeout allows for a device that waits for a touch.
	signTimeout = time.Minute
)

// Device says how to sign with a key that is in one. The zero value stands for a key in a file.
type Device struct {
	// Command is a shell command that reads a SHA-256 hash, and writes its ECDSA signature.
	Command string
	// PublicKey is a SubjectPublicKeyInfo, in DER or PEM.
	PublicKey []byte
}

// deviceKey is a crypto.Signer.
type deviceKey struct {
	command string
	public  *ecdsa.PublicKey
	secret  []byte
}

// device has one command run at a time, since many devices take only one login at a time.
var device struct {
	sync.Mutex
	hasSigned sync.Map // by the command and the public key
}

// newKey returns the device's key if it works, or draws one if there is no device.
func (d Device) newKey() (crypto.Signer, error) {
	if d.Command == "" {
		return newKey()
	}
	if strings.ContainsAny(d.Command, "\r\n") {
		return nil, errors.New("the signing command must be one line: put a longer one in a script")
	}
	der := d.PublicKey
	if block, _ := pem.Decode(der); block != nil {
		der = block.Bytes
	}
	key := &deviceKey{command: strings.TrimSpace(d.Command), secret: make([]byte, deviceSecretBytes)}
	rand.Read(key.secret)
	if err := key.setPublic(der); err != nil {
		return nil, err
	}
	return key, key.try()
}

func (k *deviceKey) setPublic(der []byte) error {
	public, err := x509.ParsePKIXPublicKey(der)
	if err != nil {
		return errors.New("the device's public key cannot be read: export it as a SubjectPublicKeyInfo, in DER or PEM")
	}
	k.public, err = publicKey(public)
	return err
}

func (k *deviceKey) encode() ([]byte, error) {
	der, err := x509.MarshalPKIXPublicKey(k.public)
	return pem.EncodeToMemory(&pem.Block{
		Type: deviceBlock, Headers: map[string]string{commandHeader: k.command}, Bytes: append(bytes.Clone(k.secret), der...),
	}), err
}

func parseDeviceKey(block *pem.Block) (*deviceKey, error) {
	if len(block.Bytes) < deviceSecretBytes || block.Headers[commandHeader] == "" {
		return nil, errors.New("the record of the key's device is damaged")
	}
	key := &deviceKey{command: block.Headers[commandHeader], secret: block.Bytes[:deviceSecretBytes]}
	return key, key.setPublic(block.Bytes[deviceSecretBytes:])
}

func (k *deviceKey) Public() crypto.PublicKey { return k.public }

// Sign checks what the command returns, so that a wrong key shows here, and not as a refusal by every node.
func (k *deviceKey) Sign(_ io.Reader, hash []byte, _ crypto.SignerOpts) ([]byte, error) {
	device.Lock()
	defer device.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), signTimeout)
	defer cancel()
	cmd := shellCommand(ctx, k.command)
	var complaint bytes.Buffer
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(hash), &complaint, time.Second
	signature, err := cmd.Output()
	if err != nil { // The error does not quote the command, which may have a PIN in it.
		return nil, fmt.Errorf("the command that signs with the key in its device failed (%v): %.500s",
			err, bytes.TrimSpace(complaint.Bytes()))
	}
	const half = 32 // PKCS #11 gives the two numbers side by side.
	if len(signature) == 2*half && !ecdsa.VerifyASN1(k.public, hash, signature) {
		r, s := new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:])
		signature, err = asn1.Marshal(struct{ R, S *big.Int }{r, s})
	}
	if err != nil || !ecdsa.VerifyASN1(k.public, hash, signature) {
		return nil, errors.New("the signing command wrote no signature by the expected key: check which key it uses, " +
			"that it does not hash its input, and that it prints nothing else")
	}
	return signature, nil
}

// try signs once in a process, before the key is put to use. Otherwise every retry of a
// connection would try a wrong PIN again, and the device would lock.
func (k *deviceKey) try() error {
	point, _ := k.public.Bytes() // It is a valid key.
	name := sha256.Sum256(append(point, k.command...))
	if _, hasSigned := device.hasSigned.Load(name); hasSigned {
		return nil
	}
	_, err := k.Sign(nil, digest("trial", name[:]), crypto.SHA256)
	if err == nil {
		device.hasSigned.Store(name, true)
	}
	return err
}

func isInDevice(key crypto.Signer) bool {
	_, is := key.(*deviceKey)
	return is
}

// SecretOfKey returns what stands for the private key in a [KeyFile], to derive other keys from.
// It stays the same if a signing command is edited.
func SecretOfKey(keyPEM []byte) []byte {
	if key, err := parseKey(keyPEM); err == nil && isInDevice(key) {
		return key.(*deviceKey).secret
	}
	return keyPEM
}

// NamesDevice reports whether the content of a [KeyFile] is that of a key in a device.
func NamesDevice(keyPEM []byte) bool {
	block, _ := pem.Decode(keyPEM)
	return block != nil && block.Type == deviceBlock
}
