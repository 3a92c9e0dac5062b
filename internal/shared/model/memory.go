package model

import "unsafe"

// Value is what a flat vector holds.
type Value interface{ float32 | int64 }

// NewVector returns a flat vector of zeros, all of which the caller is about to write.
func NewVector[T Value](length int) []T {
	values := make([]T, length)
	preferHugePages(Memory(values))
	return values
}

// Memory returns the bytes of a flat vector, in this machine's byte order, and copies nothing.
func Memory[T Value](values []T) []byte {
	var one T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(one)))
}
