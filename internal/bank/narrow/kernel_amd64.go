//go:build !purego

package narrow

import "golang.org/x/sys/cpu"

// vectorKernels lists what this CPU can run, fastest first.
// The assembly takes whole vectors, and leaves the rest of a slice to portable code.
func vectorKernels() []kernel {
	if !cpu.X86.HasAVX2 {
		return nil
	}
	avx2 := kernel{
		scale: scaleAVX2, stage: stageAVX2, addHeads: addHeadsAVX2,
		subtract: subtractAVX2, rescale: rescaleAVX2, decode: decodeAVX2,
		accept: func(words []uint32) int {
			whole := acceptAVX2(words[:len(words)&^(lanes-1)])
			return whole + accept(words[whole:])
		},
		encode: func(words []uint32, values []float32, scale float64) {
			whole := len(values) &^ (lanes - 1)
			encodeAVX2(words[:whole], values, scale)
			encode(words[whole:], values[whole:], scale)
		},
		moves: func(start, trained []float32) {
			whole := len(start) &^ (lanes - 1)
			movesAVX2(start[:whole], trained)
			moves(start[whole:], trained[whole:])
		},
		addSteps: func(values, steps []float32) {
			whole := len(steps) &^ (lanes - 1)
			addStepsAVX2(values[:whole], steps)
			addSteps(values[whole:], steps[whole:])
		},
		nesterov: func(steps, speeds []float32, rate, keep float32) {
			whole := len(steps) &^ (lanes - 1)
			nesterovAVX2(steps[:whole], speeds, rate, keep)
			nesterov(steps[whole:], speeds[whole:], rate, keep)
		},
		magnitudes: func(values []float32) (uint32, uint32) {
			if len(values) < lanes {
				return magnitudes(values)
			}
			return magnitudesAVX2(values)
		},
	}
	if !cpu.X86.HasAVX512F {
		return []kernel{avx2}
	}
	avx512 := avx2
	avx512.stage = stageAVX512 // The other loops are too short to gain.
	return []kernel{avx512, avx2}
}

//go:noescape
func stageAVX512(dst, src *Poly, roots *Factors, at, period int)

//go:noescape
func scaleAVX2(p *Poly, by *Factors)

//go:noescape
func stageAVX2(dst, src *Poly, roots *Factors, at, period int)

// acceptAVX2 stops at the start of the first vector that has a word too large.
//
//go:noescape
func acceptAVX2(words []uint32) int

//go:noescape
func encodeAVX2(words []uint32, values []float32, scale float64)

//go:noescape
func addHeadsAVX2(words, coins []uint32)

//go:noescape
func subtractAVX2(message, product *Poly)

//go:noescape
func rescaleAVX2(p *Poly, modulus, places uint32)

//go:noescape
func decodeAVX2(values *[Degree]float32, keyPart, download *Poly, toTop int, unit float32)

//go:noescape
func movesAVX2(start, trained []float32)

//go:noescape
func magnitudesAVX2(values []float32) (least, largest uint32)

//go:noescape
func addStepsAVX2(values, steps []float32)

//go:noescape
func nesterovAVX2(steps, speeds []float32, rate, keep float32)
