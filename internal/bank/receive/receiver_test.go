package receive

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// training plays the nodes for a federation of one bank, whose model the test moves.
type training struct {
	t        *testing.T
	key      *ckks.Key
	dir      string
	weight   uint64
	lowBits  int
	model    []float32
	manifest *record.Manifest
	parts    []map[api.Part][]byte
}

func newTraining(t *testing.T, tolerance float64) *training {
	p := must.Get(plan.New(plan.Request{
		Profile: plan.Compact, Parameters: 20_000, Bound: 8, Tolerance: tolerance, TotalWeight: 1000,
	}))
	x := &training{t: t, key: must.Get(ckks.GenerateKey(p)), dir: t.TempDir(), weight: 1000, manifest: &record.Manifest{}}
	x.model, x.lowBits = make([]float32, p.Parameters), p.Residue.LowBitsFor(0)
	for i := range x.model {
		x.model[i] = 16*rand.Float32() - 8
	}
	x.model[0], x.model[1] = 8, -8
	return x
}

// publish moves every value by up to step, and makes the next round of that.
func (x *training) publish(step float32) {
	params, n := x.key.Params(), x.manifest.Round+1
	for i, v := range x.model {
		x.model[i] = max(-8, min(v+step*(2*rand.Float32()-1), 8))
	}
	encryptor := x.key.Round(uint64(n)).NewEncryptor("bank", x.weight)
	x.manifest = &record.Manifest{
		Round: n, Previous: n - 1, LowBits: x.lowBits, Key: round.Key{Residue: x.key.Plan().Residue},
		Shards: make([]round.Result, 3), Banks: []record.Entry{{Bank: "bank", Weight: x.weight, Nonce: encryptor.Nonce()}},
	}
	x.parts = nil
	for shard := range x.manifest.Shards {
		span := x.manifest.Span(shard)
		sum := make([]byte, span.Count*params.UploadBytes())
		for i := range span.Count {
			must.Do(encryptor.Encrypt(sum[i*params.UploadBytes():][:params.UploadBytes()],
				span.First+i, valuesOf(x.model, x.key, span.First+i)))
		}
		whole := must.Get(params.Shrink(sum, x.weight))
		low, high := params.Split(whole, x.lowBits)
		x.manifest.Shards[shard] = round.Result{}.WithAggregate(whole, params, x.lowBits)
		x.parts = append(x.parts, map[api.Part][]byte{api.Aggregate: whole, api.Low: low, api.High: high})
	}
}

// receive returns the parts that a bank with the given folder asks for, and its values.
func (x *training) receive(dir string) (asked []api.Part, _ []float32, _ error) {
	got := make(model.Slice[float32], x.key.Plan().Parameters)
	r := New(x.key, x.manifest, Places{Sink: got, LastAverage: dir})
	r.Whole = func(shard int, data []byte) {
		if !bytes.Equal(data, x.parts[shard][api.Aggregate]) {
			x.t.Errorf("the bank accepted a shard %d that is not the nodes'", shard)
		}
	}
	read := func(part api.Part) {
		asked = append(asked, part)
		for shard, parts := range x.parts {
			must.Do(r.Take(part, shard, parts[part]))
		}
	}
	read(r.FirstPart())
	if r.FirstPart() == api.Low && r.NeedsHighBits() {
		read(api.High)
	}
	return asked, got, r.Finish(true)
}

// want checks what the bank asks for, and that it gets the very values of a bank that downloads everything.
func (x *training) want(what string, parts ...api.Part) {
	x.t.Helper()
	asked, got, err := x.receive(x.dir)
	_, whole, _ := x.receive("")
	if err != nil || !slices.Equal(asked, parts) || !slices.Equal(got, whole) {
		x.t.Fatalf("promise 6, %s: asked for %v, want %v; the same values: %t; error: %v",
			what, asked, parts, slices.Equal(got, whole), err)
	}
	for i, v := range got {
		if math.Abs(float64(v-x.model[i])) > x.key.Plan().Tolerance {
			x.t.Fatalf("%s: promise 6: value %d is %g, not %g", what, i, v, x.model[i])
		}
	}
}

func TestABankDownloadsLowBitsWhileTheModelMovesLittle(t *testing.T) {
	for _, tolerance := range []float64{1e-3, 1e-5} {
		x := newTraining(t, tolerance)
		x.publish(0)
		x.want("a new bank", api.Aggregate)
		for _, x.weight = range []uint64{1000, 501, 999} { // the gain differs
			x.publish(0.03)
			x.want("a step just inside the window", api.Low)
		}
		x.publish(0.001)
		x.model[12345] = -x.model[12345]/2 + 0.5*float32(math.Copysign(1, float64(-x.model[12345])))
		x.publish(0)
		x.want("a bank that missed a round", api.Aggregate)
		x.model[12345] *= -1
		x.publish(0.001)
		x.want("one value that jumps", api.Low, api.High)
		x.publish(0.001)
		x.want("the round after a jump", api.Low)
	}
}

func TestABankStopsGuessingWhileTheModelKeepsJumping(t *testing.T) {
	x := newTraining(t, 1e-3)
	x.publish(0)
	x.want("a new bank", api.Aggregate)
	for range missesBeforePause {
		x.publish(1)
		x.want("a jump", api.Low, api.High)
	}
	x.publish(1)
	x.want("yet another jump", api.Aggregate)
	x.publish(0.01)
	x.want("the first small step", api.Aggregate)
	x.publish(0.01)
	x.want("the second", api.Low)
}

func TestTheWidthThatABankReportsWouldDo(t *testing.T) {
	for _, step := range []float32{0.002, 0.02, 0.2} {
		x := newTraining(t, 1e-5)
		x.publish(0)
		x.want("a new bank", api.Aggregate)
		x.publish(step)
		x.receive(x.dir)
		needed := Steps(x.dir)[0].Needed
		x.lowBits = needed
		x.publish(step * 0.99)
		x.want("at the width that was reported", api.Low)
		x.lowBits = needed - 2
		x.publish(step)
		x.want("two bits below it", api.Low, api.High)
	}
}

func TestADamagedMemoryCostsOnlyBytesAndShowsNoValues(t *testing.T) {
	x := newTraining(t, 1e-3)
	clear(x.model)
	x.publish(0)
	x.want("a new bank", api.Aggregate)
	files := must.Get(filepath.Glob(filepath.Join(x.dir, "*.bin")))
	if kept := must.Get(os.ReadFile(files[0])); bytes.Count(kept, []byte{0}) > len(kept)/100 {
		t.Error("the last average is kept in the clear")
	}
	must.Do(os.Truncate(files[0], 1000))
	x.publish(0.001)
	x.want("a file that is cut short", api.Low, api.High)
	if files := must.Get(filepath.Glob(filepath.Join(x.dir, "*.bin"))); len(files) != 1 {
		t.Errorf("the bank keeps %v", files)
	}
	must.Do(os.WriteFile(filepath.Join(x.dir, labelFile), []byte("rot"), 0o600))
	x.publish(0.001)
	x.want("a damaged label", api.Aggregate)
}

// Two nodes together could vouch for parts that are not those of the aggregate, or for a wrong sum.
func TestLowBitsCannotSlipInAnotherAverage(t *testing.T) {
	for name, spoil := range map[string]func(x *training){
		"other low bits": func(x *training) { x.parts[1][api.Low][7] ^= 1 },
		"another bank":   func(x *training) { x.manifest.Banks[0].Nonce[0]++ },
		"a check slot just off": func(x *training) {
			whole := x.parts[0][api.Aggregate]
			whole[len(whole)-2] ^= 0x20
			x.parts[0][api.Low], x.parts[0][api.High] = x.key.Params().Split(whole, x.lowBits)
			x.manifest.Shards[0] = round.Result{}.WithAggregate(whole, x.key.Params(), x.lowBits)
		},
	} {
		x := newTraining(t, 1e-3)
		x.publish(0)
		x.want("a new bank", api.Aggregate)
		x.publish(0.001)
		spoil(x)
		if _, _, err := x.receive(x.dir); !refusal.Is(err, refusal.VerificationFailed) {
			t.Errorf("promise 12: %s: got %v", name, err)
		}
	}
}

func TestOnlyTheLastAverageIsKeptWhateverTheFolderIsCalled(t *testing.T) {
	x := newTraining(t, 1e-3)
	x.dir = filepath.Join(x.dir, "bank [prod]")
	for _, part := range []api.Part{api.Aggregate, api.Low, api.Low} {
		x.publish(0)
		x.want("a model that stands still", part)
	}
	if files := must.Get(os.ReadDir(x.dir)); len(files) != 2 {
		t.Errorf("the folder has %v, and not just one average and its label", files)
	}
}
