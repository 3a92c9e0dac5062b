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
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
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
	// A command that fails is run once more after failurePause, since a token locks after three wrong PINs or more.
	// With temporaryStatus, which is EX_TEMPFAIL, it says that it has used up no attempt.
	failurePause, temporaryPause = 30 * time.Second, time.Second
	temporaryStatus              = 75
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
	records sync.Map // has a *deviceRecord for each deviceKey.name
	// signing counts the signatures that are wanted now. The others are of the last that has ended.
	signing, took atomic.Int64
	endedAt       atomic.Pointer[time.Time]
}

// deviceRecord is how one command has fared in this process. It is replaced, and never changed.
type deviceRecord struct {
	hasSigned bool
	// failure stands in for the command until retryAt, or for good if it is an [ErrDeviceRefuses].
	failure error
	retryAt time.Time
	// mayBeRefusal is set by a failure that may have used up an attempt at the PIN, until a signature is made.
	mayBeRefusal bool
}

// ErrDeviceRefuses is in the error of a signing command that this process will not run again.
var ErrDeviceRefuses = errors.New("it is not run again, or a wrong PIN could lock the device")

// finalFailure is also a refusal, so that no caller goes on trying, or tells a script to try again.
type finalFailure struct{ error }

func (f finalFailure) Unwrap() []error {
	return []error{f.error, refusal.New(refusal.BadRequest, "%v", f.error)}
}

// errDevice is in the error of any signing command that has failed.
var errDevice = errors.New("the command that signs with the key in its device failed")

// MayHaveUsedAPIN reports whether an error is that of a signing command which did not say that it may be run again.
// A service must then not be restarted unasked.
func MayHaveUsedAPIN(err error) bool {
	exit, _ := errors.AsType[*exec.ExitError](err)
	return errors.Is(err, errDevice) && (exit == nil || exit.ExitCode() != temporaryStatus)
}

var namesPIN = regexp.MustCompile(`(?i)(^|[^a-z])pin([^a-z]|$)`)

// after returns the record once the command has failed.
func (r deviceRecord) after(err error, complaint []byte) *deviceRecord {
	// The error does not quote the command, which may have a PIN in it.
	r.failure = fmt.Errorf("%w (%w): %.500s", errDevice, err, bytes.TrimSpace(complaint))
	switch {
	case !MayHaveUsedAPIN(r.failure):
		r.retryAt = time.Now().Add(temporaryPause)
	case r.mayBeRefusal || namesPIN.Match(complaint):
		r.failure = finalFailure{fmt.Errorf("%w; %w. See to that, and start this program again", r.failure, ErrDeviceRefuses)}
	default:
		r.retryAt, r.mayBeRefusal = time.Now().Add(failurePause), true
	}
	return &r
}

func (k *deviceKey) name() [sha256.Size]byte {
	point, _ := k.public.Bytes() // It is a valid key.
	return sha256.Sum256(append(point, k.command...))
}

func (k *deviceKey) record() deviceRecord {
	if r, ok := device.records.Load(k.name()); ok {
		return *r.(*deviceRecord)
	}
	return deviceRecord{}
}

// Signing implements transport.Device, for all devices of the process.
func (c *Credentials) Signing() (took time.Duration, busyAt time.Time) {
	if device.signing.Load() > 0 {
		busyAt = time.Now()
	} else if ended := device.endedAt.Load(); ended != nil {
		busyAt = *ended
	}
	return time.Duration(device.took.Load()), busyAt
}

// DeviceRefusal returns an [ErrDeviceRefuses] if the present key can make no further signature.
func (c *Credentials) DeviceRefusal() error {
	if device.endedAt.Load() == nil { // No key is in a device, which saves a look at the disk.
		return nil
	}
	if key, ok := c.current().key.(*deviceKey); ok && errors.Is(key.record().failure, ErrDeviceRefuses) {
		return key.record().failure
	}
	return nil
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
	device.signing.Add(1)
	defer device.signing.Add(-1)
	device.Lock()
	defer device.Unlock()
	before, began := k.record(), time.Now()
	if errors.Is(before.failure, ErrDeviceRefuses) || began.Before(before.retryAt) {
		return nil, before.failure
	}
	ctx, cancel := context.WithTimeout(context.Background(), signTimeout)
	defer cancel()
	cmd := shellCommand(ctx, k.command)
	var complaint bytes.Buffer
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(hash), &complaint, time.Second
	signature, err := cmd.Output()
	device.took.Store(int64(time.Since(began)))
	device.endedAt.Store(new(time.Now()))
	if err != nil {
		after := before.after(err, complaint.Bytes())
		device.records.Store(k.name(), after)
		return nil, after.failure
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
	device.records.Store(k.name(), &deviceRecord{hasSigned: true})
	return signature, nil
}

// try signs once in a process, before the key is put to use, so that a device which does not work shows at once.
func (k *deviceKey) try() error {
	if k.record().hasSigned {
		return nil
	}
	name := k.name()
	_, err := k.Sign(nil, digest("trial", name[:]), crypto.SHA256)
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
