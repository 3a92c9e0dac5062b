package ckks

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

var (
	parameters = flag.Int("parameters", 10_000, "model size for TestExtremeWeights; the journal's figures use 5000000")
	crowd      = flag.Int("crowd", 100, "distinct encryptions in TestTenThousandBanks, up to 10000")
)

func zipf(banks int) []uint64 {
	weights := make([]uint64, banks)
	for i := range weights {
		weights[i] = uint64(1e7 / math.Pow(float64(i+1), 1.2))
	}
	return weights
}

func TestExtremeWeights(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := newTestKey(plan.Request{Profile: profile, Parameters: *parameters, Bound: 8, TotalWeight: 1 << 32})
		limit := k.params.MaxWeight()
		weights := map[string][]uint64{
			"one light bank":  {1},
			"maximum":         {limit / 2, limit - limit/2},
			"worst gain":      {limit/2 + 1},
			"giant present":   {limit - 4, 1, 1, 1, 1},
			"giant absent":    {1, 1, 1, 1},
			"two to the 32nd": {1 << 31, 1 << 31},
		}
		patterns := map[string]pattern{"uniform": uniform, "at bound": atBound, "all high": constant(1), "all low": constant(-1)}
		for weightName, w := range weights {
			for patternName, values := range patterns {
				t.Run(weightName+"/"+patternName, func(t *testing.T) { checkRound(t, k, w, values) })
			}
		}
	})
}

func TestUnevenCounts(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		for _, count := range []int{1, 4095, 4096, 4097, 8191, 8192, 100_003, 600_001} {
			t.Run(fmt.Sprint(count), func(t *testing.T) {
				k := newTestKey(plan.Request{Profile: profile, Parameters: count, Bound: 8, TotalWeight: 5e7})
				checkRound(t, k, zipf(2), uniform)
			})
		}
	})
}

func TestBounds(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		for _, bound := range []float64{1e-6, 0.01, 0.1, 1, 7.3, 100, 5000} {
			t.Run(fmt.Sprint(bound), func(t *testing.T) {
				k := newTestKey(plan.Request{Profile: profile, Parameters: 5000, Bound: bound, TotalWeight: 1e6})
				limit := k.params.MaxWeight()
				checkRound(t, k, []uint64{limit - 1, 1}, atBound)
				checkRound(t, k, []uint64{limit/2 + 1}, uniform)
			})
		}
	})
}

// Unless -crowd is given, each of 100 encryptions is folded for 100 of the
// banks. That is the harder case, because their noise does not average out.
func TestTenThousandBanks(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := newTestKey(plan.Request{Profile: profile, Parameters: 4000, Bound: 8, TotalWeight: 1 << 32})
		weights := slices.Repeat([]uint64{k.params.MaxWeight() / 10_000}, 10_000)
		checkAggregate(t, k, runSharedRound(k, weights, atBound, 10_000 / *crowd))
	})
}

// heaviestOn returns the legal update that makes one coefficient of the first
// ciphertext's message as large as it can be. Any bank can work it out: it
// decrypts a download in which only that coefficient is set, and sends the
// bound with the sign of each value that comes out.
func heaviestOn(t *testing.T, k *Key, coefficient int) pattern {
	shrunk, bit := make([]byte, k.params.ShrunkBytes()), coefficient*k.plan.Residue.BodyBits
	shrunk[bit/8] = 1 << (bit % 8)
	d := k.NewDecryptor(testRound, []Contributor{{"bank-0", 1}})
	w := d.workspace()
	if err := d.open(w, 0, shrunk); err != nil {
		t.Fatal(err)
	}
	return func(_ int, p plan.Plan) []float32 {
		values := make([]float32, p.Parameters)
		for i := range values {
			values[i] = float32(math.Copysign(p.Bound, w.values[i]))
		}
		return values
	}
}

func TestNoLegalUpdateOverflows(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := oneCiphertextKey(profile)
		n, limit := k.plan.Residue.Degree, k.params.MaxWeight()
		for _, coefficient := range []int{0, 1, n / 8, n / 4, n / 2, 3 * n / 4, n - 1} {
			for _, weights := range [][]uint64{{1}, {limit}, {7, 7, 7, 7}} {
				checkRound(t, k, weights, heaviestOn(t, k, coefficient))
			}
		}
	})
}
