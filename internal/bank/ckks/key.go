// Package ckks is the banks' side of the cryptography: keys, encryption and
// decryption. It is the only importer of Lattigo, and no server links it.
//
// The banks share one 32-byte secret, from which every CKKS key is derived. In
// the compact profile each upload has its own key, and in the standard profile
// each ciphertext of each round has. docs/cryptography.md gives the argument and
// docs/ciphertexts.md the formats.
package ckks

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"
	lattigo "github.com/tuneinsight/lattigo/v6/schemes/ckks"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

const (
	pemType     = "SEALEDSUM SECRET KEY"
	keyVersion  = 3
	secretBytes = 32

	// liftPrime is so much larger than a downloaded mask that multiplying the
	// mask by a key modulo liftPrime gives the product over the integers.
	liftPrime = 0x1fffffffffe00001
)

// Key is a federation's secret, with the plan that it is used under. It is
// immutable and safe for concurrent use.
type Key struct {
	file     []byte // version, secret, plan
	secret   []byte
	id       [16]byte
	plan     plan.Plan
	panel    *holders.Panel // nil unless the uploads' keys go to key holders
	base     *Key           // the key that ForShape derived this one from, or nil
	params   *residue.Params
	scheme   lattigo.Parameters
	encoder  *lattigo.Encoder
	liftRing *ring.Ring // only for the standard profile

	workspaces sync.Pool
}

// GenerateKey draws a new secret for p.
func GenerateKey(p plan.Plan) (*Key, error) {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return ImportKey(p, secret)
}

// ImportKey makes the key for p from the secret that a ceremony agreed on.
func ImportKey(p plan.Plan, secret []byte) (*Key, error) {
	if len(secret) != secretBytes {
		return nil, fmt.Errorf("a secret has %d bytes, not %d: check the ceremony's output", secretBytes, len(secret))
	}
	planJSON, err := json.Marshal(p)
	if err != nil {
		return nil, fmt.Errorf("encoding the plan: %w", err)
	}
	return newKey(slices.Concat([]byte{keyVersion}, secret, planJSON))
}

// ParseKey reads what Marshal wrote. It refuses a plan that is insecure or
// could overflow.
func ParseKey(data []byte) (*Key, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != pemType {
		return nil, errors.New("not a SealedSum secret key: use the key file from your bank's kit")
	}
	return newKey(block.Bytes)
}

func newKey(file []byte) (*Key, error) {
	if len(file) <= 1+secretBytes || file[0] != keyVersion {
		return nil, errors.New(
			"the key file is damaged or of another version: get a fresh copy that was made by this version")
	}
	k := &Key{file: file, secret: file[1 : 1+secretBytes]}
	// A random secret has so few different bytes less than once in 2^64.
	if distinct := slices.Compact(slices.Sorted(slices.Values(k.secret))); len(distinct) <= 13 {
		return nil, errors.New("the secret is plainly not random, since it repeats a few bytes: draw a new one")
	}
	planJSON := file[1+secretBytes:]
	decoder := json.NewDecoder(bytes.NewReader(planJSON))
	decoder.DisallowUnknownFields()
	var public publicPart
	if err := decoder.Decode(&public); err != nil {
		return nil, fmt.Errorf("reading the key's plan: %w", err)
	}
	k.plan, k.panel = public.Plan, public.Holders
	if err := k.build(); err != nil {
		return nil, fmt.Errorf("the key's plan is unusable: %w", err)
	}
	planHash := sha256.Sum256(planJSON)
	copy(k.id[:], k.expand(append([]byte(idLabel), planHash[:]...)))
	return k, nil
}

func (k *Key) build() (err error) {
	if err := k.plan.Check(); err != nil {
		return err
	}
	if k.panel != nil {
		if err := k.panel.Check(k.plan); err != nil {
			return err
		}
	}
	lit := k.plan.Residue
	k.params, err = residue.New(lit)
	if err != nil {
		return err
	}
	k.scheme, err = lattigo.NewParametersFromLiteral(lattigo.ParametersLiteral{
		LogN: bits.TrailingZeros(uint(lit.Degree)),
		Q:    k.plan.RingPrimes(),
	})
	if err != nil || k.plan.Profile == plan.Compact {
		return err
	}
	k.encoder = lattigo.NewEncoder(k.scheme)
	k.liftRing, err = ring.NewRing(lit.Degree, []uint64{liftPrime})
	return err
}

// ring is the ring that banks encrypt in.
func (k *Key) ring() *ring.Ring { return k.scheme.RingQ() }

// Marshal returns the key file, as PEM.
func (k *Key) Marshal() []byte { return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: k.file}) }

// SecretPartBytes is the length of the part of a key file that holds its version and its secret.
const SecretPartBytes = 1 + secretBytes

// Parts cuts the key file into the part that has the secret, and the rest, which anybody may see.
func (k *Key) Parts() (secret, public []byte) {
	return slices.Clone(k.file[:SecretPartBytes]), slices.Clone(k.file[SecretPartBytes:])
}

// JoinKey undoes [Key.Parts], with the checks of [ParseKey].
func JoinKey(secret, public []byte) (*Key, error) { return newKey(slices.Concat(secret, public)) }

// HasSecretOf reports whether two keys have one secret, whatever their plans.
func (k *Key) HasSecretOf(other *Key) bool { return bytes.Equal(k.secret, other.secret) }

// ID names the secret and the plan, and reveals neither.
func (k *Key) ID() [16]byte { return k.id }

// String keeps the secret out of anything that prints a Key.
func (k *Key) String() string { return fmt.Sprintf("key %x", k.id) }

// Plan returns the key's plan.
func (k *Key) Plan() plan.Plan {
	p := k.plan
	p.Residue.Primes = slices.Clone(p.Residue.Primes)
	return p
}

// Params returns the plan's ciphertext format.
func (k *Key) Params() *residue.Params { return k.params }

// checkValueCount verifies that count is the number of values in ciphertext index.
func (k *Key) checkValueCount(index, count int) error {
	if index < 0 || index >= k.params.Ciphertexts() {
		return fmt.Errorf("ciphertext %d is not within an update of %d", index, k.params.Ciphertexts())
	}
	each := k.plan.ValuesPerCiphertext
	if want := min(each, k.plan.Parameters-index*each); count != want {
		return fmt.Errorf("ciphertext %d holds %d values, not %d", index, want, count)
	}
	return nil
}
