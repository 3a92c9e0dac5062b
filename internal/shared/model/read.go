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
	values := Slice[float32](NewVector[float32](l.Parameters()))
	if err := Read(h, r, l, values, io.Discard); err != nil {
		return nil, err
	}
	return values, nil
}

// Read goes once through the rest of a file that fits l, and gives a sink its flat vector. It writes what
// is left of the file to rest, as [Template.WriteRest] does.
func Read[T Value](h *Header, r io.Reader, l Layout, values Sink[T], rest io.Writer) error {
	if err := l.CheckVector(l.Parameters(), areIntegers[T]()); err != nil {
		return err
	}
	if _, err := h.Fit(l); err != nil {
		return err
	}
	if err := writeHeader(rest, h.Metadata, h.unshared(l)); err != nil {
		return err
	}
	starts, chunk := l.starts(), make([]T, min(l.Parameters(), chunkValues))
	buf := make([]byte, 8*len(chunk))
	for _, e := range h.entries {
		start, isShared := starts[e.name]
		if !isShared {
			if err := h.copyLocal(rest, r, e, l); err != nil {
				return inTensor(e, err)
			}
			continue
		}
		for first, count := range blocks(e.values(), chunkValues) {
			if err := readValues(r, chunk[:count], e.Dtype, buf); err != nil {
				return inTensor(e, err)
			}
			if err := values.WriteValues(chunk[:count], start+first); err != nil {
				return err
			}
		}
	}
	if n, _ := io.CopyN(io.Discard, r, 1); n > 0 {
		return errTrailingBytes
	}
	return nil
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
