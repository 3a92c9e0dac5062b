package ckks

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// movers are banks of fixed weights with a common base.
type movers struct {
	*Round
	rows    *Rows
	base    []float32
	weights []uint64
}

func newMovers(req plan.Request, l model.Layout, weights ...uint64) *movers {
	var roster residue.Roster
	for _, w := range weights {
		roster = append(roster, residue.WeightRange{Least: w, Cap: w})
	}
	req.Profile, req.Differences = plan.Compact, true
	k := newTestKey(req.ForLayout(l).ForRoster(roster, len(roster)))
	return &movers{thisRound(k), NewRows(l), slices.Repeat([]float32{1}, l.Parameters()), weights}
}

func (m *movers) part(values []float32, index int) []float32 {
	each := m.key.plan.ValuesPerCiphertext
	return values[index*each : min((index+1)*each, len(values))]
}

func (m *movers) encrypt(upload []byte, e *Encryptor, moves []float32) error {
	for i, size := 0, m.key.params.UploadBytes(); i*size < len(upload); i++ {
		if err := e.EncryptMoves(upload[i*size:][:size], i, m.rows, m.part(moves, i), m.part(m.base, i)); err != nil {
			return err
		}
	}
	return nil
}

func (m *movers) decrypt(steps []float32, d *Decryptor, shrunk []byte) error {
	for i, size := 0, m.key.params.ShrunkBytes(); i*size < len(shrunk); i++ {
		if err := d.DecryptSteps(m.part(steps, i), i, m.rows, shrunk[i*size:][:size], m.part(m.base, i)); err != nil {
			return err
		}
	}
	return nil
}

// play runs a round, and holds every step to the plan's error.
func (m *movers) play(t testing.TB, movesOf pattern) (aggregate, []float32) {
	t.Helper()
	p, total := m.key.params, m.key.plan.TotalWeight
	a, sum := aggregate{average: make([]float64, len(m.base))}, p.NewSum(0, p.Ciphertexts())
	upload, steps := make([]byte, p.WholeUpdateBytes()), make([]float32, len(m.base))
	var fingerprint residue.Fingerprint
	for i, w := range m.weights {
		moves, e := movesOf(i, m.key.plan), m.NewEncryptor(fmt.Sprint(i), w)
		must.Do(m.encrypt(upload, e, moves))
		fingerprint = p.AddScaled(fingerprint, must.Get(p.Check(0, upload)), w)
		sum.Add(upload, w)
		a.banks = append(a.banks, Contributor{fmt.Sprint(i), w, e.Nonce()})
		for j, v := range moves {
			a.average[j] += float64(v) * float64(w) / float64(total)
		}
	}
	a.sum = sum.Bytes()
	if must.Get(p.SumFingerprint(0, a.sum)) != fingerprint {
		t.Fatal("the fingerprints do not add up")
	}
	a.shrunk = must.Get(p.Shrink(a.sum, total))
	must.Do(m.decrypt(steps, m.NewDecryptor(a.banks), a.shrunk))
	if worst := a.largestError(steps); !(worst <= min(m.key.plan.ResultError(), 1e-3)) {
		t.Fatalf("a step errs by %g, and the plan says %g", worst, m.key.plan.ResultError())
	}
	return a, steps
}

func TestDifferencesKeepTheToleranceAndNeverWrap(t *testing.T) {
	for _, c := range []struct {
		banks, bits int
		bound       float64
	}{{1, 8, 0.1}, {4, 8, 5e-4}, {24, 8, 5e-4}, {4, 0, 0.5}, {32, 12, 0.01}, {300, 0, 0.5}, {4, 21, 30}, {9, 28, 100}} {
		var weights []uint64
		for i := range c.banks {
			weights = append(weights, uint64(1e9/(i+1)))
		}
		m := newMovers(plan.Request{Bits: c.bits, Bound: c.bound}, model.Flat(9000), weights...)
		m.play(t, atBound)
		a, steps := m.play(t, uniform)
		var sum, squares float64
		for i, v := range steps {
			sum, squares = sum+float64(v)-a.average[i], squares+math.Pow(float64(v)-a.average[i], 2)
		}
		noise, want := math.Sqrt(squares/9000), m.key.plan.Noise()
		if math.Abs(noise/want-1) > 0.15 || math.Abs(sum/9000) > want/12 {
			t.Errorf("%+v: the error has a mean of %g and a deviation of %g, want 0 and %g", c, sum/9000, noise, want)
		}
	}
}

func TestWhatNobodyMovedHasAStepOfExactlyZero(t *testing.T) {
	const mask, pruned, fresh, narrow, end = 40 * 768, 40*768 + 10, 36_000, 42_000, 50_000
	l := model.Layout{
		{Name: "a.embedding", Shape: []int{40, 768}}, {Name: "b.mask", Shape: []int{pruned - mask}},
		{Name: "c.pruned", Shape: []int{fresh - pruned}}, {Name: "d.starts_at_zero", Shape: []int{narrow - fresh}},
		{Name: "e.narrow", Shape: []int{(end - narrow) / 8, 8}},
	}
	for tolerance, hasRoom := range map[float64]bool{1e-3: true, 4e-5: false} {
		m := newMovers(plan.Request{Tolerance: tolerance}, l, 1, 49, 50)
		if m.key.plan.HalfError != hasRoom {
			t.Fatalf("the plan for %g does not test what it should", tolerance)
		}
		isTrained := make([]bool, end)
		for i := range isTrained {
			switch {
			case i < mask:
				isTrained[i] = i/768%3 == 0
			case i >= narrow:
				isTrained[i] = i/8%2 == 0 || !hasRoom
			case i >= fresh:
				isTrained[i], m.base[i] = true, 0
			case i >= pruned:
				isTrained[i], m.base[i] = i%2 == 1, float32(i%2)
			}
		}
		moveBy := func(move float32) pattern {
			return func(bank int, _ plan.Plan) []float32 {
				moves := make([]float32, end)
				for i := range moves {
					if bank == 0 && isTrained[i] {
						moves[i] = move
					}
				}
				return moves
			}
		}
		// The lightest bank trains alone. The second of its steps is within the noise, and must count all the same.
		for _, move := range []float32{0.4, 5e-4} {
			_, steps := m.play(t, moveBy(move))
			var sum, count [2]float64
			for i, step := range steps {
				if !isTrained[i] && math.Float32bits(step) != 0 {
					t.Fatalf("tolerance %g: value %d drifts by %g", tolerance, i, step)
				}
				if isTrained[i] && i < narrow {
					sum[i/fresh], count[i/fresh] = sum[i/fresh]+float64(step), count[i/fresh]+1
				}
			}
			for i := range sum {
				if mean := sum[i] / count[i]; math.Abs(mean/float64(move/100)-1) > 0.25 {
					t.Errorf("tolerance %g: a step of %g came out as %g", tolerance, move/100, mean)
				}
			}
		}
		m.base[pruned+1] = 0 // It is trained, and lies among pruned zeros.
		if !hasRoom {
			upload := make([]byte, m.key.params.WholeUpdateBytes())
			if err := m.encrypt(upload, m.NewEncryptor("a", 1), moveBy(0.4)(0, m.key.plan)); !errors.Is(err, ErrMixedZeros) {
				t.Errorf("got %v, though the pruned zeros would drift", err)
			}
		} else if _, steps := m.play(t, moveBy(0.4)); steps[pruned] != 0 || steps[pruned+2] != 0 {
			t.Error("pruned zeros drift beside a zero that is trained")
		}
	}
}

// One ciphertext of 8 bits, with as many banks as those take, is the worst case for both checks.
func TestEveryMiscountOfDifferencesShows(t *testing.T) {
	m := newMovers(plan.Request{Bits: 8, Bound: 1e-3}, model.Flat(100), slices.Repeat([]uint64{1}, 28)...)
	a, steps := m.play(t, uniform)
	p, d, upload := m.key.params, m.NewDecryptor(a.banks), make([]byte, len(a.sum))
	right, scalars := must.Get(p.SumFingerprint(0, a.sum)), 0
	for range 2000 {
		must.Do(m.encrypt(upload, m.NewEncryptor("extra", 1), make([]float32, 100)))
		sum := p.NewSum(0, 1)
		sum.AddSum(a.sum)
		sum.Add(upload, 1)
		wrong := must.Get(p.SumFingerprint(0, sum.Bytes()))
		if wrong == right || !errors.Is(m.decrypt(steps, d, must.Get(p.Shrink(sum.Bytes(), 28))), ErrWrongSum) {
			t.Fatal("a miscount passed the fingerprint or the check slots")
		}
		for i := range 8 {
			if uint16((wrong[i/4]^right[i/4])>>(i%4*16)) == 0 {
				scalars++
			}
		}
	}
	if scalars > 130 {
		t.Errorf("%d of the fingerprints' 16,000 scalars missed, and one in 251 should", scalars)
	}
}

func TestRefusalsOfMoves(t *testing.T) {
	m := newMovers(plan.Request{}, model.Flat(5000), 1, 1)
	upload, moves := make([]byte, m.key.params.WholeUpdateBytes()), make([]float32, 5000)
	for want, move := range map[string]float64{"0.74 would do": -0.731, "diverged": math.NaN(), "+Inf": math.Inf(1)} {
		moves[4500], moves[4999] = 0.6, float32(move)
		err := m.encrypt(upload, m.NewEncryptor("a", 1), moves)
		if e, ok := errors.AsType[*MoveError](err); !ok || e.Parameter != 4999 || !strings.Contains(e.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	clear(moves)
	e := m.NewEncryptor("a", 1)
	if err := e.Encrypt(upload[:len(upload)/2], 0, m.part(moves, 0)); !errors.Is(err, errDifferences) {
		t.Errorf("whole weights gave %v", err)
	}
	if m.encrypt(upload, e, moves) != nil || m.encrypt(upload, e, moves) == nil {
		t.Error("a key must encrypt once, and only once")
	}
}

func BenchmarkDifferences(b *testing.B) {
	for _, width := range []int{8, 16, 21} {
		m := newMovers(plan.Request{Bits: width, Bound: 1e-3}, model.Layout{{Shape: []int{6500, 768}}}, 1, 1, 1, 1)
		a, steps := m.play(b, uniform)
		run := func(name string, f func() error) {
			b.Run(fmt.Sprint(width, "/", name), func(b *testing.B) {
				for b.Loop() {
					must.Do(f())
				}
				b.ReportMetric(float64(b.N*len(steps))/b.Elapsed().Seconds()/1e6, "million/s")
			})
		}
		run("encrypt", func() error { return m.encrypt(a.sum, m.NewEncryptor("a", 1), steps) })
		run("decrypt", func() error { return m.decrypt(steps, m.NewDecryptor(a.banks), a.shrunk) })
	}
}

// Bug 325. A flag of one slot is missed once in 10,000 times, which is why these tests go by many.
func TestSmallMovesCountBesideValuesThatNobodyMoves(t *testing.T) {
	for name, c := range map[string]struct {
		row, rounds int
		base        float32
		isTrained   func(i int) bool
	}{
		"short rows":    {16, 1, 1, func(i int) bool { return i/16%8 != 0 }},
		"pairs":         {2, 1, 1, func(i int) bool { return i/2%3 != 0 }},
		"rows of zeros": {8, 1, 0, func(i int) bool { return i/8%2 != 0 }},
		"single zeros":  {16, 128, 0, func(i int) bool { return i%2 != 0 }},
	} {
		const count = 48_000
		m := newMovers(plan.Request{}, model.Layout{{Name: "w", Shape: []int{count / c.row, c.row}}}, 1, 3)
		m.base = slices.Repeat([]float32{c.base}, count)
		moves, trained := make([]float32, count), 0.0
		for i := range moves {
			if c.isTrained(i) {
				moves[i], trained = 2e-5, trained+1
			}
		}
		hasMoved, sum := map[int]bool{}, 0.0
		for n := range min(c.rounds, m.key.plan.ValuesPerCiphertext/m.key.plan.ZeroFlags+1) {
			m.Round = m.key.Round(uint64(1 + n))
			_, steps := m.play(t, func(bank int, _ plan.Plan) []float32 { return [][]float32{moves, make([]float32, count)}[bank] })
			for i, step := range steps {
				if step != 0 && !c.isTrained(i) {
					t.Fatalf("%s: value %d drifts by %g", name, i, step)
				} else if step != 0 {
					hasMoved[i], sum = true, sum+float64(step)
				}
			}
		}
		if float64(len(hasMoved)) < 0.98*trained || c.rounds == 1 && math.Abs(sum/trained/5e-6-1) > 0.1 {
			t.Errorf("%s: %d of %v values have moved, by a mean of %g", name, len(hasMoved), trained, sum/trained)
		}
	}
}

// Bugs 300 and 326.
func TestOneBankCanDisputeATensor(t *testing.T) {
	l := model.Layout{{Name: "a.var", Shape: []int{20_000}}, {Name: "b.var", Shape: []int{20_000}}}
	m := newMovers(plan.Request{}, l, 1, 1000)
	m.play(t, func(bank int, p plan.Plan) []float32 {
		if m.rows = NewRows(l); bank == 0 {
			m.rows.Dispute("b.var")
		}
		return make([]float32, p.Parameters)
	})
	if got := slices.Concat(m.rows.Disputed()...); !slices.Equal(got, []string{"b.var"}) {
		t.Errorf("the sum disputes %q", got)
	}
}

// Bug 335.
func TestTinyTensorsThatNobodyMovesGetNoNoise(t *testing.T) {
	var l model.Layout
	for i := range 300 {
		l = append(l, model.Tensor{Name: fmt.Sprint(1000 + i), Shape: []int{16}})
	}
	m := newMovers(plan.Request{Tolerance: 4e-5}, l, 1, 49, 50)
	_, steps := m.play(t, func(int, plan.Plan) []float32 {
		return append(make([]float32, 1600), slices.Repeat([]float32{0.1}, 3200)...)
	})
	if !areZero(steps[:1600]) {
		t.Error("frozen tensors drift")
	}
}

// Bug 325.
func TestAZeroNeedNotWaitForItsTurn(t *testing.T) {
	const count = 48_000
	m := newMovers(plan.Request{Differences: true}.ForZeros(true), model.Flat(count), 1, 1)
	clear(m.base)
	_, steps := m.play(t, func(int, plan.Plan) []float32 { return slices.Repeat([]float32{0, 5e-6}, count/2) })
	for i := 0; i < count; i += 2 {
		if steps[i] != 0 {
			t.Fatalf("zero %d drifts by %g", i, steps[i])
		}
	}
	if moved := slices.DeleteFunc(steps, func(step float32) bool { return step == 0 }); len(moved) < 0.49*count {
		t.Errorf("only %d of %d trained zeros have moved", len(moved), count/2)
	}
}

func TestNoDisputeIsMissedAtEightBits(t *testing.T) {
	var l model.Layout
	for i := range 1000 {
		l = append(l, model.Tensor{Name: fmt.Sprint(1000+i, ".var"), Shape: []int{64}})
	}
	m := newMovers(plan.Request{Bits: 8, Bound: 5e-4}, l, 1, 1, 1, 1)
	m.play(t, func(bank int, p plan.Plan) []float32 {
		m.rows = NewRows(l)
		if bank == 0 {
			for pair := range slices.Chunk(m.rows.Sensitive(0, p.Parameters), 2) {
				m.rows.Dispute(pair...)
			}
		}
		return make([]float32, p.Parameters)
	})
	got := m.rows.Disputed()
	if len(got) != len(l)/2 || slices.ContainsFunc(got, func(group []string) bool { return len(group) != 2 }) {
		t.Errorf("the sum has %d disputes in %d groups, not %d in pairs", len(slices.Concat(got...)), len(got), len(l))
	}
}
