package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"golang.org/x/sys/cpu"
)

// A safetensors file is the length of its header (8 bytes, little-endian), the
// header (JSON), and the tensors' bytes with no gaps.
const (
	metadataKey    = "__metadata__"
	maxHeaderBytes = 100_000_000 // the format's own limit
	chunkValues    = 1 << 15
	integerDtype   = "I64"
)

type entry struct {
	Dtype   string   `json:"dtype"`
	Shape   []int    `json:"shape"`
	Offsets [2]int64 `json:"data_offsets"`
}

type header map[string]entry

var dtypeBytes = map[string]int{"F16": 2, "BF16": 2, "F32": 4, "F64": 8, integerDtype: 8}

// LayoutOf returns the layout of a safetensors file. Its header is enough.
func LayoutOf(safetensors []byte) (Layout, error) { return ReadLayout(bytes.NewReader(safetensors)) }

// ReadLayout is LayoutOf for a stream. It reads only the header.
func ReadLayout(r io.Reader) (Layout, error) {
	h, err := readHeader(r)
	if err != nil {
		return nil, err
	}
	l := make(Layout, 0, len(h))
	for _, name := range slices.Sorted(maps.Keys(h)) {
		t := Tensor{Name: name, Shape: append([]int{}, h[name].Shape...)}
		if h[name].Dtype == integerDtype {
			t.Dtype = Int64
		}
		l = append(l, t)
	}
	if err := l.Check(); err != nil {
		return nil, err
	}
	return l, nil
}

func readHeader(r io.Reader) (header, error) {
	var length uint64
	if err := binary.Read(r, binary.LittleEndian, &length); err != nil {
		return nil, fmt.Errorf("not a safetensors file: %w", err)
	}
	if length > maxHeaderBytes {
		return nil, errors.New("not a safetensors file: save the update with the safetensors library")
	}
	var text bytes.Buffer // grows only as bytes really arrive
	if _, err := io.CopyN(&text, r, int64(length)); err != nil {
		return nil, fmt.Errorf("the safetensors header is cut short: %w", err)
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text.Bytes(), &fields); err != nil {
		return nil, fmt.Errorf("the safetensors header is damaged: %w", err)
	}
	delete(fields, metadataKey)

	h := make(header, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		var e entry
		if err := json.Unmarshal(fields[name], &e); err != nil {
			return nil, fmt.Errorf("the header of tensor %q is damaged: %w", name, err)
		}
		if dtypeBytes[e.Dtype] == 0 {
			return nil, fmt.Errorf("tensor %q has type %q, which can be neither averaged nor summed: "+
				"leave it out, or convert it to F32, F16, BF16 or F64 for an average, or to I64 for a sum", name, e.Dtype)
		}
		h[name] = e
	}
	return h, nil
}

// span is where one tensor of a file goes in the flat vector.
type span struct {
	entry
	name         string
	start, count int
}

// spans checks the header against l, and returns its tensors in file order.
func (h header) spans(l Layout) ([]span, error) {
	spans := make([]span, 0, len(l))
	unexpected := maps.Clone(h)
	start := 0
	for _, t := range l {
		e, ok := h[t.Name]
		if !ok {
			return nil, fmt.Errorf("tensor %q of the federation's model is missing: save it with shape %v", t.Name, t.Shape)
		}
		if !slices.Equal(e.Shape, t.Shape) {
			return nil, fmt.Errorf("tensor %q has shape %v, but the federation's model needs %v", t.Name, e.Shape, t.Shape)
		}
		if t.Dtype == Int64 && e.Dtype != integerDtype {
			return nil, fmt.Errorf("tensor %q has type %s, but the federation's model is summed exactly: save it as int64",
				t.Name, e.Dtype)
		}
		if t.Dtype != Int64 && e.Dtype == integerDtype {
			return nil, fmt.Errorf("tensor %q is int64, but the federation's model is averaged: "+
				"convert it to F32, or have an operator add a model of int64 tensors, which is summed", t.Name)
		}
		delete(unexpected, t.Name)
		spans = append(spans, span{e, t.Name, start, t.Parameters()})
		start += t.Parameters()
	}
	if len(unexpected) > 0 {
		name := slices.Min(slices.Collect(maps.Keys(unexpected)))
		return nil, fmt.Errorf("tensor %q is not in the federation's model: leave it out", name)
	}

	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(cmp.Compare(a.Offsets[0], b.Offsets[0]), cmp.Compare(a.Offsets[1], b.Offsets[1]))
	})
	var offset int64
	for _, s := range spans {
		end := offset + int64(s.count)*int64(dtypeBytes[s.Dtype])
		if s.Offsets != [2]int64{offset, end} {
			return nil, fmt.Errorf("tensor %q lies at bytes %v, not [%d %d]: the file is damaged",
				s.name, s.Offsets, offset, end)
		}
		offset = end
	}
	return spans, nil
}

// Decode reads a safetensors file that has exactly the tensors of l, in any
// order and any floating-point type, into one flat vector.
func Decode(r io.Reader, l Layout) ([]float32, error) { return decode(r, l, false, convert) }

func decode[T Value](r io.Reader, l Layout, isIntegers bool, convert func([]T, []byte, string)) ([]T, error) {
	if err := l.checkVector(l.Parameters(), isIntegers); err != nil {
		return nil, err
	}
	h, err := readHeader(r)
	if err != nil {
		return nil, err
	}
	spans, err := h.spans(l)
	if err != nil {
		return nil, err
	}
	values := NewVector[T](l.Parameters())
	buf := make([]byte, 8*min(len(values), chunkValues))
	for _, s := range spans {
		needsConverting := s.Dtype != "F32" || cpu.IsBigEndian
		for chunk := range slices.Chunk(values[s.start:s.start+s.count], chunkValues) {
			raw := Memory(chunk)
			if needsConverting {
				raw = buf[:len(chunk)*dtypeBytes[s.Dtype]]
			}
			if _, err := io.ReadFull(r, raw); err != nil {
				return nil, fmt.Errorf("tensor %q is cut short: %w", s.name, err)
			}
			if needsConverting {
				convert(chunk, raw, s.Dtype)
			}
		}
	}
	if n, _ := io.CopyN(io.Discard, r, 1); n > 0 {
		return nil, errors.New("there are bytes after the last tensor: the file is damaged")
	}
	return values, nil
}

func convert(dst []float32, raw []byte, dtype string) {
	le := binary.LittleEndian
	switch dtype {
	case "F16":
		for i := range dst {
			dst[i] = fromHalf(le.Uint16(raw[2*i:]))
		}
	case "BF16":
		for i := range dst {
			dst[i] = math.Float32frombits(uint32(le.Uint16(raw[2*i:])) << 16)
		}
	case "F32":
		for i := range dst {
			dst[i] = math.Float32frombits(le.Uint32(raw[4*i:]))
		}
	case "F64":
		for i := range dst {
			dst[i] = float32(math.Float64frombits(le.Uint64(raw[8*i:])))
		}
	}
}

// fromHalf widens an IEEE 754 binary16 number.
func fromHalf(h uint16) float32 {
	sign, exponent, fraction := uint32(h>>15)<<31, uint32(h>>10&0x1f), uint32(h&0x3ff)
	switch exponent {
	case 0: // zero or subnormal
		return math.Float32frombits(sign | math.Float32bits(float32(fraction)*0x1p-24))
	case 0x1f: // infinity or NaN
		return math.Float32frombits(sign | 0xff<<23 | fraction<<13)
	}
	return math.Float32frombits(sign | (exponent+127-15)<<23 | fraction<<13)
}

// Encode writes a flat vector as a safetensors file of F32 tensors.
func Encode(w io.Writer, l Layout, values []float32) error { return encode(w, l, values, "F32") }

func encode[T Value](w io.Writer, l Layout, values []T, dtype string) error {
	if err := l.checkVector(len(values), dtype == integerDtype); err != nil {
		return err
	}
	h := make(header, len(l))
	var offset int64
	for _, t := range l {
		end := offset + int64(dtypeBytes[dtype])*int64(t.Parameters())
		h[t.Name] = entry{Dtype: dtype, Shape: append([]int{}, t.Shape...), Offsets: [2]int64{offset, end}}
		offset = end
	}
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	for len(text)%8 != 0 { // so that a reader can map the tensors in place
		text = append(text, ' ')
	}
	if _, err := w.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)); err != nil {
		return err
	}
	if cpu.IsBigEndian {
		return binary.Write(w, binary.LittleEndian, values)
	}
	_, err = w.Write(Memory(values))
	return err
}
