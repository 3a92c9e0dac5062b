package model

import (
	"bytes"
	"io"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// vastFile is a header, and then bytes that depend on their place.
type vastFile struct {
	header     []byte
	size, read int64
}

func (f *vastFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= f.size {
		return 0, io.EOF
	}
	for i := range p {
		p[i] = byte((offset + int64(i)) % 61)
	}
	copy(p, f.header[min(offset, int64(len(f.header))):])
	f.read += int64(len(p))
	return len(p), nil
}

func TestSixteenBillionValuesAreSurveyedAndReadByRanges(t *testing.T) {
	const length = 16_000_000_000
	var header bytes.Buffer
	must.Do(writeHeader(&header, nil, []entry{{"w", 0, "BF16", []int{4, length / 4}, [2]int64{0, 2 * length}}}))
	file := &vastFile{header: header.Bytes(), size: int64(header.Len()) + 2*length}
	opened := must.Get(OpenTemplate(file))
	layout, last := must.Get(opened.Survey(Choice{HasBound: true})).Layout, make([]float32, 1)
	must.Do(must.Get(opened.Values(layout)).ReadValues(last, length-1))
	want := []byte{byte((file.size - 2) % 61), byte((file.size - 1) % 61)}
	if got := appendBytes(nil, last, "BF16"); !bytes.Equal(got, want) || file.read > 1<<20 {
		t.Errorf("the last value is %x, and should be %x, after %d bytes were read", got, want, file.read)
	}
}
