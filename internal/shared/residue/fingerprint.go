package residue

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
)

// Fingerprint is a linear digest of a run of ciphertexts: the fingerprint of a
// weighted sum is the weighted sum of the fingerprints, and those of disjoint
// runs add up to that of their union. Its coefficients are public, so it
// exposes accidents and miscounts, not forgery; hashes do that.
type Fingerprint [2]uint64

// String returns 32 hexadecimal digits.
func (f Fingerprint) String() string { return fmt.Sprintf("%016x%016x", f[0], f[1]) }

// MarshalText implements encoding.TextMarshaler.
func (f Fingerprint) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != 16 {
		return fmt.Errorf("a fingerprint is 32 hexadecimal digits, not %.40q", text)
	}
	*f = Fingerprint{binary.BigEndian.Uint64(raw), binary.BigEndian.Uint64(raw[8:])}
	return nil
}

// lane is one of a fingerprint's two scalars. It covers every row modulo its
// prime. A residue's coefficient is that of its column times that of its row.
type lane struct {
	number  byte
	q       uint64
	columns []uint64
}

const (
	columnLabel = 'c'
	rowLabel    = 'r'
)

func newLane(number int, q uint64, degree int) lane {
	l := lane{number: byte(number), q: q, columns: make([]uint64, degree)}
	for i := range l.columns {
		l.columns[i] = l.coefficient(columnLabel, uint64(i))
	}
	return l
}

// coefficient derives a number in [1, q).
func (l *lane) coefficient(label byte, n uint64) uint64 {
	input := append(make([]byte, 0, 32), "sealedsum fingerprint"...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(append(input, l.number, label), n))
	return 1 + bits.Rem64(binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:]), l.q-1)
}

// Check verifies that upload is whole, well-formed ciphertexts of an update,
// starting at index first, and returns their fingerprint.
func (p *Params) Check(first int, upload []byte) (Fingerprint, error) {
	return p.fingerprint(first, upload, p.uploadBytes)
}

// SumFingerprint is Check for a packed sum, as Sum.Bytes returns it.
func (p *Params) SumFingerprint(first int, sum []byte) (Fingerprint, error) {
	return p.fingerprint(first, sum, p.sumBytes)
}

// fingerprint covers a run of uploaded or summed ciphertexts of the given size.
func (p *Params) fingerprint(first int, run []byte, size int) (Fingerprint, error) {
	if err := p.checkRun(first, len(run), size); err != nil {
		return Fingerprint{}, err
	}
	var f Fingerprint
	for index := first; len(run) > 0; index, run = index+1, run[size:] {
		for i := range p.rows {
			if !p.absorb(&f, index, i, run[:size]) {
				return Fingerprint{}, errBeyondModulus(index)
			}
		}
	}
	return f, nil
}

func errBeyondModulus(index int) error {
	return fmt.Errorf("ciphertext %d has a residue beyond the modulus", index)
}

// absorb adds to f what a ciphertext contributes to its row i. It reports
// whether all those values are below the row's prime.
func (p *Params) absorb(f *Fingerprint, index, i int, ciphertext []byte) bool {
	if p.segments > 1 {
		return p.absorbSegments(f, index, ciphertext)
	}
	r := &p.rows[i]
	q := r.q
	var terms [2]uint64
	for _, pt := range r.partsIn(ciphertext) {
		products, ok := p.dot(r, pt.column, pt.count, pt.packed(ciphertext))
		if !ok {
			return false
		}
		for n, product := range products {
			terms[n] = reduceOnce(terms[n]+mulMod(product.mod(q), pt.factor, q), q)
		}
	}
	for n := range p.lanes {
		if l := &p.lanes[n]; l.q == q {
			c := l.coefficient(rowLabel, uint64(index)*uint64(len(p.rows))+uint64(i))
			f[n] = reduceOnce(f[n]+mulMod(terms[n], c, q), q)
		}
	}
	return true
}

// dot multiplies some values of a row by each lane's coefficients. A lane with another prime gets zero.
func (p *Params) dot(r *row, column, count int, packed []byte) (products [2]uint128, ok bool) {
	first, second := p.lanes[0].columns[column:][:count], p.lanes[1].columns[column:][:count]
	switch {
	case p.lanes[1].q != r.q:
		products[0], ok = p.kernel.dot(first, packed, r.width, r.q)
	case p.lanes[0].q != r.q:
		products[1], ok = p.kernel.dot(second, packed, r.width, r.q)
	default:
		return p.kernel.dotBoth(first, second, packed, r.width, r.q)
	}
	return products, ok
}

// AddScaled returns the fingerprint that a sum with fingerprint acc has after
// Sum.Add of an upload with fingerprint f and this weight. With a weight of 1 it
// simply adds two fingerprints. It accepts any input.
func (p *Params) AddScaled(acc, f Fingerprint, weight uint64) Fingerprint {
	if p.segments > 1 {
		return p.addSegments(acc, f)
	}
	for n := range p.lanes {
		q := p.lanes[n].q
		acc[n] = reduceOnce(acc[n]%q+mulMod(f[n], p.multiplier(weight), q), q)
	}
	return acc
}
