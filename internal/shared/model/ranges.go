package model

// This file reads a model's files by ranges, as a flat vector.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

var errTrailingBytes = errors.New("there are bytes after the last tensor: the file is damaged")

// chunks has buffers for readValues.
var chunks = sync.Pool{New: func() any { return new([8 * chunkValues]byte) }}

// Stored is the flat vector of an open model.
type Stored[T Value] struct {
	*Template
	tensors []storedTensor
	dtypes  map[string]string
}

type storedTensor struct {
	entry
	first, end int
}

// ValuesOf returns the flat vector of a model that fits l. It reads none of it yet.
func ValuesOf[T Value](t *Template, l Layout) (*Stored[T], error) {
	if err := cmp.Or(l.CheckVector(l.Parameters(), areIntegers[T]()), t.checkHas(l), t.checkLengths()); err != nil {
		return nil, err
	}
	s, entries := &Stored[T]{Template: t, dtypes: t.Dtypes()}, t.byName()
	for first, tensor := range l.Placed() {
		s.tensors = append(s.tensors, storedTensor{entries[tensor.Name], first, first + tensor.Parameters()})
	}
	return s, nil
}

// Values is ValuesOf for a model that is averaged.
func (t *Template) Values(l Layout) (*Stored[float32], error) { return ValuesOf[float32](t, l) }

// Dtype returns a shared tensor's type, as safetensors spells it.
func (s *Stored[T]) Dtype(tensor string) string { return s.dtypes[tensor] }

// ReadValues implements Source.
func (s *Stored[T]) ReadValues(dst []T, first int) error {
	buf := chunks.Get().(*[8 * chunkValues]byte)
	defer chunks.Put(buf)
	next, _ := slices.BinarySearchFunc(s.tensors, first+1, func(t storedTensor, end int) int { return t.end - end })
	for ; len(dst) > 0; next++ {
		t := s.tensors[next]
		count, r := min(len(dst), t.end-first), s.bytesOf(t.entry)
		_, _ = r.Seek(int64(first-t.first)*int64(dtypeBytes[t.Dtype]), io.SeekStart) // That is within it.
		if err := readValues(r, dst[:count], t.Dtype, buf[:]); err != nil {
			return inTensor(t.entry, err)
		}
		dst, first = dst[count:], first+count
	}
	return nil
}

func (t *Template) bytesOf(e entry) *io.SectionReader {
	file := t.files[e.file]
	return io.NewSectionReader(file.content, file.header.size+e.Offsets[0], e.bytes())
}

// reaches reports whether at least so many bytes follow the file's header.
func (f templateFile) reaches(length int64) bool {
	n, _ := f.content.ReadAt(make([]byte, 1), f.header.size+length-1)
	return n == 1
}

// checkLengths refuses a file that does not end where its header says.
func (t *Template) checkLengths() error {
	for _, file := range t.files {
		err := file.checkLength()
		if err != nil && len(t.files) > 1 {
			return fmt.Errorf("%s: %w", file.name, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f templateFile) checkLength() error {
	var length int64
	for _, e := range f.header.entries {
		length += e.bytes()
	}
	if f.reaches(length + 1) {
		return errTrailingBytes
	}
	if f.reaches(length) {
		return nil
	}
	for _, e := range f.header.entries {
		if !f.reaches(e.Offsets[1]) {
			return inTensor(e, io.ErrUnexpectedEOF)
		}
	}
	return nil
}

// WriteRest writes all but the flat vector as a safetensors file: the metadata, and the tensors that stay at the bank.
func (t *Template) WriteRest(w io.Writer, l Layout) error {
	for _, e := range t.unshared(l) {
		if err := t.checkConstant(t.bytesOf(e), e, l); err != nil {
			return inTensor(e, err)
		}
	}
	return writeFile[float32](w, t.unshared(l), nil, nil, t, t.Metadata)
}
