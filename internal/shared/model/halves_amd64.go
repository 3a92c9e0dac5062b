//go:build !purego

package model

import "golang.org/x/sys/cpu"

// These take as many values of a 16-bit type as fill whole vectors, and return how many that was.

func inVectors(count int, dtype string) int {
	if !cpu.X86.HasAVX512F || dtype != "F16" && dtype != "BF16" {
		return 0
	}
	return count &^ 15
}

func widenVectors(dst []float32, raw []byte, dtype string) int {
	count := inVectors(len(dst), dtype)
	if count > 0 {
		widenHalves(dst[:count], raw[:2*count], dtype == "BF16")
	}
	return count
}

func narrowVectors(raw []byte, values []float32, dtype string) int {
	count := inVectors(len(values), dtype)
	if count > 0 {
		narrowHalves(values[:count], raw[:2*count], dtype == "BF16")
	}
	return count
}

//go:noescape
func widenHalves(values []float32, raw []byte, isBrain bool)

//go:noescape
func narrowHalves(values []float32, raw []byte, isBrain bool)
