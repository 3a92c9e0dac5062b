package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A result is the first copy of a round's manifest and shards that any of a
// generator's banks got. The others' copies are only compared with it.
type result struct {
	announced sync.Once
	signed    []byte
	hash      round.Hash
	manifest  *round.Manifest
	shards    []keptShard
}

type keptShard struct {
	once  sync.Once
	bytes []byte
}

// announce takes a bank's manifest and returns its hash.
func (r *result) announce(p *remote.Publication) round.Hash {
	r.announced.Do(func() {
		r.signed, r.hash, r.manifest = p.Signed.Bytes, round.HashOf(p.Signed.Bytes), p.Manifest
		r.shards = make([]keptShard, len(p.Manifest.Shards))
	})
	if !bytes.Equal(r.signed, p.Signed.Bytes) {
		return round.HashOf(p.Signed.Bytes)
	}
	// Thousands of banks need not each hold a list of thousands of banks.
	p.Manifest, p.Signed = r.manifest, nil
	return r.hash
}

// matches reports whether a shard is the same as its first copy.
func (r *result) matches(shard int, data []byte) bool {
	if shard >= len(r.shards) {
		return false
	}
	kept := &r.shards[shard]
	kept.once.Do(func() { kept.bytes = bytes.Clone(data) })
	return bytes.Equal(kept.bytes, data)
}

// digest names the aggregate's bytes. It is zero unless all have been read.
func (r *result) digest() round.Hash {
	hashes := make([]round.Hash, len(r.shards))
	for i := range r.shards {
		if r.shards[i].bytes == nil {
			return round.Hash{}
		}
		hashes[i] = round.HashOf(r.shards[i].bytes)
	}
	if len(hashes) == 0 {
		return round.Hash{}
	}
	return round.Digest(hashes)
}

// A comparison decrypts an aggregate and sets it against the float64 average of
// the plaintexts. Any generator can redraw any plaintext from the seed, so they
// share this work by parameter, not by bank, and no sums have to travel.
type comparison struct {
	key         *ckks.Key
	decryptor   *ckks.Decryptor
	ciphertexts [][]byte
	updates     []workload.Update
	fractions   []float64 // each update's part of the total weight
	cpu         cpuMeter
}

// compare checks a share of the parameters of round n of w. second lists the
// banks whose second plaintext got the receipt.
func (r *result) compare(ctx context.Context, key *ckks.Key, w *workload.Workload, n int, second []int, share Share) Accuracy {
	c, err := r.comparison(key, w, n, second)
	if err != nil {
		return Accuracy{Problem: err.Error()}
	}
	if share.Index != 0 {
		c.cpu = cpuMeter{} // one bank would set up its decryptor only once
	}
	var mu sync.Mutex
	var a Accuracy
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	span := round.SpanOf(share.Index, share.Of, len(c.ciphertexts))
	for index := span.First; index < span.First+span.Count && ctx.Err() == nil; index++ {
		group.Go(func() error {
			count, worst, err := c.compareOne(index)
			mu.Lock()
			defer mu.Unlock()
			a.Parameters, a.MaxError = a.Parameters+count, max(a.MaxError, worst)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		a.Problem = err.Error()
	}
	a.DecryptCoreS = c.cpu.total().Seconds()
	return a
}

func (r *result) comparison(key *ckks.Key, w *workload.Workload, n int, second []int) (*comparison, error) {
	if r.digest() == (round.Hash{}) {
		return nil, errors.New("no bank got the whole aggregate")
	}
	c := &comparison{key: key}
	for i := range r.shards {
		c.ciphertexts = slices.AppendSeq(c.ciphertexts, slices.Chunk(r.shards[i].bytes, key.Params().ShrunkBytes()))
	}
	if len(c.ciphertexts) != key.Params().Ciphertexts() {
		return nil, fmt.Errorf("the aggregate has %d ciphertexts, not %d", len(c.ciphertexts), key.Params().Ciphertexts())
	}
	// The decryptor goes by the manifest, as a bank's would. The average goes
	// by the workload's own weights.
	var contributors []ckks.Contributor
	for _, e := range r.manifest.Banks {
		contributors = append(contributors, ckks.Contributor{Bank: string(e.Bank), Weight: e.Weight, Nonce: e.Nonce})
	}
	var total float64
	for bank, weight := range w.WeightsIn(n) {
		if _, in := r.manifest.Entry(round.Bank(devcluster.BankName(bank))); in {
			version := 0
			if slices.Contains(second, bank) {
				version = 1
			}
			c.updates, c.fractions = append(c.updates, w.Update(n, bank, version)), append(c.fractions, float64(weight))
			total += float64(weight)
		}
	}
	for i := range c.fractions {
		c.fractions[i] /= total
	}
	return c, c.cpu.measure(func() error {
		c.decryptor = key.Round("", uint64(r.manifest.Round)).NewDecryptor(contributors)
		return nil
	})
}

// compareOne returns the number of values in a ciphertext, and their worst error.
func (c *comparison) compareOne(index int) (count int, worst float64, err error) {
	plan := c.key.Plan()
	first := index * plan.ValuesPerCiphertext
	count = min(plan.ValuesPerCiphertext, plan.Parameters-first)
	values, average := make([]float32, count), make([]float64, count)
	for i, update := range c.updates {
		update.Fill(values, first)
		for j, v := range values {
			average[j] += c.fractions[i] * float64(v)
		}
	}
	if err := c.cpu.measure(func() error { return c.decryptor.Decrypt(values, index, c.ciphertexts[index]) }); err != nil {
		return 0, 0, err
	}
	for j, v := range values {
		difference := math.Abs(float64(v) - average[j])
		if math.IsNaN(difference) || math.IsInf(difference, 0) {
			return 0, 0, fmt.Errorf("parameter %d decrypts to %v", first+j, v)
		}
		worst = max(worst, difference)
	}
	return count, worst, nil
}
