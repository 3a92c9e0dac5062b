//go:build !purego

package wide

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VPOPCNTDQ

// Each takes the length of its first argument, which is one or more whole vectors. kernel_amd64.s describes them.

//go:noescape
func forwardStage(dst, src []uint64, roots []vector, prime uint64)

//go:noescape
func backwardStage(dst, src []uint64, roots []vector, prime uint64)

//go:noescape
func scaleWords(dst, src []uint64, value, places, prime uint64)

//go:noescape
func multiplyWords(dst, src, other []uint64, prime, inverse uint64)

//go:noescape
func addWords(dst []uint64, src []int64, flip, plus uint64)

//go:noescape
func uniformWords(dst []uint64, src []byte)

//go:noescape
func addHeadsWords(dst []int64, src []byte, mask uint64, mean int)

//go:noescape
func widenWords(dst []float64, src []float32)

//go:noescape
func clampWords(dst []float32, src []float64, bound float64)

//go:noescape
func encodeWords(dst []int64, src []float64, scale float64)

//go:noescape
func rescaleWords(dst []uint64, modulus, ratio uint64)

//go:noescape
func decodeWords(dst []float64, src, keyPart []uint64, toTop uint, unit float64)

//go:noescape
func completeWords(dst, src []uint64, guesses []float64, perValue float64, toTop uint, mask uint64)

//go:noescape
func quantizeWords(values []float32, data []byte, scale float64)

//go:noescape
func dequantizeWords(dst []float32, src []byte, unit float32)

//go:noescape
func distanceWords(a, b []byte, largest *[lanes]uint32)
