package ckks

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

const testRound = 7

var profiles = []plan.Profile{plan.Standard, plan.Compact}

// newTestKey plans for a tolerance of 1e-3 unless req has another.
func newTestKey(req plan.Request) *Key {
	req.Tolerance = cmp.Or(req.Tolerance, 1e-3)
	return must.Get(GenerateKey(must.Get(plan.New(req))))
}

// thisRound is the round that the tests use unless they need another.
func thisRound(k *Key) *Round { return k.Round(testRound) }

// modelKey is the key of an added model that has the same plan as the first.
func modelKey(k *Key, order byte) *Key { return must.Get(k.ForShape([32]byte{order}, k.plan)) }

func forProfiles(t *testing.T, test func(*testing.T, plan.Profile)) {
	for _, profile := range profiles {
		t.Run(string(profile), func(t *testing.T) {
			t.Parallel()
			test(t, profile)
		})
	}
}

// pattern returns a bank's update.
type pattern func(bank int, p plan.Plan) []float32

func generate(seed int, p plan.Plan, value func(*rand.Rand) float64) []float32 {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	values := make([]float32, p.Parameters)
	for i := range values {
		values[i] = float32(p.Bound * value(random))
	}
	return values
}

func uniform(bank int, p plan.Plan) []float32 {
	return generate(bank, p, func(r *rand.Rand) float64 { return 2*r.Float64() - 1 })
}

func atBound(_ int, p plan.Plan) []float32 {
	return generate(0, p, func(r *rand.Rand) float64 { return float64(2*r.IntN(2) - 1) })
}

func constant(ofBound float64) pattern {
	return func(_ int, p plan.Plan) []float32 { return generate(0, p, func(*rand.Rand) float64 { return ofBound }) }
}

// encryptUpdate returns an upload, and its entry in the manifest.
func encryptUpdate(r *Round, bank string, weight uint64, values []float32) ([]byte, Contributor) {
	e := r.NewEncryptor(bank, weight)
	return encryptInto(make([]byte, r.key.params.WholeUpdateBytes()), e, values), Contributor{bank, weight, e.Nonce()}
}

func encryptInto(upload []byte, e *Encryptor, values []float32) []byte {
	k := e.round.key
	size := k.params.UploadBytes()
	for i, share := range slices.Collect(slices.Chunk(values, k.plan.ValuesPerCiphertext)) {
		must.Do(e.Encrypt(upload[i*size:][:size], i, share))
	}
	return upload
}

func decryptUpdate(d *Decryptor, shrunk []byte) ([]float32, error) {
	k := d.round.key
	size := k.params.ShrunkBytes()
	values := make([]float32, k.plan.Parameters)
	for i, share := range slices.Collect(slices.Chunk(values, k.plan.ValuesPerCiphertext)) {
		if err := d.Decrypt(share, i, shrunk[i*size:][:size]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// aggregate is a round as the servers hold it, with the true answer.
type aggregate struct {
	banks       []Contributor
	sum, shrunk []byte
	average     []float64
}

func runRound(k *Key, weights []uint64, values pattern) aggregate {
	return runSharedRound(thisRound(k), weights, values, 1)
}

// runSharedRound lets each run of sharers banks, of equal weights, send one encryption.
func runSharedRound(r *Round, weights []uint64, values pattern, sharers int) aggregate {
	k := r.key
	a := aggregate{average: make([]float64, k.plan.Parameters)}
	var total uint64
	for _, w := range weights {
		total += w
	}
	sum := k.params.NewSum(0, k.params.Ciphertexts())
	var bank Contributor
	var update []float32
	var upload []byte
	for i, w := range weights {
		if i%sharers == 0 {
			update = values(i, k.plan)
			upload, bank = encryptUpdate(r, fmt.Sprintf("bank-%d", i), w, update)
			must.Get(k.params.Check(0, upload))
		}
		sum.Add(upload, w)
		a.banks = append(a.banks, bank)
		for j, v := range update {
			a.average[j] += float64(v) * float64(w) / float64(total)
		}
	}
	a.sum = sum.Bytes()
	a.shrunk = must.Get(k.params.Shrink(a.sum, total))
	return a
}

func (a aggregate) decrypt(k *Key) ([]float32, error) {
	return decryptUpdate(thisRound(k).NewDecryptor(a.banks), a.shrunk)
}

// checkRound runs a round, and holds every value to the plan's error bound.
func checkRound(t *testing.T, k *Key, weights []uint64, values pattern) {
	t.Helper()
	checkAggregate(t, k, runRound(k, weights, values))
}

func checkAggregate(t *testing.T, k *Key, a aggregate) {
	t.Helper()
	got, err := a.decrypt(k)
	if err != nil {
		t.Fatal(err)
	}
	worst := a.largestError(got)
	t.Logf("largest error %.2e, bound %.2e", worst, k.plan.ErrorBound)
	if !(worst <= k.plan.ErrorBound && k.plan.ErrorBound <= k.plan.Tolerance) {
		t.Errorf("error %g, bound %g, tolerance %g", worst, k.plan.ErrorBound, k.plan.Tolerance)
	}
	squares := 0.0
	for i, v := range got {
		squares += math.Pow(float64(v)-a.average[i], 2)
	}
	// Noise leaves out the conversion to float32, which a bound of 8 makes small.
	noise := math.Sqrt(squares / float64(len(got)))
	if len(got) >= 4000 && k.plan.Bound == 8 && noise > 1.1*k.plan.Noise() {
		t.Errorf("the error has a deviation of %g, and the plan says at most %g", noise, k.plan.Noise())
	}
}

func (a aggregate) largestError(got []float32) (worst float64) {
	for i, v := range got {
		worst = max(worst, math.Abs(float64(v)-a.average[i]))
	}
	return worst
}
