package model

import (
	"bytes"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// tensor is one of a test's file. Its values are converted to a floating-point type, and are bytes in any other.
type tensor struct {
	name, dtype string
	shape       []int
	values      []float32
}

func vector(name string, values ...float32) tensor {
	return tensor{name, "F32", []int{len(values)}, values}
}

func square(name string, values ...float32) tensor {
	return tensor{name, "F32", []int{1, 3, 3}, values}
}

func (t tensor) bytes() []byte {
	if isAveraged(t.dtype) {
		return appendBytes(nil, t.values, t.dtype)
	}
	return bytes.Repeat([]byte{byte(t.values[0])}, Tensor{Shape: t.shape}.Parameters()*max(dtypeBytes[t.dtype], 1))
}

func fileOf(metadata map[string]string, tensors ...tensor) []byte {
	var entries []entry
	var file, data bytes.Buffer
	for _, t := range tensors {
		entries = append(entries, entry{t.name, 0, t.dtype, t.shape, [2]int64{0, int64(len(t.bytes()))}})
		data.Write(t.bytes())
	}
	must.Do(writeHeader(&file, metadata, entries))
	return append(file.Bytes(), data.Bytes()...)
}

func surveyOf(choice Choice, tensors ...tensor) (*Survey, error) {
	return NewSurvey(bytes.NewReader(fileOf(nil, tensors...)), choice)
}

func namesIn(l Layout) (names []string) {
	for _, t := range l {
		names = append(names, t.Name)
	}
	return names
}

var minusInfinity = float32(math.Inf(-1))

func TestASurveyProposesOnlyWhatIsNotTrained(t *testing.T) {
	local := []tensor{
		{"position_ids", "I64", []int{1, 4}, []float32{3}},
		{"bn.num_batches_tracked", "I64", []int{}, []float32{9}},
		{"attention.bias", "BOOL", []int{3, 3}, []float32{1}},
		{"freqs_cis", "C64", []int{2}, []float32{1}},
		vector("bn.running_mean", -70), vector("bn.running_var", 5739),
		vector("bn/moving_mean:0", 3), vector("bn/moving_variance:0", 2440),
		vector("norm0_running_mean", 1), vector("norm0_running_var", 1), vector("rotary.inv_freq", 1, 1e-4),
		square("h.0.attn.bias", 1, 0, 0, 1, 1, 0, 1, 1, 1),
		square("future", 0, 1, 1, 0, 0, 1, 0, 0, 0),
		square("causal", 0, minusInfinity, minusInfinity, 0, 0, minusInfinity, 0, 0, 0),
		{"half", "BF16", []int{2}, []float32{0, -1e4}},
		{"attn.masked_bias", "F32", []int{}, []float32{-1e4}},
		vector("window.attn_mask", 0, -100, 0), vector("fc.weight_mask", 1, 0, 1),
	}
	shared := []tensor{
		vector("amount_moving_mean", 1), vector("bn.weight", 1, 1), vector("bn.bias", 0, 0), vector("mask_token", 0, 0),
		vector("mask_bias", 0.1, -0.3), vector("mask_head.weight", 0, 1), vector("gate", 0, 1, 1), vector("empty"),
		square("identity", 1, 0, 0, 0, 1, 0, 0, 0, 1), square("ones", 1, 1, 1, 1, 1, 1, 1, 1, 1),
		square("mix.weight", 1, 0, 0, 1, 1, 0, 1, 1, 1), square("cholesky", 1, 0, 0, 0.5, 1, 0, 1, 1, 1),
		vector("fedadam/start/own_mask", 0, 1), vector("own_mask", 0, 1), vector("bn/beta:0", 0), vector("norm0_gamma", 1),
		{"embedding", "F16", []int{3}, []float32{11.125, -792, 48}},
	}
	s := must.Get(surveyOf(Choice{}, slices.Concat(local, shared)...))
	for isLocal, tensors := range map[bool][]tensor{true: local, false: shared} {
		for _, want := range tensors {
			if got, ok := s.Layout.find(want.name); !ok || got.Local != isLocal {
				t.Errorf("%s: got %+v", want.name, got)
			}
		}
	}
	if s.Largest != 792 || s.LargestIn != "embedding" || s.Layout.Summed() || s.Layout.Parameters() != 59 {
		t.Errorf("%d parameters, and the largest is %v in %s", s.Layout.Parameters(), s.Largest, s.LargestIn)
	}
	if note := s.LocalNote("--share"); !strings.Contains(note, "running statistics (bn.running_mean, ") {
		t.Error(note)
	}
}

func TestAChoiceOverrulesTheProposalBothWays(t *testing.T) {
	tensors := []tensor{
		vector("bn.running_mean", 1), vector("bn.running_var", 90), vector("head/kernel:0", 1), vector("w", 1),
		{"bn.num_batches_tracked", "I32", []int{}, []float32{1}},
	}
	present := Layout{{Name: "bn.running_var"}, {Name: "w", Local: true}}
	for want, choice := range map[string]Choice{
		"head/kernel:0 w": {},
		"w":               {Local: []string{"head"}},
		"bn.running_mean bn.running_var head/kernel:0 w": {Share: []string{"*"}},
		"bn.running_mean w":            {Share: []string{"bn"}, Local: []string{"*_var", "*:0"}},
		"bn.running_var head/kernel:0": {Present: present},
		"head/kernel:0":                {Present: present, Local: []string{"bn"}},
	} {
		if got := strings.Join(namesIn(must.Get(surveyOf(choice, tensors...)).Layout.Shared()), " "); got != want {
			t.Errorf("%+v shares %s, want %s", choice, got, want)
		}
	}
	for _, choice := range []Choice{{Local: []string{"haed"}}, {Share: []string{"bn.num_*"}}, {Local: []string{"*"}}} {
		if _, err := surveyOf(choice, tensors...); err == nil {
			t.Errorf("%+v was taken", choice)
		}
	}
}

func TestStatisticsAloneAreAveraged(t *testing.T) {
	s := must.Get(surveyOf(Choice{}, vector("running_var", 90), tensor{"steps", "I64", []int{}, []float32{1}}))
	if !slices.Equal(namesIn(s.Layout.Shared()), []string{"running_var"}) || s.Largest != 90 {
		t.Errorf("%+v", s)
	}
}

func TestIntegersAloneAreSummedAndQuantizedWeightsAreRefused(t *testing.T) {
	counts := tensor{"counts", "I64", []int{4}, []float32{1}}
	l := must.Get(surveyOf(Choice{}, counts)).Layout
	if !l.Equal(Layout{{Name: "counts", Shape: []int{4}, Dtype: Int64}}) {
		t.Error(l)
	}
	for _, refused := range [][]tensor{
		{{"counts", "I32", []int{4}, []float32{1}}},
		{{"fc.qweight", "I32", []int{2, 2}, []float32{1}}, vector("fc.scales", 1)},
		{{"fc.weight_packed", "I32", []int{2, 2}, []float32{1}}, vector("fc.scales", 1)},
		{{"spectral.weights1", "C64", []int{2}, []float32{1}}, vector("fc.bias", 1)},
		{{"fc.w", "F8_E4M3", []int{2}, []float32{1}}, vector("fc.scales", 1)},
	} {
		if _, err := surveyOf(Choice{}, refused...); err == nil || !strings.Contains(err.Error(), refused[0].name) {
			t.Errorf("%v: %v", refused, err)
		}
	}
}

// contents returns the type and the bytes of each tensor, and those that are not aligned.
func contents(file []byte) (found map[string]string, unaligned []string) {
	h, found := must.Get(ReadHeader(bytes.NewReader(file))), map[string]string{}
	for _, e := range h.entries {
		found[e.name] = e.Dtype + string(file[h.size+e.Offsets[0]:h.size+e.Offsets[1]])
		if (h.size+e.Offsets[0])%int64(dtypeBytes[e.Dtype]) != 0 {
			unaligned = append(unaligned, e.name)
		}
	}
	return found, unaligned
}

func TestAFileComesBackWithItsLocalTensors(t *testing.T) {
	metadata := map[string]string{"format": "pt"}
	own := []tensor{
		{"keep", "BOOL", []int{3}, []float32{1}}, vector("bn.running_var", 1e-30, 5739),
		vector("mask", 0, minusInfinity), {"unknown.steps", "I64", []int{}, []float32{7}},
	}
	weights := func(dtype string, values ...float32) []tensor {
		return append(slices.Clone(own), tensor{"w", dtype, []int{3}, values})
	}
	original := fileOf(metadata, weights("BF16", 1, 2, 3)...)
	layout := must.Get(NewSurvey(bytes.NewReader(original), Choice{Local: []string{"bn"}})).Layout
	layout = slices.DeleteFunc(layout, func(t Tensor) bool { return t.Name == "unknown.steps" })

	r := bytes.NewReader(original)
	var kept bytes.Buffer
	values := make(Slice[float32], 3)
	must.Do(Read(must.Get(ReadHeader(r)), r, layout, values, &kept))
	if !slices.Equal(values, []float32{1, 2, 3}) {
		t.Fatal(values)
	}
	average := Slice[float32]{0.1, 1 + 0x1p-8, 1 + 0x3p-8}
	for dtype, file := range map[string][]byte{"F32": kept.Bytes(), "BF16": original} {
		like := must.Get(OpenTemplate(bytes.NewReader(file)))
		var out bytes.Buffer
		must.Do(Write(&out, layout, average, like, like.Metadata))
		rounded := map[string][]float32{"F32": average, "BF16": {0.10009765625, 1, 1 + 0x1p-6}}[dtype]
		want, _ := contents(fileOf(nil, weights(dtype, rounded...)...))
		if got, unaligned := contents(out.Bytes()); !maps.Equal(got, want) || unaligned != nil {
			t.Errorf("in %s, got %q, of which %v are not aligned", dtype, got, unaligned)
		}
		if got := must.Get(ReadHeader(&out)).Metadata; !maps.Equal(got, metadata) {
			t.Errorf("the metadata is %v", got)
		}
	}
	other := must.Get(OpenTemplate(bytes.NewReader(fileOf(nil, vector("w", 1)))))
	if Write(io.Discard, layout, average, other, nil) == nil {
		t.Error("a file of another shape served as a template")
	}
}

func TestRoundingToHalf(t *testing.T) {
	for h := range uint16(0x7bff) {
		low, high := fromHalf(h), fromHalf(h+1)
		middle := (low + high) / 2
		got := []uint16{toHalf(low), toHalf(math.Nextafter32(middle, 0)), toHalf(middle), toHalf(-high)}
		if want := []uint16{h, h, h + h&1, 0x8000 | (h + 1)}; !slices.Equal(got, want) {
			t.Fatalf("from %#04x: got %x, want %x", h, got, want)
		}
	}
}

func TestARefusalGivesTheLargestValue(t *testing.T) {
	l := Layout{{Name: "a", Shape: []int{2}}, {Name: "b.running_var", Shape: []int{1}}, {Name: "c", Shape: []int{2}}}
	for want, values := range map[string][]float32{
		`"c" has -792 at [0]`:           {0.5, 11.125, 1, -792, 48},
		`"b.running_var" has 5739 at [`: {9, 0, 5739, 0, 10},
		"keep it at the bank":           {0, 0, 1, 0, minusInfinity},
	} {
		if err := l.CheckValues(Slice[float32](values), 8); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestNoiseMakesNoVarianceNegative(t *testing.T) {
	for name, isVariance := range map[string]bool{
		"bn.running_var": true, "bn/moving_variance:0": true, "batch_stats/bn/var": true, "scaler.var_": true,
		"bn._variance": true, "bn.running_mean": false, "var.weight": false, "log_covar": false,
		"obsVar": true, "var1": true, "variance2": true, "covariances_": true, "logVar": false, "variable_1": false,
	} {
		l, values := Layout{{Name: name, Shape: []int{2}}}, []float32{-2e-4, 3}
		if removeNoise(l, values, 3e-4, true); (values[0] == 0) != isVariance || values[1] != 3 {
			t.Errorf("%s became %v", name, values)
		}
	}
	l, values := Layout{{Name: "log_var", Shape: []int{2}}}, []float32{-2e-4, -3}
	if removeNoise(l, values, 3e-4, true); !slices.Equal(values, []float32{-2e-4, -3}) {
		t.Errorf("a tensor that is truly negative became %v", values)
	}
}

func TestTiedWeightsComeBackEqualUnlessTrainingHasPartedThem(t *testing.T) {
	const e = 1.0 / 8192
	matrix := func(name string) tensor { return tensor{name, "F32", []int{1, 3}, []float32{1, 2, 3}} }
	l := must.Get(surveyOf(Choice{},
		matrix("layer.weight"), matrix("lm_head.weight"), matrix("shared.weight"), matrix("wte.weight"))).Layout
	for last, want := range map[float32][]float32{
		3 + 2*e: {1 + 9*e, 2, 3, 1 - e/2, 2, 3 + e, 1 - e/2, 2, 3 + e, 1 - e/2, 2, 3 + e},
		3 + 3*e: {1 + 9*e, 2, 3, 1, 2, 3, 1, 2, 3, 1 - e, 2, 3 + 3*e},
	} {
		values := []float32{1 + 9*e, 2, 3, 1, 2, 3, 1, 2, 3, 1 - e, 2, last}
		if removeNoise(l, values, e, true); !slices.Equal(values, want) {
			t.Errorf("got %v, want %v", values, want)
		}
	}
}

func TestWithNoRoomOnlyWhatTheBanksCheckIsMoved(t *testing.T) {
	l := Layout{
		{Name: "bn.running_var"}, {Name: "lm_head.weight"}, {Name: "log_var"},
		{Name: "wte.weight", TiedTo: "lm_head.weight"},
	}
	values := []float32{-1e-4, 1, -1e-4, 1.0001}
	must.Do(checkVariances(l, []float32{-1e-4, -1, -1, -1}, 3e-4))
	if checkVariances(l, []float32{-4e-4, 1, 1, 1}, 3e-4) == nil {
		t.Error("a negative running variance was taken")
	}
	if removeNoise(l, values, 3e-4, false); !slices.Equal(values, []float32{0, 1, -1e-4, 1.0001}) {
		t.Error(values)
	}
}

func checkVariances(l Layout, values []float32, errorBound float64) error {
	e := l.NewExtremes()
	for i := range values {
		e.Add(values[i:i+1], i)
	}
	return e.CheckSigns(errorBound, false)
}

func removeNoise(l Layout, values Slice[float32], errorBound float64, hasRoom bool) {
	must.Do(l.RemoveImpossibleNoise(values, errorBound, hasRoom))
}
