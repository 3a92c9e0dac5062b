//go:build !amd64 || purego

package model

func widenVectors([]float32, []byte, string) int  { return 0 }
func narrowVectors([]byte, []float32, string) int { return 0 }
