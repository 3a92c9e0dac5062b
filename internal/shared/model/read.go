package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/cpu"
)

// Decode reads a safetensors file that has the shared tensors of l, in any
// order and any floating-point type, into one flat vector.
func Decode(r io.Reader, l Layout) ([]float32, error) {
	h, err := ReadHeader(r)
	if err != nil {
		return nil, err
	}
	return Read[float32](h, r, l, io.Discard)
}

// Read reads the rest of a file that fits l, and returns its flat vector. It writes what
// is left of the file to rest, as a safetensors file: the metadata, and the tensors that stay at the bank.
func Read[T Value](h *Header, r io.Reader, l Layout, rest io.Writer) ([]T, error) {
	if err := l.CheckVector(l.Parameters(), areIntegers[T]()); err != nil {
		return nil, err
	}
	if _, err := h.Fit(l); err != nil {
		return nil, err
	}
	values := NewVector[T](l.Parameters())
	parts := split(l, values)
	local := slices.DeleteFunc(slices.Clone(h.entries), func(e entry) bool { _, is := parts[e.name]; return is })
	if err := writeHeader(rest, h.Metadata, local); err != nil {
		return nil, err
	}
	buf := make([]byte, 8*min(len(values), chunkValues))
	for _, e := range h.entries {
		var err error
		if part, isShared := parts[e.name]; isShared {
			err = readValues(r, part, e.Dtype, buf)
		} else {
			_, err = io.CopyN(rest, r, e.bytes())
		}
		if err != nil {
			return nil, inTensor(e, err)
		}
	}
	if n, _ := io.CopyN(io.Discard, r, 1); n > 0 {
		return nil, errors.New("there are bytes after the last tensor: the file is damaged")
	}
	return values, nil
}

func inTensor(e entry, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("tensor %q is cut short: %w", e.name, err)
	}
	return fmt.Errorf("tensor %q: %w", e.name, err)
}

func areIntegers[T Value]() bool {
	_, are := any([]T(nil)).([]int64)
	return are
}

// isNative reports whether a file has values of a type just as a flat vector has them in memory.
func isNative(dtype string) bool {
	return !cpu.IsBigEndian && (dtype == "F32" || dtype == integerDtype)
}

// readValues fills dst. buf must have room for a chunk of it, in any type.
func readValues[T Value](r io.Reader, dst []T, dtype string, buf []byte) error {
	if isNative(dtype) {
		_, err := io.ReadFull(r, Memory(dst))
		return err
	}
	floats, areFloats := any(dst).([]float32)
	if !areFloats {
		return binary.Read(r, binary.LittleEndian, dst)
	}
	for chunk := range slices.Chunk(floats, chunkValues) {
		raw := buf[:len(chunk)*dtypeBytes[dtype]]
		if _, err := io.ReadFull(r, raw); err != nil {
			return err
		}
		fromBytes(chunk, raw, dtype)
	}
	return nil
}
