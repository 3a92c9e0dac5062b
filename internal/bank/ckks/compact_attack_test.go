package ckks

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// These are attacks on the compact profile. docs/cryptography.md discusses them.

// No tolerance could show these miscounts, because the bank has one part in 2^32
// of the weight. Each is made in one ciphertext at a time, and no fingerprint is
// looked at.
func TestCheckSlotsSeeTheLightestBankInAnyCiphertext(t *testing.T) {
	k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 40_000, Bound: 8, TotalWeight: 1 << 32})
	r, p := thisRound(k), k.params
	giant, giantEntry := encryptUpdate(r, "giant", 1<<32-1, uniform(0, k.plan))
	light, lightEntry := encryptUpdate(r, "light", 1, uniform(1, k.plan))
	again, _ := encryptUpdate(r, "light", 1, uniform(1, k.plan))
	stranger, _ := encryptUpdate(r, "stranger", 1, uniform(2, k.plan))
	d := r.NewDecryptor([]Contributor{giantEntry, lightEntry})
	for miscount, uploads := range map[string][][]byte{
		"none":                  {giant, light},
		"dropped":               {giant},
		"doubled":               {giant, light, light},
		"invented":              {giant, light, stranger},
		"an earlier encryption": {giant, again},
	} {
		for index, share := range slices.Collect(slices.Chunk(make([]float32, k.plan.Parameters),
			k.plan.ValuesPerCiphertext)) {
			sum := p.NewSum(index, 1)
			for _, upload := range uploads {
				sum.Add(upload[index*p.UploadBytes():][:p.UploadBytes()], 1)
			}
			err := d.Decrypt(share, index, must.Get(p.Shrink(sum.Bytes(), 1<<32)))
			if miscount == "none" && err != nil || miscount != "none" && !errors.Is(err, ErrWrongSum) {
				t.Errorf("%s, in ciphertext %d: got %v", miscount, index, err)
			}
		}
	}
}

// body unpacks the first ciphertext of an upload.
func body(k *Key, upload []byte) []uint64 {
	row := make([]uint64, k.ring().N())
	readRows([][]uint64{row}, upload, bits.Len64(k.plan.Residue.Primes[0]))
	return row
}

// shareNear returns the share of want that got matches to within a hundredth.
// Of random values within the bound, about one in 800 would.
func shareNear(got []float64, want []float32) (share float64) {
	for i, v := range want {
		if math.Abs(got[i]-float64(v)) < 0.01 {
			share += 1 / float64(len(want))
		}
	}
	return share
}

// difference is what a server makes of two uploads of one weight by subtracting them.
func difference(k *Key, weight uint64, a, b []byte) (values []float64) {
	p, second := k.plan.Residue.Primes[0], body(k, b)
	for i, x := range body(k, a) {
		turn := math.Remainder((float64(x)-float64(second[i]))/float64(p), 1)
		values = append(values, turn*k.plan.Modulus()/(k.plan.Scale*float64(weight)))
	}
	return values
}

func TestOnlyAKeyThatEncryptsTwiceShowsTheDifference(t *testing.T) {
	k := oneCiphertextKey(plan.Compact)
	r, weight := thisRound(k), k.params.MaxWeight()
	secret, zeros := uniform(0, k.plan), make([]float32, k.plan.Parameters)
	encrypt := func(e *Encryptor, values []float32) []byte {
		return encryptInto(make([]byte, k.params.UploadBytes()), e, values)
	}
	e := r.NewEncryptor("bank", weight)
	first := encrypt(e, secret)
	if err := e.Encrypt(make([]byte, len(first)), 0, zeros); err == nil {
		t.Error("one Encryptor encrypted the same ciphertext twice")
	}
	// A bank that starts again has the same name, round and weight, but a new nonce.
	share := shareNear(difference(k, weight, first, encrypt(r.NewEncryptor("bank", weight), zeros)), secret)
	if share > 0.01 {
		t.Errorf("a second encryption gave away %.0f%% of the values", 100*share)
	}
	e.done[0].Store(false) // Nothing outside this package can do this.
	if share := shareNear(difference(k, weight, first, encrypt(e, zeros)), secret); share < 0.99 {
		t.Errorf("a reused key gave away only %.0f%% of the values, so this test shows nothing", 100*share)
	}
}

func TestNoMaskServesTwice(t *testing.T) {
	k, seen := smallKey(plan.Compact), map[[4]uint64]bool{}
	for _, r := range []*Round{
		k.Round(1), k.Round(2), modelKey(k, 1).Round(1), modelKey(k, 2).Round(1), smallKey(plan.Compact).Round(1),
	} {
		for index := range k.params.Ciphertexts() {
			start := [4]uint64(r.mask(k.workspace(), index).Coeffs[0])
			if seen[start] {
				t.Fatalf("ciphertext %d in the context %x repeats a mask", index, r.context)
			}
			seen[start] = true
		}
	}
}

// The sum of random keys unmasks the sum of the uploads, and no single upload.
func TestTheKeySumUnmasksOnlyTheSum(t *testing.T) {
	k := oneCiphertextKey(plan.Compact)
	r, p := thisRound(k), k.params
	keySum, sum := make(UploadKey, k.ring().N()), p.NewSum(0, 1)
	var upload []byte
	var banks []Contributor
	for range 3 {
		e, key, err := r.NewEncryptorWithRandomKey(1000)
		must.Do(err)
		upload = encryptInto(make([]byte, p.UploadBytes()), e, atBound(0, k.plan))
		keySum.Add(key, k.plan)
		sum.Add(upload, 1000)
		banks = append(banks, Contributor{Weight: 1000})
	}
	share := func(banks []Contributor, packed []byte) (float64, error) {
		w, d := k.workspace(), r.NewDecryptorWithKeySum(banks, keySum)
		err := d.decryptCompact(w, 0, must.Get(p.Shrink(packed, d.total)))
		return shareNear(w.values, atBound(0, k.plan)), err
	}
	if right, err := share(banks, sum.Bytes()); right < 0.999 || err != nil {
		t.Errorf("%.0f%% of the sum's values are right, with error %v", 100*right, err)
	}
	if right, err := share(banks[:1], upload); right > 0.01 || !errors.Is(err, ErrWrongSum) {
		t.Errorf("%.0f%% of one upload's values were read, with error %v", 100*right, err)
	}
	for _, bad := range []UploadKey{nil, keySum[1:], slices.Repeat(UploadKey{plan.CompactPrime}, len(keySum))} {
		if r.NewDecryptorWithKeySum(banks, bad).err == nil {
			t.Error("a malformed sum of keys was accepted")
		}
	}
}

// solveCompact divides a guess at mask*key by the mask, and returns the share of
// the key's coefficients that come out right.
func solveCompact(r *Round, product []uint64, key UploadKey) (share float64) {
	in := r.key.ring()
	guess, mask := in.NewPoly(), r.mask(r.key.workspace(), 0).Coeffs[0]
	copy(guess.Coeffs[0], product)
	in.NTT(guess, guess)
	for i, x := range guess.Coeffs[0] {
		hi, lo := bits.Mul64(x, inverseOf(mask[i]))
		guess.Coeffs[0][i] = bits.Rem64(hi, lo, plan.CompactPrime)
	}
	in.INTT(guess, guess)
	for i, x := range guess.Coeffs[0] {
		if x == key[i] {
			share += 1 / float64(len(key))
		}
	}
	return share
}

func inverseOf(x uint64) uint64 { return ring.ModExp(x, plan.CompactPrime-2, plan.CompactPrime) }

// This is the attack of Li and Micciancio. The attacker has the download and the
// output before it is even converted to float32, and so has the key's part exactly
// as the bank added it. That part was rounded, so dividing by the mask fails.
func TestCompactOutputDoesNotSolveForTheKey(t *testing.T) {
	k := oneCiphertextKey(plan.Compact)
	r, a := thisRound(k), runRound(k, []uint64{k.params.MaxWeight() - 1, 1}, smallValues) // The gain is 1.
	w, d, key := k.workspace(), r.NewDecryptor(a.banks), r.keySum(a.banks)
	if share := solveCompact(r, r.timesMask(w, 0, d.secret), key); share < 0.999 {
		t.Fatalf("the exact product gave only %.0f%% of the key, so this test shows nothing", 100*share)
	}
	must.Do(d.decryptCompact(w, 0, a.shrunk))
	width, product := k.plan.Residue.BodyBits+plan.GuardBits, make([]uint64, len(key))
	for i, v := range w.values {
		steps := (uint64(int64(math.Round(math.Ldexp(v/d.turn, width)))) - w.body[i]<<plan.GuardBits) & (1<<width - 1)
		hi, lo := bits.Mul64(steps, plan.CompactPrime)
		product[i], _ = bits.Div64(hi, lo, 1<<width)
	}
	if share := solveCompact(r, product, key); share > 0 {
		t.Errorf("the output gave %.1f%% of the key", 100*share)
	}
}

// Suppose that a bank with nearly all the weight has a frozen layer, and that the
// attacker knows the sum of the keys. If servers applied the weights, the sum's
// noise would be nearly all that bank's, and removing it from the bank's upload
// would leave mask*key. But banks apply the weights, so every bank's noise counts alike.
func TestAGiantsNoiseDoesNotStandOut(t *testing.T) {
	k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 4092, Bound: 8, TotalWeight: 1 << 32})
	r, in, p := thisRound(k), k.ring(), k.plan.Residue.Primes[0]
	// residual is an upload of zeros plus mask*key: its noise and its rounding.
	residual := func(weight uint64) (noise []float64) {
		upload, bank := encryptUpdate(r, "bank", weight, make([]float32, k.plan.Parameters))
		product := r.timesMask(k.workspace(), 0, k.transformKey(r.keySum([]Contributor{bank}), 1))
		for i, y := range body(k, upload) {
			hi, lo := bits.Mul64(y, plan.CompactPrime)
			raised, _ := bits.Div64(hi, lo, p)
			noise = append(noise, float64(int64((raised+product[i]+plan.CompactPrime/2)%plan.CompactPrime)-plan.CompactPrime/2))
		}
		return noise
	}
	deviation := func(noise []float64) (sum float64) {
		for _, x := range noise {
			sum += x * x
		}
		return math.Sqrt(sum / float64(in.N()))
	}
	if giant, light := deviation(residual(1<<32-1)), deviation(residual(1)); math.Abs(giant/light-1) > 0.1 {
		t.Errorf("the giant's noise has deviation %g, and the lightest bank's %g", giant, light)
	}
}
