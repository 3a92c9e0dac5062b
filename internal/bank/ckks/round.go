package ckks

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tuneinsight/lattigo/v6/ring"
)

// Labels separate the uses of the federation's secret. None is a prefix of another.
const (
	idLabel        = "sealedsum id"
	shapeLabel     = "sealedsum shape"
	uploadKeyLabel = "sealedsum upload key"
	keyLabel       = "sealedsum key"
	markerLabel    = "sealedsum marker"
	offsetLabel    = "sealedsum offsets"
	concealLabel   = "sealedsum conceal"
	sumsLabel      = "sealedsum sums"
	maskLabel      = "sealedsum mask" // The mask is public, and is derived without the secret.
)

// Round is a key's use in one round. It is safe for concurrent use.
type Round struct {
	key    *Key
	number uint64
	// context goes into everything that is derived for the round, so that no two rounds
	// share a key or a mask. It has the key's id, which differs between plans and models.
	context []byte
	masks   []ring.Poly // nil unless they are kept
}

// Round returns the key's use in a round.
func (k *Key) Round(number uint64) *Round {
	return &Round{key: k, number: number, context: slices.Concat(k.id[:], bigEndian(0), bigEndian(number))}
}

func bigEndian(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// derive returns a stream that only the secret's holders can compute.
func (r *Round) derive(label string, subject []byte) keystream {
	return newKeystream(r.key.expand(slices.Concat([]byte(label), r.context, subject)))
}

// expand derives 32 bytes from the federation's secret.
func (k *Key) expand(info []byte) []byte {
	derived, err := hkdf.Expand(sha256.New, k.secret, string(info), 32)
	if err != nil {
		panic(err) // only for an impossible length
	}
	return derived
}
