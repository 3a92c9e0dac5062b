package model

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func file(header, data string) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+data...)
}

func layoutOf(file []byte) (Layout, error) {
	s, err := NewSurvey(bytes.NewReader(file), Choice{})
	if err != nil {
		return nil, err
	}
	return s.Layout, nil
}

// mixed has every type, a scalar and an empty tensor, stored out of name order.
var mixed = file(`{"__metadata__":{"format":"pt"},
	"d":{"dtype":"F64","shape":[],"data_offsets":[0,8]},
	"c":{"dtype":"F32","shape":[1,1],"data_offsets":[8,12]},
	"e":{"dtype":"F32","shape":[0,3],"data_offsets":[12,12]},
	"b":{"dtype":"BF16","shape":[1],"data_offsets":[12,14]},
	"a":{"dtype":"F16","shape":[2],"data_offsets":[14,18]}}`,
	"\x00\x00\x00\x00\x00\x00\xd0\x3f"+"\x00\x00\x40\x40"+"\x20\xc0"+"\x00\x3c\x01\x80")

func TestDecodeEveryType(t *testing.T) {
	l, err := layoutOf(mixed)
	want := Layout{
		{Name: "a", Shape: []int{2}}, {Name: "b", Shape: []int{1}}, {Name: "c", Shape: []int{1, 1}},
		{Name: "d", Shape: []int{}}, {Name: "e", Shape: []int{0, 3}},
	}
	if err != nil || !reflect.DeepEqual(l, want) {
		t.Fatal(l, err)
	}
	values, err := Decode(iotest.OneByteReader(bytes.NewReader(mixed)), l)
	if err != nil || !slices.Equal(values, []float32{1, -0x1p-24, -2.5, 3, 0.25}) {
		t.Fatal(values, err)
	}
}

func TestEveryHalf(t *testing.T) {
	for h := range 1 << 16 {
		exponent, fraction := h>>10&31, float64(h&1023)
		want := math.Ldexp(1024+fraction, exponent-25)
		switch {
		case exponent == 0:
			want = math.Ldexp(fraction, -24)
		case exponent == 31 && fraction == 0:
			want = math.Inf(1)
		case exponent == 31:
			want = math.NaN()
		}
		if h>>15 == 1 {
			want = -want
		}
		if got := float64(fromHalf(uint16(h))); got != want && !(math.IsNaN(got) && math.IsNaN(want)) {
			t.Fatalf("%#04x: got %v, want %v", h, got, want)
		}
	}
}

func TestRoundTripAcrossChunks(t *testing.T) {
	l := Layout{{Name: "bias", Shape: nil}, {Name: "weight", Shape: []int{3, chunkValues + 1}}}
	values := make([]float32, l.Parameters())
	for i := range values {
		values[i] = float32(i)
	}
	var encoded bytes.Buffer
	if err := Encode(&encoded, l, values); err != nil {
		t.Fatal(err)
	}
	if got, err := Decode(&encoded, l); err != nil || !slices.Equal(got, values) {
		t.Fatal("the values changed", err)
	}
}

func TestRefusalsNameTheTensor(t *testing.T) {
	const base = `"base":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}`
	for want, input := range map[string][]byte{
		`not a safetensors file`:       []byte("PK\x03\x04 a pickle"),
		`header is cut short`:          file("{"+base+"}", "")[:20],
		`header is damaged`:            file("[]", ""),
		`"base" of the federation's`:   file("{}", ""),
		`"base" has shape [1 1]`:       file(`{"base":{"dtype":"F32","shape":[1,1],"data_offsets":[0,4]}}`, "1234"),
		`"base" has type "I32"`:        file(`{"base":{"dtype":"I32","shape":[1],"data_offsets":[0,4]}}`, "1234"),
		`"base" lies at bytes [4 8]`:   file(`{"base":{"dtype":"F32","shape":[1],"data_offsets":[4,8]}}`, "12345678"),
		`"base" is cut short`:          file("{"+base+"}", "123"),
		`"head" is not in the federat`: file("{"+base+`,"head":{"dtype":"F16","shape":[1],"data_offsets":[4,6]}}`, "123456"),
		`bytes after the last tensor`:  file("{"+base+"}", "12345"),
	} {
		if _, err := Decode(bytes.NewReader(input), Flat(1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestCheckValues(t *testing.T) {
	l := Layout{{Name: "a", Shape: []int{1}}, {Name: "b", Shape: []int{2, 2}}}
	if err := l.CheckValues(Slice[float32]{0.1, -0.1, 0, 0, 0}, 0.1); err != nil {
		t.Error(err)
	}
	if l.CheckVector(4, false) == nil {
		t.Error("accepted a short vector")
	}
	for _, bad := range []float64{math.NaN(), math.Inf(-1), 8.000001} {
		err := l.CheckValues(Slice[float32]{8, -8, 0, float32(bad), 0}, 8)
		if err == nil || !strings.Contains(err.Error(), `"b"`) || !strings.Contains(err.Error(), "[1 0]") {
			t.Errorf("%v: got %v", bad, err)
		}
	}
}

func TestMalformedLayouts(t *testing.T) {
	for _, l := range []Layout{
		nil, Flat(0), Flat(-1), {{Name: "b", Shape: nil}, {Name: "a", Shape: nil}},
		{{Name: "a", Shape: nil}, {Name: "a", Shape: nil}},
		{{Name: "a", Shape: []int{MaxParameters/2 + 1, MaxParameters/2 + 1, 16}}},
		{{Name: "a", Shape: []int{MaxParameters/2 + 1}}, {Name: "b", Shape: []int{MaxParameters/2 + 1}}}, {{Name: metadataKey, Shape: nil}},
	} {
		if l.Check() == nil {
			t.Errorf("accepted %v", l)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(mixed)
	f.Fuzz(func(t *testing.T, input []byte) {
		l, err := layoutOf(input)
		if err != nil || l.Parameters() > 1<<16 {
			l = Flat(3)
		}
		values, err := Decode(bytes.NewReader(input), l)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		if err := Encode(&encoded, l, values); err != nil {
			t.Fatal(err)
		}
		again, err := Decode(&encoded, l)
		sameBits := func(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }
		if err != nil || !slices.EqualFunc(values, again, sameBits) {
			t.Fatal("the values changed", err)
		}
	})
}
