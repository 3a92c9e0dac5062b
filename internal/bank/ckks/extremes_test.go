package ckks

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

var (
	parameters = flag.Int("parameters", 10_000,
		"model size for TestExtremeWeights and TestEveryQuorumOfARoster; the journal's figures use 5000000")
	crowd = flag.Int("crowd", 100, "distinct encryptions in the standard profile's TestTenThousandBanks, up to 10000")
	huge  = flag.Bool("huge", false, "run TestHundredMillionParameters, which needs 4 GB")
)

func zipf(banks int) []uint64 {
	weights := make([]uint64, banks)
	for i := range weights {
		weights[i] = uint64(1e7 / math.Pow(float64(i+1), 1.2))
	}
	return weights
}

func TestExtremeWeights(t *testing.T) {
	for _, tolerance := range []float64{1e-3, plan.DefaultTolerance(8)} {
		t.Run(fmt.Sprint(tolerance), func(t *testing.T) { testExtremeWeights(t, tolerance) })
	}
}

func testExtremeWeights(t *testing.T, tolerance float64) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := newTestKey(plan.Request{
			Profile: profile, Parameters: *parameters, Bound: 8, Tolerance: tolerance, TotalWeight: 1 << 32,
		})
		limit := k.params.MaxWeight()
		weights := map[string][]uint64{
			"one light bank":  {1},
			"maximum":         {limit / 2, limit - limit/2},
			"worst gain":      {limit/2 + 1},
			"giant present":   {limit - 4, 1, 1, 1, 1},
			"giant absent":    {1, 1, 1, 1},
			"two to the 32nd": {1 << 31, 1 << 31},
		}
		patterns := map[string]pattern{
			"uniform": uniform, "at bound": atBound, "all high": constant(1), "all low": constant(-1),
		}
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

// rosterOf lets each bank's weight fall from its cap to that over vary.
func rosterOf(caps []uint64, vary uint64) (roster residue.Roster) {
	for _, limit := range caps {
		roster = append(roster, residue.WeightRange{Least: (limit + vary - 1) / vary, Cap: limit})
	}
	return roster
}

// leastWeights returns those of the roster's last banks.
func leastWeights(roster residue.Roster, count int) (weights []uint64) {
	for _, bank := range roster[len(roster)-count:] {
		weights = append(weights, bank.Least)
	}
	return weights
}

// A compact plan is cut to its roster. The error is largest for the lightest
// quorum, and the sum fills the modulus when every bank is in at its cap.
func TestEveryQuorumOfARoster(t *testing.T) {
	for name, c := range map[string]struct {
		caps []uint64 // heaviest first
		vary uint64
	}{
		"equal":         {slices.Repeat([]uint64{1e6}, 300), 1},
		"Zipf":          {zipf(300), 1},
		"Zipf, varying": {zipf(300), 4},
		"Zipf, from 1":  {zipf(300), 1e7},
		"giant":         {append([]uint64{1<<32 - 299}, slices.Repeat([]uint64{1}, 299)...), 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			roster := rosterOf(c.caps, c.vary)
			k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: *parameters, Bound: 8}.ForRoster(roster, 240))
			r, lit := thisRound(k).WithMasksKept(), k.plan.Residue
			checkAggregate(t, k, runSharedRound(r, c.caps, atBound, 1))
			checkAggregate(t, k, runSharedRound(r, leastWeights(roster, 240), uniform, 1))
			// These are the lightest sum and the worst gain that the plan allows any roster.
			lightest := slices.Repeat([]uint64{(lit.LeastTotal(240) + 239) / 240}, 240)
			checkAggregate(t, k, runSharedRound(r, lightest, uniform, 1))
			checkAggregate(t, k,
				runSharedRound(r, slices.Repeat([]uint64{max(lit.MaxWeight/480+1, lightest[0])}, 240), uniform, 1))
		})
	}
}

// The bound is not loose: with two bits fewer, the lightest quorum breaks it.
func TestTwoBitsFewerMissTheBound(t *testing.T) {
	roster := rosterOf(zipf(300), 4)
	k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 40_000, Bound: 8}.ForRoster(roster, 240))
	lit := &k.plan.Residue
	for lit.Primes = []uint64{lit.Primes[0] >> 2}; ; lit.Primes[0]-- {
		if params, err := residue.New(*lit); err == nil {
			k.params = params
			break
		}
	}
	bound := k.plan.ErrorBound
	k.plan.ErrorBound = 1 // Otherwise a check slot might refuse the round.
	a := runRound(k, leastWeights(roster, 240), uniform)
	if worst := a.largestError(must.Get(a.decrypt(k))); worst <= bound {
		t.Errorf("the largest error is %g, still within the bound of %g", worst, bound)
	}
}

func TestASumLighterThanThePlanIsRefused(t *testing.T) {
	k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 100, Bound: 8}.ForRoster(rosterOf(zipf(10), 1), 8))
	if _, err := runRound(k, slices.Repeat([]uint64{1000}, 8), uniform).decrypt(k); err == nil {
		t.Error("it was decrypted")
	}
}

func TestTenThousandBanks(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	// Unless -crowd is given, each of 100 encryptions is folded for 100 of the
	// banks. That is the harder case, because their noise does not average out.
	t.Run("standard", func(t *testing.T) {
		t.Parallel()
		k := newTestKey(plan.Request{Profile: plan.Standard, Parameters: 4000, Bound: 8, TotalWeight: 1 << 32})
		weights := slices.Repeat([]uint64{k.params.MaxWeight() / 10_000}, 10_000)
		checkAggregate(t, k, runSharedRound(thisRound(k), weights, atBound, 10_000 / *crowd))
	})
	t.Run("compact", func(t *testing.T) {
		t.Parallel()
		roster := rosterOf(zipf(10_000), 1)
		k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 4000, Bound: 8}.ForRoster(roster, 8000))
		checkAggregate(t, k, runRound(k, zipf(10_000), atBound))
		checkAggregate(t, k, runRound(k, leastWeights(roster, 8000), uniform))
	})
}

func TestHundredMillionParameters(t *testing.T) {
	if !*huge {
		t.Skip("give -huge to run this")
	}
	roster := rosterOf(zipf(4), 1)
	checkRound(t, newTestKey(plan.Request{Profile: plan.Compact, Parameters: 1e8, Bound: 8}.ForRoster(roster, 3)),
		leastWeights(roster, 3), uniform)
}

// heaviestOn returns the legal update that makes one coefficient of the first
// ciphertext's message as large as it can be. Any bank can work it out: it
// decrypts a download in which only that coefficient is set, and sends the
// bound with the sign of each value that comes out.
func heaviestOn(t *testing.T, k *Key, coefficient int) pattern {
	shrunk, bit := make([]byte, k.params.ShrunkBytes()), coefficient*k.plan.Residue.BodyBits
	shrunk[bit/8] = 1 << (bit % 8)
	w := k.workspace()
	if k.plan.Profile == plan.Compact {
		clear(w.values)
		w.values[coefficient] = 1 // Here the coefficients are the values.
	} else if err := thisRound(k).NewDecryptor([]Contributor{{Weight: 1}}).openStandard(w, 0, shrunk); err != nil {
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
