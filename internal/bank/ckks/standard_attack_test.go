package ckks

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// These are attacks on the standard profile, by a server that has got hold of a
// bank's decrypted output. docs/cryptography.md discusses both.

// oneCiphertextKey has updates that fill exactly one ciphertext, with one body.
func oneCiphertextKey(profile plan.Profile) *Key {
	count := map[plan.Profile]int{plan.Standard: 8191, plan.Compact: 4092}[profile]
	return newTestKey(plan.Request{Profile: profile, Parameters: count, Bound: 8, TotalWeight: 5e7})
}

func smallValues(bank int, p plan.Plan) []float32 {
	return generate(bank, p, func(r *rand.Rand) float64 { return r.NormFloat64() / 160 })
}

// trueKey returns the coefficients of the key that the attacker is after.
func trueKey(k *Key) []int64 {
	s := k.liftRing.NewPoly()
	thisRound(k).secretKey(k.liftRing, s, 0)
	k.liftRing.IMForm(s, s)
	return untransform(k.liftRing, s)
}

func transform(r *ring.Ring, coefficients []int64) ring.Poly {
	p := r.NewPoly()
	addIntegers(r, p, coefficients)
	r.NTT(p, p)
	return p
}

func untransform(r *ring.Ring, p ring.Poly) (coefficients []int64) {
	r.INTT(p, p)
	for _, c := range p.Coeffs[0] {
		coefficients = append(coefficients, int64((c+liftPrime/2)%liftPrime)-liftPrime/2)
	}
	return coefficients
}

// encodeAgain turns output back into coefficients, in steps of the mask.
func encodeAgain(d *Decryptor, output []float64) (coefficients []int64) {
	k, values := d.round.key, slices.Clone(output)
	slots := make([]complex128, len(values)/2)
	for i := range slots {
		slots[i] = complex(values[i], values[i+len(slots)])
	}
	must.Do(k.encoder.IFFT(slots, k.scheme.LogMaxSlots()))
	for i, slot := range slots {
		values[i], values[i+len(slots)] = real(slot), imag(slot)
	}
	for _, v := range values {
		coefficients = append(coefficients, int64(math.Round(math.Ldexp(v/d.turn, k.plan.Residue.MaskBits))))
	}
	return coefficients
}

func unpackShrunk(p *residue.Params, degree int, shrunk []byte) (body, mask []uint64) {
	body, mask = make([]uint64, degree), make([]uint64, degree)
	if err := p.UnpackShrunk(body, mask, shrunk); err != nil {
		panic(err)
	}
	return body, mask
}

// solveForKey is the attack of Li and Micciancio: output = body + mask*key, so
// key = (output - body)/mask. Modulo 4 is enough to tell -1, 0 and 1 apart.
// It reports false for the half of all masks that have no inverse.
func solveForKey(d *Decryptor, shrunk []byte, output []float64) ([]int64, bool) {
	r, lit := d.round.key.liftRing, d.round.key.plan.Residue
	body, mask := unpackShrunk(d.round.key.params, lit.Degree, shrunk)
	key, power, parity := encodeAgain(d, output), make([]int64, lit.Degree), uint64(0)
	for i := range key {
		key[i] = (key[i] - int64(body[i]<<(lit.MaskBits-lit.BodyBits))) & 3
		power[i], parity = int64(mask[i]&3), parity^mask[i]&1
	}
	times := func(a, b []int64) []int64 {
		product := transform(r, a)
		r.MulCoeffsBarrett(product, transform(r, b), product)
		out := untransform(r, product)
		for i := range out {
			out[i] = (out[i]+1)&3 - 1
		}
		return out
	}
	// Every unit's order divides 2N, so the inverse is the power 2N-1.
	for n := 1; n < 2*lit.Degree; n *= 2 {
		key, power = times(key, power), times(power, power)
	}
	return key, parity == 1
}

func agreement(a, b []int64) float64 {
	same := 0
	for i := range a {
		if a[i] == b[i] {
			same++
		}
	}
	return float64(same) / float64(len(a))
}

func TestOnlyRawOutputSolvesForTheKey(t *testing.T) {
	k := oneCiphertextKey(plan.Standard)
	for {
		a := runRound(k, []uint64{100, 100, 100}, smallValues)
		d := thisRound(k).NewDecryptor(a.banks)
		raw := k.workspace()
		if err := d.openStandard(raw, 0, a.shrunk); err != nil {
			t.Fatal(err)
		}
		fromRaw, invertible := solveForKey(d, a.shrunk, raw.values)
		if !invertible {
			continue
		}
		output := slices.Clone(raw.values) // the attacker may keep the raw marker
		for i, v := range must.Get(a.decrypt(k)) {
			output[i] = float64(v)
		}
		fromOurs, _ := solveForKey(d, a.shrunk, output)
		rawShare, ourShare := agreement(fromRaw, trueKey(k)), agreement(fromOurs, trueKey(k))
		t.Logf("right: %.1f%% of the key from raw output, %.1f%% from ours", 100*rawShare, 100*ourShare)
		if rawShare != 1 || ourShare > 0.34 {
			t.Error("want all of it from raw output, and no better than a guess from ours")
		}
		return
	}
}

// correlate is the attack that rounding does not stop. Part of an output's
// error is the key times what the shrink rounded off the mask, and a server
// knows the latter. One that also knows the true average adds their
// correlation to evidence.
func correlate(k *Key, exact *residue.Params, a aggregate, evidence ring.Poly) {
	r, lit, d := k.liftRing, k.plan.Residue, thisRound(k).NewDecryptor(a.banks)
	body, mask := unpackShrunk(k.params, lit.Degree, a.shrunk)
	exactBody, exactMask := unpackShrunk(exact, lit.Degree, must.Get(exact.Shrink(a.sum, a.banks[0].Weight)))
	roundedOff := func(x uint64, width int, exactX uint64) int64 { // in 2^-64 of a turn
		return int64(x<<(64-width) - exactX<<(64-residue.MaxShrunkBits))
	}
	errs := make([]float64, lit.Degree)
	for i, v := range must.Get(a.decrypt(k)) {
		errs[i] = float64(v) - a.average[i]
	}
	residual, mirrored := encodeAgain(d, errs), make([]int64, lit.Degree)
	for i := range residual {
		residual[i] -= roundedOff(body[i], lit.BodyBits, exactBody[i]) >> (64 - lit.MaskBits)
		mirrored[(lit.Degree-i)%lit.Degree] = -roundedOff(mask[i], lit.MaskBits, exactMask[i]) >> (64 - lit.MaskBits - 12)
	}
	mirrored[0] = -mirrored[0]
	r.MulCoeffsBarrettThenAdd(transform(r, residual), transform(r, mirrored), evidence)
}

// guessKey calls the lowest third of the evidence -1 and the highest third 1.
func guessKey(r *ring.Ring, evidence ring.Poly) []int64 {
	scores := untransform(r, *evidence.CopyNew())
	order, guess := make([]int, len(scores)), make([]int64, len(scores))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	for rank, i := range order {
		guess[i] = int64(3*rank/len(order) - 1)
	}
	return guess
}

// This is why no key serves twice. The test uses one 1,222 times, as two rounds
// of 5 million parameters would under a long-lived key.
func TestOnlyAReusedKeyFallsToStatistics(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	k := oneCiphertextKey(plan.Standard)
	lit := k.Plan().Residue
	lit.BodyBits, lit.MaskBits = residue.MaxShrunkBits, residue.MaxShrunkBits
	exact, evidence := must.Get(residue.New(lit)), k.liftRing.NewPoly()
	seed := 0
	shareAfter := func(uses int) float64 {
		for range uses {
			seed++
			values := func(_ int, p plan.Plan) []float32 { return smallValues(seed, p) }
			correlate(k, exact, runRound(k, []uint64{lit.MaxWeight/2 + 1}, values), evidence)
		}
		return agreement(guessKey(k.liftRing, evidence), trueKey(k))
	}
	once, often := shareAfter(1), shareAfter(1221)
	t.Logf("right: %.1f%% of the key after one use, %.1f%% after 1,222; a guess gets 33.3%%", 100*once, 100*often)
	if once > 0.45 || often < 0.9 {
		t.Error("want little more than a guess after one use, and most of the key after many")
	}
}

func TestNoStandardKeyServesTwice(t *testing.T) {
	k := smallKey(plan.Standard)
	s, seen := k.liftRing.NewPoly(), map[[4]uint64]bool{}
	for _, r := range []*Round{k.Round(1), k.Round(2), modelKey(k, 1).Round(1), modelKey(k, 2).Round(1)} {
		for index := range 3 {
			r.secretKey(k.liftRing, s, index)
			if seen[[4]uint64(s.Coeffs[0])] {
				t.Fatalf("ciphertext %d in the context %x repeats a key", index, r.context)
			}
			seen[[4]uint64(s.Coeffs[0])] = true
		}
	}
}

func TestAStandardSumHasOneMaskAndNoTwoBodiesCancel(t *testing.T) {
	k := smallKey(plan.Standard)
	mask, bodies := k.params.CutMask(runRound(k, []uint64{3, 50, 700}, smallValues).shrunk)
	if mask == nil || len(bodies) < 2 {
		t.Fatalf("%d of %d ciphertexts have one mask", len(bodies), k.params.Ciphertexts())
	}
	// Under one key and one mask, two bodies would differ only by their noise and their markers.
	upload, _ := encryptUpdate(thisRound(k), "bank", 1, make([]float32, k.plan.Parameters))
	halves, q := slices.Collect(slices.Chunk(upload, k.params.UploadBytes()/2)), k.plan.Residue.Primes[0]
	for i, half := range halves {
		for j, other := range halves[:i] {
			var distance float64
			second := body(k, other)
			for n, x := range body(k, half) {
				distance += math.Abs(math.Remainder(float64(x)-float64(second[n]), float64(q)))
			}
			if mean := distance / float64(q) / float64(k.ring().N()); mean < 0.22 {
				t.Errorf("halves %d and %d differ by %.3f of the modulus, and random ones by 0.25", j, i, mean)
			}
		}
	}
}

func TestABankWithAMaskForEachCiphertextSpoilsNothing(t *testing.T) {
	k := smallKey(plan.Standard)
	r, values, size := thisRound(k), uniform(0, k.plan), k.params.UploadBytes()
	usual, bank := encryptUpdate(r, "usual", 1, values)
	var other []byte
	for i := range k.params.Ciphertexts() {
		anew, _ := encryptUpdate(r, "other", 1, values)
		other = append(other, anew[i*size:][:size]...)
	}
	sum := k.params.NewSum(0, k.params.Ciphertexts())
	sum.Add(usual, 1)
	sum.Add(other, 1)
	a := aggregate{banks: []Contributor{bank, {Bank: "other", Weight: 1}}}
	a.shrunk = must.Get(k.params.Shrink(sum.Bytes(), 2))
	for _, v := range values {
		a.average = append(a.average, float64(v))
	}
	if mask, _ := k.params.CutMask(a.shrunk); mask != nil {
		t.Error("different masks were taken for one")
	}
	checkAggregate(t, k, a)
}
