package model

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
)

// Template is a model in one file or several. It lends a flat vector all that it lacks: the tensors that stay
// at the bank, and the types of the others. The zero value lends nothing.
type Template struct {
	// Header is that of all the files together.
	Header
	// Dtype is the type of the averages that the files lack. It is "F32" by default.
	Dtype string
	files []templateFile
}

type templateFile struct {
	name, prefix string
	content      io.ReaderAt
	header       *Header
}

// OpenTemplate reads only the file's header.
func OpenTemplate(file io.ReaderAt) (*Template, error) {
	t := new(Template)
	if err := t.Add("", file); err != nil {
		return nil, err
	}
	return t, nil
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
	for _, e := range t.unshared(l) {
		names = append(names, e.name)
	}
	return names
}

// Encode writes a flat vector as a safetensors file of F32 tensors, or of I64 if it is of integers.
func Encode[T Value](w io.Writer, l Layout, values []T) error {
	if err := l.CheckVector(len(values), areIntegers[T]()); err != nil {
		return err
	}
	return Write(w, l, Slice[T](values), new(Template), nil)
}

// Write is Encode for a file that has metadata, and the other tensors of a template. A shared tensor that is in
// the template takes the type that it has there.
func Write[T Value](w io.Writer, l Layout, values Source[T], like *Template, metadata map[string]string) error {
	entries, err := like.complete(l, areIntegers[T]())
	if err != nil {
		return err
	}
	return writeFile(w, entries, l, values, like, metadata)
}

func writeFile[T Value](
	w io.Writer, entries []entry, l Layout, values Source[T], like *Template, metadata map[string]string,
) error {
	if err := writeHeader(w, metadata, entries); err != nil {
		return err
	}
	return writeTensors(w, entries, l, values, like)
}

// complete returns the template's entries and those of l that it lacks, in the order in which they are written.
func (t *Template) complete(l Layout, isIntegers bool) ([]entry, error) {
	if err := l.CheckVector(l.Parameters(), isIntegers); err != nil {
		return nil, err
	}
	entries, lent := slices.Clone(t.entries), t.byName()
	for _, tensor := range l.Shared() {
		if e, isLent := lent[tensor.Name]; isLent {
			if err := tensor.check(e); err != nil {
				return nil, err
			}
			continue
		}
		e := entry{name: tensor.Name, Dtype: cmp.Or(t.Dtype, "F32"), Shape: tensor.Shape}
		if tensor.Dtype == Int64 {
			e.Dtype = integerDtype
		}
		e.Offsets[1] = int64(dtypeBytes[e.Dtype]) * int64(tensor.Parameters())
		entries = append(entries, e)
	}
	slices.SortStableFunc(entries, widestFirst)
	return entries, nil
}

func writeTensors[T Value](w io.Writer, entries []entry, l Layout, values Source[T], like *Template) error {
	starts := l.starts()
	var raw []byte
	for _, e := range entries {
		var err error
		if start, isShared := starts[e.name]; isShared {
			write := func(block []T, _ int) error { return writeValues(w, block, e.Dtype, &raw) }
			err = Scan(section[T]{values, start}, e.values(), BlockValues, nil, write)
		} else {
			_, err = io.CopyN(w, like.bytesOf(e), e.bytes())
		}
		if err != nil {
			return inTensor(e, err)
		}
	}
	return nil
}

func writeValues[T Value](w io.Writer, values []T, dtype string, room *[]byte) error {
	if isNative(dtype) {
		_, err := w.Write(Memory(values))
		return err
	}
	floats, areFloats := any(values).([]float32)
	if !areFloats {
		return binary.Write(w, binary.LittleEndian, values)
	}
	*room = appendBytes((*room)[:0], floats, dtype)
	_, err := w.Write(*room)
	return err
}
