package sharing

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// residual is what is left of a ciphertext of zeros once a key is taken out: its noise and its rounding.
func (f *federation) residual(key ckks.UploadKey, uploads ...*upload) (noise []float64) {
	params, raised := f.key.Params(), make(ckks.UploadKey, len(key))
	for _, u := range uploads {
		body, prime := params.NewBody()
		params.UnpackBody(body, u.ciphertexts[:params.UploadBytes()])
		for i, y := range body {
			high, low := bits.Mul64(y, q)
			body[i], _ = bits.Div64(high, low, prime)
		}
		raised.Add(body, f.key.Plan())
	}
	must.Get(ckks.NewMasks(f.key.ID(), f.key.Plan(), testRound)).Times(key, func(_ int, product []uint64) {
		for i, x := range product {
			noise = append(noise, float64(int64((raised[i]+x+q/2)%q)-q/2))
		}
	})
	return noise
}

func correlation(a, b []float64) float64 {
	var ab, aa, bb float64
	for i := range a {
		ab, aa, bb = ab+a[i]*b[i], aa+a[i]*a[i], bb+b[i]*b[i]
	}
	return ab / math.Sqrt(aa*bb)
}

// With holders every bank really has the sum of the keys, and so the sum of the noises of a frozen layer.
// If that were nearly the giant's own noise, taking it from the giant's upload would leave mask*key.
func TestTheUnmaskedSumDoesNotSingleOutAGiantsNoise(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	zeros := make([]float32, plan.LeastScreened)
	uploads := []*upload{
		f.encrypt("a", heavy, heavy, zeros), f.encrypt("b", light, light, zeros), f.encrypt("c", light, light, zeros),
	}
	banks, sums := f.sums(uploads, func(int, ckks.UploadKey) {})
	unmasked := f.residual(must.Get(CombineSums(f.key, testRound, banks, sums)), uploads...)
	for _, u := range uploads {
		// Each of three equal noises has a correlation of 0.58 with their sum, give or take 0.01.
		if c := correlation(unmasked, f.residual(u.key, u)); math.Abs(c-1/math.Sqrt(3)) > 0.08 {
			t.Errorf("the unmasked noise has a correlation of %.2f with that of a bank of weight %d", c, u.Header.Weight)
		}
	}
}

// Two uploads under one key would show the difference of their values, since they have the same masks.
func TestASharedKeyEncryptsOnlyOnce(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	zeros, ciphertext := make([]float32, plan.LeastScreened), make([]byte, f.key.Params().UploadBytes())
	var uploads []*upload
	for range 2 {
		encryptor, envelope, err := NewEncryptor(f.key, f.use, f.of("a", light))
		must.Do(err)
		must.Do(encryptor.Encrypt(ciphertext, 0, zeros))
		u := &upload{Envelope: envelope, ciphertexts: slices.Clone(ciphertext)}
		if encryptor.Encrypt(ciphertext, 0, zeros) == nil {
			t.Error("one key encrypted the same ciphertext twice")
		}
		shares := map[int][]uint64{}
		for _, seat := range f.seats {
			shares[seat.Index] = must.Get(seat.UnsealShare(envelope.Header.Header, envelope.Sealed[seat.Index]))
		}
		u.key, _ = field(q).interpolate(shares, 4, 10)
		uploads = append(uploads, u)
	}
	unmasks := func(key ckks.UploadKey, u *upload) bool {
		return slices.Max(f.residual(key, u)) < 8*f.key.Plan().UploadNoise()
	}
	if !unmasks(uploads[0].key, uploads[0]) || unmasks(uploads[0].key, uploads[1]) {
		t.Error("the key in an envelope must unmask its own upload, and not the same bank's next one")
	}
	if uploads[0].Header.Nonce() == uploads[1].Header.Nonce() {
		t.Error("two encryptions have one nonce")
	}
}

// A norm limit makes the plan's scale coarser, which the lightest quorum feels most.
func TestTheLightestQuorumMeetsTheBoundAndALighterSumIsRefused(t *testing.T) {
	f := newFederation(4092)
	average := func(weight uint64) (worst float64, err error) {
		var uploads []*upload
		want := make([]float64, 4092)
		for _, bank := range []round.Bank{"a", "b", "c"} {
			values := f.withNorm(normLimit, len(want))
			uploads = append(uploads, f.encrypt(bank, weight, weight, values))
			for i, v := range values {
				want[i] += float64(v) / 3
			}
		}
		banks, sums := f.sums(uploads, func(int, ckks.UploadKey) {})
		got, err := f.decrypt(uploads, banks, must.Get(CombineSums(f.key, testRound, banks, sums)))
		for i, v := range got {
			worst = max(worst, math.Abs(float64(v)-want[i]))
		}
		return worst, err
	}
	least := (f.key.Plan().Residue.LeastTotal(3) + 2) / 3
	for _, weight := range []uint64{light, least} {
		if worst, err := average(weight); err != nil || worst > f.key.Plan().ErrorBound {
			t.Errorf("at weight %d the largest error is %g, against a bound of %g: %v",
				weight, worst, f.key.Plan().ErrorBound, err)
		}
	}
	if _, err := average(least - 1); err == nil {
		t.Error("a sum that is lighter than the plan allows was decrypted")
	}
}
