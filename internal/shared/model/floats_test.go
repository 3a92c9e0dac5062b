package model

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

func TestManyValuesAreConvertedAsEachAloneIs(t *testing.T) {
	var values []float32
	for top := range uint32(1 << 16) {
		for _, low := range []uint32{0, 1, 0xfff, 0x1000, 0x1001, 0x3000, 0x7fff, 0x8000, 0x8001, 0xf000} {
			if v := math.Float32frombits(top<<16 | low); v == v {
				values = append(values, v)
			}
		}
	}
	for _, dtype := range []string{"F16", "BF16"} {
		var want []byte
		back, rounded := make([]float32, len(values)), slices.Clone(values)
		for i := range values {
			want = appendBytes(want, values[i:i+1], dtype)
			fromBytes(back[i:i+1], want[2*i:], dtype)
		}
		RoundTo(rounded, dtype)
		if !bytes.Equal(appendBytes([]byte{1}, values, dtype)[1:], want) || !bytes.Equal(Memory(rounded), Memory(back)) {
			t.Errorf("the vector code for %s gives other bits", dtype)
		}
	}
}

// A model of differences may have such values, if nobody moves them.
func TestWhatIsNotFiniteStaysSoInEveryType(t *testing.T) {
	want := []float32{float32(math.Inf(-1)), float32(math.Inf(1)), float32(math.NaN())}
	for _, dtype := range []string{"F16", "BF16"} {
		got := slices.Clone(want)
		if RoundTo(got, dtype); slices.Compare(got, want) != 0 {
			t.Errorf("promise 6: in %s, %v becomes %v", dtype, want, got)
		}
	}
}
