//go:build !amd64 || purego

package wide

// Without vectors, none of the functions below is called.
var hasVectors, hasAVX512 bool

func forwardStage(dst, src []uint64, roots []vector, prime uint64) {}

func backwardStage(dst, src []uint64, roots []vector, prime uint64) {}

func scaleWords(dst, src []uint64, value, places, prime uint64) {}

func multiplyWords(dst, src, other []uint64, prime, inverse uint64) {}

func addWords(dst []uint64, src []int64, flip, plus uint64) {}

func uniformWords(dst []uint64, src []byte) {}

func addHeadsWords(dst []int64, src []byte, mask uint64, mean int) {}

func widenWords(dst []float64, src []float32) {}

func clampWords(dst []float32, src []float64, bound float64) {}

func encodeWords(dst []int64, src []float64, scale float64) {}

func rescaleWords(dst []uint64, modulus, ratio uint64) {}

func decodeWords(dst []float64, src, keyPart []uint64, toTop uint, unit float64) {}

func completeWords(dst, src []uint64, guesses []float64, perValue float64, toTop uint, mask uint64) {}

func quantizeWords(values []float32, data []byte, scale float64) {}

func dequantizeWords(dst []float32, src []byte, unit float32) {}

func distanceWords(a, b []byte, largest *[lanes]uint32) {}
