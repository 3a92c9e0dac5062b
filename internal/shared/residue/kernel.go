package residue

import "math/bits"

// kernel is the loops through which every uploaded byte passes. packed
// holds one value of the given width for each element of the first argument,
// whose length is a multiple of 8. All kernels give the same residues.
type kernel struct {
	name      string
	primeBits int // the widest prime that it handles
	// dot returns the exact inner product, and whether every value is below limit.
	dot dotFunc
	// dotBoth is dot with two lists of coefficients, of one length.
	dotBoth dotBothFunc
	// mulAdd adds w times the values to acc modulo q. It needs w < q, and keeps
	// acc in [0, 2q).
	mulAdd func(acc []uint64, packed []byte, width int, w, q uint64)
}

type (
	dotFunc     func(coefficients []uint64, packed []byte, width int, limit uint64) (product uint128, ok bool)
	dotBothFunc func(first, second []uint64, packed []byte, width int, limit uint64) (products [2]uint128, ok bool)
)

func twice(dot dotFunc) dotBothFunc {
	return func(first, second []uint64, packed []byte, width int, limit uint64) (products [2]uint128, ok bool) {
		products[0], ok = dot(first, packed, width, limit)
		products[1], _ = dot(second, packed, width, limit)
		return products, ok
	}
}

var portable = kernel{"portable", MaxPrimeBits, dotPortable, twice(dotPortable), mulAddPortable}

func fastestKernel(q uint64) kernel {
	for _, k := range vectorKernels() {
		if bits.Len64(q) <= k.primeBits {
			return k
		}
	}
	return portable
}

// uint128 holds any inner product: 2^15 terms of 112 bits.
type uint128 struct{ hi, lo uint64 }

func (a uint128) plus(hi, lo uint64) uint128 {
	lo, carry := bits.Add64(a.lo, lo, 0)
	hi, _ = bits.Add64(a.hi, hi, carry)
	return uint128{hi, lo}
}

func (a uint128) mod(q uint64) uint64 { return bits.Rem64(a.hi, a.lo, q) }

func dotPortable(coefficients []uint64, packed []byte, width int, limit uint64) (product uint128, ok bool) {
	var largest uint64
	for i, c := range coefficients {
		x := field(packed, i*width, width)
		largest = max(largest, x)
		product = product.plus(bits.Mul64(x, c))
	}
	return product, largest < limit
}

// mulAddPortable is Shoup's multiplication: with w/q known to 64 binary places,
// the quotient is off by at most one.
func mulAddPortable(acc []uint64, packed []byte, width int, w, q uint64) {
	ratio := binaryPlaces(w, q, 64)
	for i, a := range acc {
		x := field(packed, i*width, width)
		quotient, _ := bits.Mul64(x, ratio)
		acc[i] = reduceOnce(a+x*w-quotient*q, 2*q)
	}
}

// binaryPlaces returns the first places of the fraction w/q.
func binaryPlaces(w, q uint64, places int) uint64 {
	ratio, _ := bits.Div64(w, 0, q)
	return ratio >> (64 - places)
}
