// Package wide has the loops over 64-bit words through which every value of a model of whole weights passes, in vector
// code where the processor has AVX2. It draws nothing at random and derives no key. Every processor gets the same
// bits. journal/wide-ring.md has its speed.
package wide

import (
	"math/bits"
	"sync"
)

// lanes is how many words the widest vector has.
const lanes = 8

// Ring multiplies polynomials modulo X^n + 1 and a prime of at most 61 bits.
type Ring struct {
	q, qInverse       uint64 // the second is modulo 2^64
	one, overDegree   factor
	forward, backward [][]vector // the roots of each stage, from that which has one
	spares            sync.Pool
}

// factor is a residue, with the first 64 binary places of it over the prime, for Shoup's multiplication.
type factor struct{ value, places uint64 }

type vector struct{ values, places [lanes]uint64 }

// NewRing returns nil unless the processor has the vector code. root returns the powers of a root of X^n + 1 and
// of its inverse, with the bits of the exponent reversed.
func NewRing(q uint64, n int, root func(i int) (power, inverse uint64)) *Ring {
	if !hasVectors || bits.Len64(q) > 61 || n < 2*lanes {
		return nil
	}
	r := &Ring{q: q, qInverse: q, spares: sync.Pool{New: func() any { return new(make([]uint64, n)) }}}
	for range 5 { // Each of Newton's steps doubles the three bits that are right.
		r.qInverse *= 2 - q*r.qInverse
	}
	r.one, r.overDegree = r.factor(1), r.factor(q-(q-1)/uint64(n))
	for count := 1; count < n; count *= 2 {
		forward, backward := make([]vector, max(count/lanes, 1)), make([]vector, max(count/lanes, 1))
		for i := range max(count, lanes) {
			power, inverse := root(count + i%count)
			forward[i/lanes].set(i%lanes, r.factor(power))
			backward[i/lanes].set(i%lanes, r.factor(inverse))
		}
		r.forward, r.backward = append(r.forward, forward), append(r.backward, backward)
	}
	return r
}

func (r *Ring) factor(value uint64) factor {
	places, _ := bits.Div64(value, 0, r.q)
	return factor{value, places}
}

func (v *vector) set(lane int, f factor) { v.values[lane], v.places[lane] = f.value, f.places }

// Transform turns coefficients into values. Like the inverse it has Pease's form, in which one loop is every stage.
func (r *Ring) Transform(p []uint64) {
	spare := r.spares.Get().(*[]uint64)
	defer r.spares.Put(spare)
	p = p[:len(*spare)]
	from, to := p, *spare
	for _, roots := range r.forward {
		forwardStage(to, from, roots, r.q)
		from, to = to, from
	}
	scaleWords(p, from, r.one.value, r.one.places, r.q)
}

// Product sets out to the coefficients of a*b/2^64, given the values of a and b.
func (r *Ring) Product(out, a, b []uint64) {
	spare := r.spares.Get().(*[]uint64)
	defer r.spares.Put(spare)
	out = out[:len(*spare)]
	multiplyWords(out, a[:len(out)], b[:len(out)], r.q, r.qInverse)
	from, to := out, *spare
	for stage := len(r.backward) - 1; stage >= 0; stage-- {
		backwardStage(to, from, r.backward[stage], r.q)
		from, to = to, from
	}
	scaleWords(out, from, r.overDegree.value, r.overDegree.places, r.q)
}

// AddIntegers adds terms, each of magnitude below 2^62, to residues.
func (r *Ring) AddIntegers(residues []uint64, terms []int64) {
	residues = residues[:1<<len(r.forward)]
	addWords(residues, terms[:len(residues)], 0, (1<<62/r.q+1)*r.q)
	scaleWords(residues, residues, r.one.value, r.one.places, r.q)
}
