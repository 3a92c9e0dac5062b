package sharing

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/big"
	"math/bits"
	"slices"
)

// field is the prime of a plan's ring, modulo which its keys are shared.
type field uint64

// interpolate returns the value at zero of the polynomial that any needed of the
// shares determine, provided that at least agreeing of them lie on it. The share of
// seat i is at i+1, and all have the same length.
//
// Lattigo's Combiner does this only for whole keys, and cannot tell that a share is wrong.
func (q field) interpolate(shares map[int][]uint64, needed, agreeing int) ([]uint64, bool) {
	seats := slices.Sorted(maps.Keys(shares))
	for choice := uint(0); len(seats) >= agreeing && choice < 1<<len(seats); choice++ {
		if bits.OnesCount(choice) != needed {
			continue
		}
		var basis []int
		for i, seat := range seats {
			if choice>>i&1 == 1 {
				basis = append(basis, seat)
			}
		}
		wrong := 0
		for _, seat := range seats {
			if wrong <= len(seats)-agreeing && !slices.Contains(basis, seat) &&
				!slices.Equal(q.evaluate(shares, basis, seat+1), shares[seat]) {
				wrong++
			}
		}
		if wrong <= len(seats)-agreeing {
			return q.evaluate(shares, basis, 0), true
		}
	}
	return nil, false
}

// evaluate is Lagrange's formula at x, for the polynomial through the shares of some seats.
func (q field) evaluate(shares map[int][]uint64, basis []int, x int) []uint64 {
	values := make([]uint64, len(shares[basis[0]]))
	for _, seat := range basis {
		// With at most 16 seats, these products fit in a word.
		above, below := int64(1), int64(1)
		for _, other := range basis {
			if other != seat {
				above, below = above*int64(x-other-1), below*int64(seat-other)
			}
		}
		modulus := big.NewInt(int64(q))
		inverse := new(big.Int).ModInverse(big.NewInt(below), modulus)
		weight := inverse.Mod(inverse.Mul(inverse, big.NewInt(above)), modulus).Uint64()
		for i, y := range shares[seat] {
			values[i] = q.multiplyAdd(weight, y, values[i])
		}
	}
	return values
}

// multiplyAdd returns a*b + c modulo q.
func (q field) multiplyAdd(a, b, c uint64) uint64 {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	return bits.Rem64(high+carry, low, uint64(q))
}

func encode(residues []uint64) []byte {
	b := make([]byte, 0, 8*len(residues))
	for _, x := range residues {
		b = binary.LittleEndian.AppendUint64(b, x)
	}
	return b
}

func (q field) decode(b []byte, count int) ([]uint64, error) {
	residues := make([]uint64, count)
	n, err := binary.Decode(b, binary.LittleEndian, residues)
	if err != nil || n != len(b) || slices.Max(residues) >= uint64(q) {
		return nil, errors.New("it has the wrong length, or a number that is too large")
	}
	return residues, nil
}
