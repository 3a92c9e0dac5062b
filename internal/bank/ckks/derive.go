package ckks

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tuneinsight/lattigo/v6/ring"
)

// Labels separate the uses of the federation's secret. None is a prefix of another.
const (
	idLabel     = "sealedsum id"
	keyLabel    = "sealedsum key"
	markerLabel = "sealedsum marker"
)

// derive returns 32 bytes that only the secret's holders can compute.
func (k *Key) derive(label string, round uint64, subject []byte) []byte {
	info := append(binary.BigEndian.AppendUint64([]byte(label), round), subject...)
	derived, err := hkdf.Expand(sha256.New, k.secret, string(info), 32)
	if err != nil {
		panic(err) // only for an impossible length
	}
	return derived
}

// secretKey sets s to the CKKS secret key for one body of one round.
func (k *Key) secretKey(r *ring.Ring, s ring.Poly, round uint64, index, body int) {
	position := index*k.plan.Residue.Bodies + body
	sampleTernary(r, s, newKeystream(k.derive(keyLabel, round, binary.BigEndian.AppendUint64(nil, uint64(position)))))
}

// addMarkers adds share times a bank's markers, one for each ciphertext of a
// round, to markers. A marker lies within the bound, like any value.
func (k *Key) addMarkers(markers []float64, round uint64, bank string, share float64) {
	random := make([]byte, 2*len(markers))
	newKeystream(k.derive(markerLabel, round, []byte(bank))).fill(random)
	unit := share * k.plan.Bound / (1 << 15)
	for i := range markers {
		markers[i] += unit * float64(int16(binary.LittleEndian.Uint16(random[2*i:])))
	}
}
