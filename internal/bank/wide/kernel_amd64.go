//go:build !purego

package wide

import "golang.org/x/sys/cpu"

var hasVectors, hasAVX512 = cpu.X86.HasAVX2, cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VPOPCNTDQ

func widest[F any](avx512, avx2 F) F {
	if hasAVX512 {
		return avx512
	}
	return avx2
}

// Each takes the length of its first argument, which is one or more whole vectors. The assembly describes them.

func forwardStage(dst, src []uint64, roots []vector, prime uint64) {
	widest(forwardStageAVX512, forwardStageAVX2)(dst, src, roots, prime)
}

func backwardStage(dst, src []uint64, roots []vector, prime uint64) {
	widest(backwardStageAVX512, backwardStageAVX2)(dst, src, roots, prime)
}

func scaleWords(dst, src []uint64, value, places, prime uint64) {
	widest(scaleWordsAVX512, scaleWordsAVX2)(dst, src, value, places, prime)
}

func multiplyWords(dst, src, other []uint64, prime, inverse uint64) {
	widest(multiplyWordsAVX512, multiplyWordsAVX2)(dst, src, other, prime, inverse)
}

func addWords(dst []uint64, src []int64, flip, plus uint64) {
	widest(addWordsAVX512, addWordsAVX2)(dst, src, flip, plus)
}

func uniformWords(dst []uint64, src []byte) {
	widest(uniformWordsAVX512, uniformWordsAVX2)(dst, src)
}

func addHeadsWords(dst []int64, src []byte, mask uint64, mean int) {
	widest(addHeadsWordsAVX512, addHeadsWordsAVX2)(dst, src, mask, mean)
}

func encodeWords(dst []int64, src []float64, scale float64) {
	widest(encodeWordsAVX512, encodeWordsAVX2)(dst, src, scale)
}

func rescaleWords(dst []uint64, modulus, ratio uint64) {
	widest(rescaleWordsAVX512, rescaleWordsAVX2)(dst, modulus, ratio)
}

func decodeWords(dst []float64, src, keyPart []uint64, toTop uint, unit float64) {
	widest(decodeWordsAVX512, decodeWordsAVX2)(dst, src, keyPart, toTop, unit)
}

func completeWords(dst, src []uint64, guesses []float64, perValue float64, toTop uint, mask uint64) {
	widest(completeWordsAVX512, completeWordsAVX2)(dst, src, guesses, perValue, toTop, mask)
}

//go:noescape
func forwardStageAVX512(dst, src []uint64, roots []vector, prime uint64)

//go:noescape
func forwardStageAVX2(dst, src []uint64, roots []vector, prime uint64)

//go:noescape
func backwardStageAVX512(dst, src []uint64, roots []vector, prime uint64)

//go:noescape
func backwardStageAVX2(dst, src []uint64, roots []vector, prime uint64)

//go:noescape
func scaleWordsAVX512(dst, src []uint64, value, places, prime uint64)

//go:noescape
func scaleWordsAVX2(dst, src []uint64, value, places, prime uint64)

//go:noescape
func multiplyWordsAVX512(dst, src, other []uint64, prime, inverse uint64)

//go:noescape
func multiplyWordsAVX2(dst, src, other []uint64, prime, inverse uint64)

//go:noescape
func addWordsAVX512(dst []uint64, src []int64, flip, plus uint64)

//go:noescape
func addWordsAVX2(dst []uint64, src []int64, flip, plus uint64)

//go:noescape
func uniformWordsAVX512(dst []uint64, src []byte)

//go:noescape
func uniformWordsAVX2(dst []uint64, src []byte)

//go:noescape
func addHeadsWordsAVX512(dst []int64, src []byte, mask uint64, mean int)

//go:noescape
func addHeadsWordsAVX2(dst []int64, src []byte, mask uint64, mean int)

//go:noescape
func widenWords(dst []float64, src []float32)

//go:noescape
func clampWords(dst []float32, src []float64, bound float64)

//go:noescape
func encodeWordsAVX512(dst []int64, src []float64, scale float64)

//go:noescape
func encodeWordsAVX2(dst []int64, src []float64, scale float64)

//go:noescape
func rescaleWordsAVX512(dst []uint64, modulus, ratio uint64)

//go:noescape
func rescaleWordsAVX2(dst []uint64, modulus, ratio uint64)

//go:noescape
func decodeWordsAVX512(dst []float64, src, keyPart []uint64, toTop uint, unit float64)

//go:noescape
func decodeWordsAVX2(dst []float64, src, keyPart []uint64, toTop uint, unit float64)

//go:noescape
func completeWordsAVX512(dst, src []uint64, guesses []float64, perValue float64, toTop uint, mask uint64)

//go:noescape
func completeWordsAVX2(dst, src []uint64, guesses []float64, perValue float64, toTop uint, mask uint64)

//go:noescape
func quantizeWords(values []float32, data []byte, scale float64)

//go:noescape
func dequantizeWords(dst []float32, src []byte, unit float32)

//go:noescape
func distanceWords(a, b []byte, largest *[lanes]uint32)
