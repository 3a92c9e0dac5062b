package narrow

import (
	"math"
	"math/bits"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// kernel is the loops through which every coefficient passes. The portable ones below define them.
type kernel struct {
	scale      func(p *Poly, by *Factors)
	stage      func(dst, src *Poly, roots *Factors, at, period int)
	accept     func(words []uint32) int
	encode     func(words []uint32, values []float32, scale float64)
	addHeads   func(words, coins []uint32)
	subtract   func(message, product *Poly)
	rescale    func(p *Poly, modulus, places uint32)
	decode     func(values *[Degree]float32, keyPart, download *Poly, toTop int, unit float32)
	moves      func(start, trained []float32)
	magnitudes func(values []float32) (least, largest uint32)
	addSteps   func(values, steps []float32)
	nesterov   func(steps, speeds []float32, rate, keep float32)
}

var portable = kernel{
	scale, stage, accept, encode, addHeads, subtract, rescale, decode, moves, magnitudes, addSteps, nesterov,
}

var fastest = append(vectorKernels(), portable)[0]

func high(x, y uint32) uint32 { return uint32(uint64(x) * uint64(y) >> 32) }

// times is below twice the prime.
func (f *Factors) times(i int, x uint32) uint32 { return x*f.value[i] - high(x, f.places[i])*q }

// reduceOnce maps x in [0, 2m) to [0, m), for m up to 2^31. It has no branch that could show a key.
func reduceOnce(x, m uint32) uint32 { return x - m + m&uint32(int32(x-m)>>31) }

func scale(p *Poly, by *Factors) {
	for i := range p {
		p[i] = by.times(i, p[i])
	}
}

func stage(dst, src *Poly, roots *Factors, at, period int) {
	for i := range Degree / 2 {
		x, y := src[2*i], src[2*i+1]
		dst[i], dst[Degree/2+i] = reduceOnce(x+y, 2*q), roots.times(at+i&(period-1), x-y+2*q)
	}
}

// accept cuts words to 30 bits, up to the first that is then too large. It returns how many came before that one.
// It may cut later words too.
func accept(words []uint32) int {
	for i := range words {
		words[i] &= 1<<30 - 1
		if words[i] >= q {
			return i
		}
	}
	return len(words)
}

func encode(words []uint32, values []float32, scale float64) {
	for i, v := range values {
		words[i] = uint32(int32(math.RoundToEven(float64(v) * scale)))
	}
}

// addHeads gives each word the coins that are in its lane of six vectors.
func addHeads(words, coins []uint32) {
	for i := range words {
		own, heads := coins[i/lanes*lanes*coinWords+i%lanes:], 0
		for j := 0; j < coinWords; j += 2 {
			heads += bits.OnesCount64(uint64(own[j*lanes])<<32 | uint64(own[(j+1)*lanes]))
		}
		words[i] += uint32(heads - plan.CompactNoiseBound)
	}
}

// subtract leaves residues below twice the prime.
func subtract(message, product *Poly) {
	for i := range message {
		message[i] = reduceOnce(message[i]+3*q-product[i], 2*q)
	}
}

// rescale rounds each x*modulus/q exactly: the estimate is less than 1.25 below that fraction.
func rescale(p *Poly, modulus, places uint32) {
	for i := range p {
		x := reduceOnce(p[i], q)
		estimate := high(x, places)
		remainder := x*modulus - estimate*q
		p[i] = reduceOnce(estimate+(q/2-remainder)>>31, modulus)
	}
}

// decode adds at the top of a word, where arithmetic wraps as the download's modulus does.
func decode(values *[Degree]float32, keyPart, download *Poly, toTop int, unit float32) {
	for i := range values {
		values[i] = float32(int32(download[i]<<(toTop&31)+keyPart[i]<<aboveTurn)>>aboveTurn) * unit
	}
}

func moves(start, trained []float32) {
	for i, before := range start {
		start[i] = trained[i] - before
		if trained[i] == before {
			start[i] = 0
		}
	}
}

// magnitudes compares floats by their bits, which without the sign are in the same order.
func magnitudes(values []float32) (least, largest uint32) {
	least = math.MaxInt32
	for _, v := range values {
		x := math.Float32bits(v) & math.MaxInt32
		least, largest = min(least, x), max(largest, x)
	}
	return least, largest
}

// tinyBits is 2^-100, which is far below any step, and far above the subnormal numbers, which are slow.
const tinyBits = (127 - 100) << 23

func addSteps(values, steps []float32) {
	for i, step := range steps {
		if step == 0 {
			continue
		}
		moved := values[i] + step
		if moved == 0 {
			moved = math.Float32frombits(tinyBits)
		}
		values[i] = moved
	}
}

// nesterov converts each product to float32, which forbids the compiler to fuse it with a sum.
func nesterov(steps, speeds []float32, rate, keep float32) {
	for i, step := range steps {
		speed := float32(keep*speeds[i]) + step
		if math.Float32bits(speed)&math.MaxInt32 < tinyBits {
			speed = 0
		}
		speeds[i], steps[i] = speed, float32(rate*(step+float32(keep*speed)))
	}
}
