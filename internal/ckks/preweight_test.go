package ckks

import (
	"math"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/plan"
	"github.com/sealedsum/sealedsum/internal/residue"
)

// preWeightedError runs a round in which banks apply their own weights, so that
// an upload takes 32 bits a parameter whatever the roster's weight.
func preWeightedError(roster uint64, weights []uint64) float64 {
	k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 65_520, Bound: 8, TotalWeight: 80_000})
	lit := &k.plan.Residue
	if bits, _ := k.plan.ModulusBits(); bits-lit.DroppedBits != 32 {
		panic("the upload is not 32 bits wide")
	}
	lit.MaxWeight, lit.FullWeight = roster, roster
	k.params = must(residue.New(*lit))
	k.plan.Scale = k.plan.Modulus() / (2 * 8.01 * float64(roster))

	var total uint64
	for _, w := range weights {
		total += w
	}
	sum, average := k.params.NewSum(0, k.params.Ciphertexts()), make([]float64, k.plan.Parameters)
	for i, w := range weights {
		weighted, update := *k, uniform(i, k.plan)
		weighted.plan.Scale *= float64(w)
		sum.Add(encryptUpdate(&weighted, testRound, "bank", update), 1)
		for j, v := range update {
			average[j] += float64(v) * float64(w) / float64(total)
		}
	}
	k.plan.ErrorBound = math.Inf(1) // let the marker pass, to see the error
	worst := 0.0
	for i, v := range must(decryptUpdate(k, testRound, []Contributor{{"bank", total}}, must(k.params.Shrink(sum.Bytes(), total)))) {
		worst = max(worst, math.Abs(float64(v)-average[i]))
	}
	return worst
}

func TestPreWeightingAgainstServerWeighting(t *testing.T) {
	ones := slices.Repeat([]uint64{1}, 299)
	for _, c := range []struct {
		name    string
		roster  uint64
		weights []uint64
	}{
		{"zipf", 40_000_000, zipf(300)},
		{"zipf, top 60 absent", 40_000_000, zipf(300)[60:]},
		{"giant present", 10_000_299, append([]uint64{10_000_000}, ones...)},
		{"giant absent", 10_000_299, ones},
		{"1% of the caps declared", 40_000_000, slices.Repeat([]uint64{1333}, 300)},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Logf("pre-weighted, largest error %.2e", preWeightedError(c.roster, c.weights))
			k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 65_520, Bound: 8, TotalWeight: c.roster})
			checkRound(t, k, c.weights, uniform)
		})
	}
}
