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
	"slices"
	"unicode/utf8"
)

// A safetensors file is the length of its header (8 bytes, little-endian), the
// header (JSON), and the tensors' bytes with no gaps.
const (
	metadataKey    = "__metadata__"
	maxHeaderBytes = 100_000_000 // the format's own limit
	chunkValues    = 1 << 17
	integerDtype   = "I64"
)

// dtypeBytes lacks the types of less than a byte, and any that are new. Those can only be copied.
var dtypeBytes = map[string]int{
	"BOOL": 1, "U8": 1, "I8": 1, "U16": 2, "I16": 2, "U32": 4, "I32": 4, "U64": 8, integerDtype: 8,
	"F16": 2, "BF16": 2, "F32": 4, "F64": 8, "C64": 8,
}

type entry struct {
	name    string
	file    int      // which of a Template's
	Dtype   string   `json:"dtype"`
	Shape   []int    `json:"shape"`
	Offsets [2]int64 `json:"data_offsets"`
}

func (e entry) bytes() int64 { return e.Offsets[1] - e.Offsets[0] }

func (e entry) values() int { return Tensor{Shape: e.Shape}.Parameters() }

// Header is the start of a safetensors file.
type Header struct {
	Metadata map[string]string
	// Settings are those of a [Statement], from the files beside this one.
	Settings map[string]map[string]any
	entries  []entry // in the order of their bytes
	size     int64   // where those begin
}

// ReadHeader reads a file's header, and nothing after it.
func ReadHeader(r io.Reader) (*Header, error) {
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
	if !utf8.Valid(text.Bytes()) {
		return nil, errors.New("the safetensors header is damaged: it is not UTF-8")
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text.Bytes(), &fields); err != nil {
		return nil, fmt.Errorf("the safetensors header is damaged: %w", err)
	}
	h := &Header{size: 8 + int64(length)}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if name == metadataKey {
			if err := json.Unmarshal(fields[name], &h.Metadata); err != nil {
				return nil, fmt.Errorf("the file's metadata is damaged: %w", err)
			}
			continue
		}
		e := entry{name: name, Shape: []int{}}
		if err := json.Unmarshal(fields[name], &e); err != nil {
			return nil, fmt.Errorf("the header of tensor %q is damaged: %w", name, err)
		}
		h.entries = append(h.entries, e)
	}
	slices.SortStableFunc(h.entries, func(a, b entry) int { return slices.Compare(a.Offsets[:], b.Offsets[:]) })
	return h, h.checkOffsets()
}

func (h *Header) checkOffsets() error {
	var offset int64
	for _, e := range h.entries {
		end := max(offset, e.Offsets[1])
		if size := float64(dtypeBytes[e.Dtype]); size > 0 {
			for _, extent := range e.Shape {
				size *= float64(extent)
				if extent < 0 || size > 1<<53 {
					return fmt.Errorf("tensor %q has the impossible shape %v", e.name, e.Shape)
				}
			}
			end = offset + int64(size)
		}
		if e.Offsets != [2]int64{offset, end} {
			return fmt.Errorf("tensor %q lies at bytes %v, not [%d %d]: the file is damaged", e.name, e.Offsets, offset, end)
		}
		offset = end
	}
	return nil
}

func (h *Header) byName() map[string]entry {
	entries := make(map[string]entry, len(h.entries))
	for _, e := range h.entries {
		entries[e.name] = e
	}
	return entries
}

// Dtypes returns the type of each tensor, by its name, as safetensors spells it.
func (h *Header) Dtypes() map[string]string {
	dtypes := make(map[string]string, len(h.entries))
	for _, e := range h.entries {
		dtypes[e.name] = e.Dtype
	}
	return dtypes
}

// unshared returns the entries that are not in the flat vector of l.
func (h *Header) unshared(l Layout) []entry {
	return slices.DeleteFunc(slices.Clone(h.entries), func(e entry) bool {
		t, isKnown := l.find(e.name)
		return isKnown && !t.Local
	})
}

// checkHas refuses a file that lacks one of the shared tensors of l.
func (h *Header) checkHas(l Layout) error {
	entries := h.byName()
	for _, t := range l.Shared() {
		e, ok := entries[t.Name]
		if !ok {
			return fmt.Errorf("tensor %q of the federation's model is missing: save it with shape %v", t.Name, t.Shape)
		}
		if err := t.check(e); err != nil {
			return err
		}
	}
	return nil
}

// check refuses a file's tensor that cannot stand for the shared tensor t.
func (t Tensor) check(e entry) error {
	switch {
	case !slices.Equal(e.Shape, t.Shape):
		return fmt.Errorf("tensor %q has shape %v, but the federation's model needs %v", t.Name, e.Shape, t.Shape)
	case t.Dtype == Int64 && e.Dtype != integerDtype:
		return fmt.Errorf("tensor %q has type %s, but the federation's model is summed exactly: save it as int64",
			t.Name, e.Dtype)
	case t.Dtype != Int64 && e.Dtype == integerDtype:
		return fmt.Errorf("tensor %q is int64, but the federation's model is averaged: "+
			"convert it to F32, or have an operator add a model of int64 tensors, which is summed", t.Name)
	case t.Dtype != Int64 && !isAveraged(e.Dtype):
		return errNotAveraged(e)
	}
	return nil
}

func errNotAveraged(e entry) error {
	return fmt.Errorf("tensor %q has type %q, which can be neither averaged nor summed: "+
		"convert it to F32, F16, BF16 or F64 for an average, or to I64 for a sum", e.name, e.Dtype)
}

// Fit refuses a file that is no update of a model with layout l. It returns the file's buffers of which l
// knows nothing. They stay at the bank, as l's local tensors do.
func (h *Header) Fit(l Layout) (unknown []string, err error) {
	if err := h.checkHas(l); err != nil {
		return nil, err
	}
	entries := h.byName()
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if _, isKnown := l.find(name); isKnown {
			continue
		}
		if l.Summed() || !slices.Contains([]string{integers, statistics, constants}, kindOf(entries[name], entries)) {
			return nil, fmt.Errorf("tensor %q is not in the federation's model: leave it out", name)
		}
		unknown = append(unknown, name)
	}
	return unknown, nil
}

// writeHeader gives the entries their places, one after another, and starts a file that has them.
func writeHeader(w io.Writer, metadata map[string]string, entries []entry) error {
	fields := make(map[string]any, len(entries)+1)
	if len(metadata) > 0 {
		fields[metadataKey] = metadata
	}
	var offset int64
	for _, e := range entries {
		e.Shape, e.Offsets = append([]int{}, e.Shape...), [2]int64{offset, offset + e.bytes()}
		fields[e.name], offset = e, e.Offsets[1]
	}
	text, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	for len(text)%8 != 0 { // so that a reader can map the tensors in place
		text = append(text, ' ')
	}
	_, err = w.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...))
	return err
}

// widestFirst is the order in which every tensor starts at a multiple of the size of its values.
func widestFirst(a, b entry) int { return cmp.Compare(dtypeBytes[b.Dtype], dtypeBytes[a.Dtype]) }
