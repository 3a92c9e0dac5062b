// Package narrow is the arithmetic of the ring in which differences are encrypted: polynomials modulo X^4096 + 1
// and a prime of 30 bits. It draws nothing at random and derives no key. Every processor gets the same bits.
// journal/narrow-ring.md has its security and its speed.
package narrow

import (
	"math"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

const (
	// Degree is the number of coefficients.
	Degree     = 1 << degreeBits
	degreeBits = 12
	q          = plan.NarrowPrime
	// lanes is how many coefficients the vector code takes at a time.
	lanes = 8
	// coinWords is how many words of 32 coins make one coefficient's noise.
	coinWords = 2 * plan.CompactNoiseBound / 32
	// aboveTurn is the bits of a word that a decrypted number leaves free.
	aboveTurn = 32 - plan.TurnBits
)

// Poly holds a polynomial's coefficients, or its values at the points that docs/ciphertexts.md names.
type Poly [Degree]uint32

// Factors are residues with the first 32 binary places of each over the prime, for Shoup's multiplication.
type Factors struct{ value, places Poly }

func (f *Factors) set(i int, value uint64) {
	f.value[i], f.places[i] = uint32(value), uint32(value<<32/q)
}

// NewKey prepares a key, given as its values, for [Poly.Multiply].
func NewKey(values []uint64) *Factors {
	key, overDegree := new(Factors), power(Degree, q-2)
	for i, v := range values {
		key.set(i, v*overDegree%q)
	}
	return key
}

func power(x, n uint64) uint64 {
	result := uint64(1)
	for ; n > 0; n, x = n/2, x*x%q {
		if n%2 == 1 {
			result = result * x % q
		}
	}
	return result
}

// stageOf says where the roots of a stage that has so many are, and after how many they repeat. Those of the
// last stages are written out to fill a vector, in a table of their own.
func stageOf(count int) (table, at, period int) {
	const widest = 2 * lanes
	if count < widest {
		return 1, count * widest, widest
	}
	return 0, count, count
}

var roots = sync.OnceValue(func() *[2]Factors {
	// 11 is the least generator modulo the prime, so this is the inverse of a root of X^4096 + 1.
	inverse, tables := power(11, q-1-(q-1)/(2*Degree)), new([2]Factors)
	for count := 1; count < Degree; count *= 2 {
		table, at, period := stageOf(count)
		for i := range period {
			tables[table].set(at+i, power(inverse, bits.Reverse64(uint64(count+i%count))>>(64-degreeBits)))
		}
	}
	return tables
})

// Multiply turns the values of a polynomial into the coefficients of its product with a key. They are below twice
// the prime. It overwrites spare.
func (p *Poly) Multiply(key *Factors, spare *Poly) { fastest.multiply(p, key, spare) }

// multiply uses Pease's form of the inverse transform, in which every stage takes neighbours and writes them half a
// polynomial apart. One short loop then serves for all twelve stages, and they end in p.
func (k kernel) multiply(p *Poly, key *Factors, spare *Poly) {
	k.scale(p, key)
	for count := Degree / 2; count > 0; count /= 2 {
		table, at, period := stageOf(count)
		k.stage(spare, p, &roots()[table], at, period)
		p, spare = spare, p
	}
}

// Sample draws uniform residues, each from the low 30 bits of a word that fill gives. Those that are too large are
// then drawn again, in order, from the words that follow.
func Sample(residues []uint32, fill func([]byte)) {
	fill(bytesOf(residues))
	for {
		residues = residues[fastest.accept(residues):]
		if len(residues) == 0 {
			return
		}
		fill(bytesOf(residues[:1]))
	}
}

// Like package model, this takes the processor to be little-endian.
func bytesOf(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 4*len(words))
}

// Encode sets each word to a value times scale, rounded to even, in two's complement.
func Encode(words []uint32, values []float32, scale float64) {
	fastest.encode(words[:len(values)], values, scale)
}

// Coins is room for the randomness of a part of the noise. It fits the processor's nearest cache.
type Coins [coinWords * Degree / 8]uint32

// AddNoise adds centred binomial noise to words in two's complement. It takes the same time whatever it draws.
func (p *Poly) AddNoise(fill func([]byte), coins *Coins) {
	const part = len(coins) / coinWords
	for at := 0; at < Degree; at += part {
		fill(bytesOf(coins[:]))
		fastest.addHeads(p[at:at+part], coins[:])
	}
}

// Conceal subtracts a product from a message in two's complement, and rounds the result to a smaller modulus.
// The message's magnitude must be below the prime.
func (p *Poly) Conceal(product *Poly, modulus uint32) {
	fastest.subtract(p, product)
	fastest.rescale(p, modulus, uint32(uint64(modulus)<<32/q))
}

// Reveal rounds a product to plan.TurnBits, adds a download of so many bits, and gives each signed sum times unit.
// It overwrites the product.
func Reveal(values *[Degree]float32, product, download *Poly, width int, unit float32) {
	fastest.rescale(product, 1<<plan.TurnBits, 1<<(plan.TurnBits+32)/q)
	fastest.decode(values, product, download, 32-width, unit)
}

// Moves replaces each start by its move to the trained value. That is 0 for equal values, even infinite ones.
func Moves(start, trained []float32) { fastest.moves(start, trained[:len(start)]) }

// AddSteps leaves a value with no step as it is, even -0. None that moves lands on 0, or it would count as pruned.
func AddSteps(values, steps []float32) { fastest.addSteps(values[:len(steps)], steps) }

// Nesterov updates a momentum, and turns average moves into the steps to take, as PyTorch's SGD would.
func Nesterov(steps, speeds []float32, rate, keep float32) {
	fastest.nesterov(steps, speeds[:len(steps)], rate, keep)
}

// Magnitudes returns the least and the largest magnitude of some values. NaN counts as the largest of all.
func Magnitudes(values []float32) (least, largest float32) {
	low, high := fastest.magnitudes(values)
	return math.Float32frombits(low), math.Float32frombits(high)
}
