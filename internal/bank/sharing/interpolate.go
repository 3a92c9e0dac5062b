package sharing

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/big"
	"math/bits"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

const q = plan.CompactPrime

// interpolate returns the value at zero of the polynomial that any needed of the
// shares determine, provided that at least agreeing of them lie on it. The share of
// seat i is at i+1, and all have the same length.
//
// Lattigo's Combiner does this only for whole keys, and cannot tell that a share is wrong.
func interpolate(shares map[int][]uint64, needed, agreeing int) ([]uint64, bool) {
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
				!slices.Equal(evaluate(shares, basis, seat+1), shares[seat]) {
				wrong++
			}
		}
		if wrong <= len(seats)-agreeing {
			return evaluate(shares, basis, 0), true
		}
	}
	return nil, false
}

// evaluate is Lagrange's formula at x, for the polynomial through the shares of some seats.
func evaluate(shares map[int][]uint64, basis []int, x int) []uint64 {
	values := make([]uint64, len(shares[basis[0]]))
	for _, seat := range basis {
		// With at most 16 seats, these products fit in a word.
		above, below := int64(1), int64(1)
		for _, other := range basis {
			if other != seat {
				above, below = above*int64(x-other-1), below*int64(seat-other)
			}
		}
		modulus := big.NewInt(q)
		inverse := new(big.Int).ModInverse(big.NewInt(below), modulus)
		weight := inverse.Mod(inverse.Mul(inverse, big.NewInt(above)), modulus).Uint64()
		for i, y := range shares[seat] {
			values[i] = multiplyAdd(weight, y, values[i])
		}
	}
	return values
}

// multiplyAdd returns a*b + c modulo q.
func multiplyAdd(a, b, c uint64) uint64 {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	return bits.Rem64(high+carry, low, q)
}

func encode(residues []uint64) []byte {
	b := make([]byte, 0, 8*len(residues))
	for _, x := range residues {
		b = binary.LittleEndian.AppendUint64(b, x)
	}
	return b
}

func decode(b []byte, count int) ([]uint64, error) {
	residues := make([]uint64, count)
	if n, err := binary.Decode(b, binary.LittleEndian, residues); err != nil || n != len(b) || slices.Max(residues) >= q {
		return nil, errors.New("it has the wrong length, or a number that is too large")
	}
	return residues, nil
}
