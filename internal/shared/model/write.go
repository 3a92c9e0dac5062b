package model

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
)

// Template is a file that lends a flat vector all that it lacks: the tensors that stay
// at the bank, and the types of the others. The zero value lends nothing.
type Template struct {
	Header
	file io.ReaderAt
}

// OpenTemplate reads only the file's header.
func OpenTemplate(file io.ReaderAt) (*Template, error) {
	h, err := ReadHeader(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return nil, err
	}
	return &Template{*h, file}, nil
}

// CheckIsOf refuses a file that lacks a shared tensor of l. Its other tensors may be of any kind.
func (t *Template) CheckIsOf(l Layout) error { return t.checkHas(l) }

// KeepLocalTo forgets every tensor but those that l has as local, with the same shape.
func (t *Template) KeepLocalTo(l Layout) {
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool {
		tensor, _ := l.find(e.name)
		return !tensor.Local || !slices.Equal(tensor.Shape, e.Shape)
	})
}

// Lacks returns the local tensors of l that the template does not have.
func (t *Template) Lacks(l Layout) (names []string) {
	entries := t.byName()
	for _, tensor := range l.Local() {
		if _, has := entries[tensor.Name]; !has {
			names = append(names, tensor.Name)
		}
	}
	return names
}

// Lends returns the names of the tensors that Write takes from the template.
func (t *Template) Lends(l Layout) []string {
	names := []string{}
	for _, e := range t.entries {
		if tensor, isKnown := l.find(e.name); !isKnown || tensor.Local {
			names = append(names, e.name)
		}
	}
	return names
}

// Encode writes a flat vector as a safetensors file of F32 tensors, or of I64 if it is of integers.
func Encode[T Value](w io.Writer, l Layout, values []T) error {
	return Write(w, l, values, new(Template), nil)
}

// Write is Encode for a file that has metadata, and the other tensors of a template. A shared tensor that is in
// the template takes the type that it has there.
func Write[T Value](w io.Writer, l Layout, values []T, like *Template, metadata map[string]string) error {
	if err := l.CheckVector(len(values), areIntegers[T]()); err != nil {
		return err
	}
	entries, lent := slices.Clone(like.entries), like.byName()
	for _, t := range l.Shared() {
		if e, isLent := lent[t.Name]; isLent {
			if err := t.check(e); err != nil {
				return err
			}
			continue
		}
		e := entry{name: t.Name, Dtype: "F32", Shape: t.Shape}
		if t.Dtype == Int64 {
			e.Dtype = integerDtype
		}
		e.Offsets[1] = int64(dtypeBytes[e.Dtype]) * int64(t.Parameters())
		entries = append(entries, e)
	}
	slices.SortStableFunc(entries, widestFirst)
	if err := writeHeader(w, metadata, entries); err != nil {
		return err
	}
	parts := split(l, values)
	for _, e := range entries {
		var err error
		if part, isShared := parts[e.name]; isShared {
			err = writeValues(w, part, e.Dtype)
		} else {
			_, err = io.CopyN(w, io.NewSectionReader(like.file, like.size+e.Offsets[0], e.bytes()), e.bytes())
		}
		if err != nil {
			return inTensor(e, err)
		}
	}
	return nil
}

func writeValues[T Value](w io.Writer, values []T, dtype string) error {
	if isNative(dtype) {
		_, err := w.Write(Memory(values))
		return err
	}
	floats, areFloats := any(values).([]float32)
	if !areFloats {
		return binary.Write(w, binary.LittleEndian, values)
	}
	var raw []byte
	for chunk := range slices.Chunk(floats, chunkValues) {
		raw = appendBytes(raw[:0], chunk, dtype)
		if _, err := w.Write(raw); err != nil {
			return err
		}
	}
	return nil
}
