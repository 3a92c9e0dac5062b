package model

// The layout keeps a digest of a constant's values. So if it is none after all, that shows in the first update,
// and no training stays out of the average unnoticed.

import (
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"
)

// A bank may hold a constant in any of these types.
var constantTypes = [...]string{"F32", "F16", "BF16"}

// constantDigest has a checksum of a tensor's values as each of constantTypes rounds them.
type constantDigest [len(constantTypes)]uint32

func (d *constantDigest) add(values []float32) {
	raw, rounded := make([]byte, 0, 4*len(values)), make([]float32, len(values))
	for i, dtype := range constantTypes {
		raw = appendBytes(raw[:0], values, dtype)
		fromBytes(rounded, raw, dtype)
		for j, v := range rounded {
			if v <= maskedOut { // Libraries mask with the lowest number of whichever type they use.
				rounded[j] = float32(math.Inf(-1))
			} else if v == 0 {
				rounded[j] = 0 // and not -0
			}
		}
		raw = appendBytes(raw[:0], rounded, "F32")
		d[i] = crc32.Update(d[i], crc32.IEEETable, raw)
	}
}

func (d *constantDigest) String() string {
	return fmt.Sprintf("%08x %08x %08x", d[0], d[1], d[2])
}

// Glimpse returns digests of the first values of each matrix, as they are held and as each type of 16 bits rounds them.
// That tells two releases of a model apart without reading either whole. It leaves out names, which depend on the
// class that saved the model.
func (t *Template) Glimpse() (string, error) {
	const glimpsed = 1024
	var sum constantDigest
	for _, e := range t.entries {
		if !isAveraged(e.Dtype) || len(e.Shape) < 2 {
			continue
		}
		var d constantDigest
		values := make([]float32, min(e.values(), glimpsed))
		if err := readValues(t.bytesOf(e), values, e.Dtype, make([]byte, 8*len(values))); err != nil {
			return "", inTensor(e, err)
		}
		d.add(values)
		for i := range sum {
			sum[i] += d[i]
		}
	}
	return sum.String(), nil
}

// copyLocal copies a tensor that stays at the bank, and checks it on the way.
func (h *Header) copyLocal(w io.Writer, r io.Reader, e entry, l Layout) error {
	unread := &io.LimitedReader{R: r, N: e.bytes()}
	if err := h.checkConstant(io.TeeReader(unread, w), e, l); err != nil {
		return err
	}
	_, err := io.CopyN(w, r, unread.N)
	return err
}

// CheckConstants refuses a model in which a tensor that l has as a constant has changed.
func (t *Template) CheckConstants(l Layout) error {
	for _, e := range t.unshared(l) {
		if err := t.checkConstant(t.bytesOf(e), e, l); err != nil {
			return inTensor(e, err)
		}
	}
	return nil
}

// checkConstant refuses a tensor that was taken for a constant, and is none. It reads no other tensor.
func (h *Header) checkConstant(r io.Reader, e entry, l Layout) error {
	t, _ := l.find(e.name)
	if t.Constant == "" || !isAveraged(e.Dtype) {
		return nil
	}
	// Older files of PyTorch lack the layer's counter.
	if !t.Stated && isStatistic(e.name) && kindOf(e, h.byName()) == statistics {
		return nil
	}
	var d constantDigest
	values := make([]float32, min(e.values(), chunkValues))
	buf := make([]byte, 8*len(values))
	for _, count := range blocks(e.values(), chunkValues) {
		if err := readValues(r, values[:count], e.Dtype, buf); err != nil {
			return err
		}
		d.add(values[:count])
	}
	// Any more checksums would let an operator test many guesses at once.
	if !slices.Contains(strings.SplitN(t.Constant, " ", len(constantTypes)), fmt.Sprintf("%08x", d[0])) {
		return fmt.Errorf("it was taken for a constant, so it is never averaged, but it has changed. An operator "+
			"settles that in 'sealedsum model reshape': with --share %[1]s if it is trained, or else with --local %[1]s",
			e.name)
	}
	return nil
}
