package bench

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A comparison decrypts an aggregate and sets it against the float64 average of
// the plaintexts. Any generator can redraw any plaintext from the seed, so they
// share this work by parameter, not by bank, and no sums have to travel.
type comparison struct {
	key        *ckks.Key
	decryptor  *ckks.Decryptor
	err        error // why there is no decryptor
	plaintexts []actor.Plaintext
	// received, if not nil, is what the banks' own receiver made of the download.
	received []float32
	cpu      actor.CPUTimer

	mu       sync.Mutex
	compared int
	worst    float64
}

// newComparison prepares for round n of w. second lists the banks whose second
// plaintext got the receipt. The decryptor goes by the manifest, as a bank's
// would, and the average by the workload's own weights.
func newComparison(key *ckks.Key, manifest *record.Manifest, w *workload.Workload, n int, second []int) *comparison {
	c := &comparison{key: key}
	for bank, weight := range w.WeightsIn(n) {
		if _, in := manifest.Entry(round.Bank(devcluster.BankName(bank))); in {
			version := 0
			if slices.Contains(second, bank) {
				version = 1
			}
			c.plaintexts = append(c.plaintexts, actor.Plaintext{Values: w.Update(n, bank, version), Weight: weight})
		}
	}
	c.cpu.Measure(func() {
		c.decryptor, c.err = sharing.NewDecryptor(key, key.Round(uint64(manifest.Round)), manifest)
	})
	return c
}

// compare does one share of the aggregate's ciphertexts.
func (c *comparison) compare(aggregate []byte, share Share) error {
	if share.Index != 0 {
		c.cpu = actor.CPUTimer{} // one bank would set up its decryptor only once
	}
	return c.decrypt(aggregate, share, &c.cpu, c.received, func(values []float32, first int) {
		worst := actor.WorstError(c.plaintexts, values, first)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.compared, c.worst = c.compared+len(values), max(c.worst, worst)
	})
}

// checkSame fails unless the whole aggregate decrypts to just the values that a bank got.
func (c *comparison) checkSame(aggregate []byte, received []float32) error {
	return c.decrypt(aggregate, Share{0, 1}, new(actor.CPUTimer), received, func([]float32, int) {})
}

// checkStepped is checkSame for a bank that has added the aggregate to its base. No weight ever lands on zero.
func (c *comparison) checkStepped(aggregate []byte, base, received []float32) error {
	var wrong atomic.Int64
	err := c.decrypt(aggregate, Share{0, 1}, new(actor.CPUTimer), nil, func(steps []float32, first int) {
		for i, step := range steps {
			if want := base[first+i] + step; received[first+i] != want && want != 0 {
				wrong.Add(1)
			}
		}
	})
	if err == nil && wrong.Load() > 0 {
		return refusal.New(refusal.VerificationFailed, "%d of the bank's weights are not its base plus the step", wrong.Load())
	}
	return err
}

// decrypt gives use the values of each of a share's ciphertexts, on all cores. They must be the received ones, if any.
func (c *comparison) decrypt(
	aggregate []byte, share Share, cpu *actor.CPUTimer, received []float32, use func(values []float32, first int),
) error {
	plan, size, count := c.key.Plan(), c.key.Params().ShrunkBytes(), c.key.Params().Ciphertexts()
	if c.err != nil {
		return refusal.New(refusal.VerificationFailed, "%v", c.err)
	}
	if len(aggregate) != count*size {
		return refusal.New(refusal.VerificationFailed, "the aggregate has %d bytes, not %d", len(aggregate), count*size)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	span, flat := round.SpanOf(share.Index, share.Of, count), actor.NewFlat(plan)
	for index := span.First; index < span.First+span.Count; index++ {
		group.Go(func() (err error) {
			first := index * plan.ValuesPerCiphertext
			values := make([]float32, min(plan.ValuesPerCiphertext, plan.Parameters-first))
			cpu.Measure(func() { err = flat.Decrypt(c.decryptor, values, index, aggregate[index*size:][:size]) })
			if err != nil {
				return refusal.New(refusal.VerificationFailed, "ciphertext %d: %v", index, err)
			}
			if received != nil && !slices.Equal(values, received[first:][:len(values)]) {
				return refusal.New(refusal.VerificationFailed, "the banks got other values from ciphertext %d than it has", index)
			}
			use(values, first)
			return nil
		})
	}
	return group.Wait()
}
