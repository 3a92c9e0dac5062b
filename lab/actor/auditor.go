package actor

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// An Auditor is the cluster's operator, who reads each manifest and each sum.
type Auditor struct {
	*Recorder
	Kit      *kit.Kit
	Operator *remote.Cluster
}

// OpenAuditor reads the operator's kit from the folder of a deal.
func OpenAuditor(kits string, r *Recorder) (*Auditor, error) {
	k, err := kit.Open(dealer.OperatorDir(kits, dealer.DefaultOperator))
	if err != nil {
		return nil, err
	}
	return &Auditor{r, k, remote.New(k, nil)}, nil
}

// AwaitManifest returns once round n is published or abandoned, or ctx ends. It
// records what the manifest says.
func (a *Auditor) AwaitManifest(ctx context.Context, n round.Number) (p *remote.Publication, outcome history.Outcome) {
	outcome = a.Persist(ctx,
		history.Event{Op: history.Manifest, Round: n}, func(ctx context.Context, e *history.Event) (err error) {
			p, err = a.Operator.Await(ctx, n, time.Second)
			if err == nil {
				e.Hash, e.Contents = p.Manifest.Hash(), contentsOf(p.Manifest)
				// Await has checked them. Without a list of the revoked, this names all who signed.
				e.Contents.Vouchers, _ = p.Manifest.CheckVouchers(a.Kit.Credentials, nil, p.Manifest.OpenedAt)
			}
			return err
		})
	return p, outcome
}

func contentsOf(m *record.Manifest) *history.Contents {
	c := &history.Contents{
		Key: m.Key.ID, Quorum: m.Quorum, TotalWeight: m.TotalWeight, ClosedAt: m.ClosedAt,
		Previous: m.Previous, PreviousManifest: m.PreviousManifest, Digests: map[round.Bank]round.Hash{},
	}
	for _, entry := range m.Banks {
		c.Banks, c.Digests[entry.Bank] = append(c.Banks, *UpdateOf(entry)), entry.Digest
	}
	var low, high []round.Hash
	for _, shard := range m.Shards {
		c.Shards, low, high = append(c.Shards, shard.Aggregate), append(low, shard.Low), append(high, shard.High)
	}
	if m.LowBits > 0 {
		c.Parts = map[string][]round.Hash{history.Low: low, history.High: high}
	}
	return c
}

// Audit records the fingerprint of round n's unshrunk sum, worked out from its
// bytes, and checks that shrinking the sum gives the aggregate. It then runs the
// product's own audit, which must agree.
func (a *Auditor) Audit(ctx context.Context, n round.Number, params *residue.Params) history.Outcome {
	return a.Persist(ctx, history.Event{Op: history.Audit, Round: n}, func(ctx context.Context, e *history.Event) error {
		p, err := a.Operator.Await(ctx, n, 0)
		if err != nil {
			return err
		}
		e.Hash = p.Manifest.Hash()
		var mu sync.Mutex
		err = a.Operator.Download(ctx, p, api.Sum, func(shard int, sum []byte) error {
			fingerprint, sumErr := params.SumFingerprint(p.Manifest.Span(shard).First, sum)
			shrunk, shrinkErr := params.Shrink(sum, p.Manifest.TotalWeight)
			if err := errors.Join(sumErr, shrinkErr); err != nil || round.HashOf(shrunk) != p.Manifest.Shards[shard].Aggregate {
				return refusal.New(refusal.VerificationFailed,
					"shard %d of the aggregate is not the sum shrunk (error: %v)", shard, err)
			}
			mu.Lock()
			defer mu.Unlock()
			e.Sum = params.AddScaled(e.Sum, fingerprint, 1)
			return nil
		})
		if err != nil {
			return err
		}
		return operate.Audit(ctx, a.Operator, p)
	})
}

// A Plaintext is the values that a bank sent, and their weight.
type Plaintext struct {
	Values workload.Update
	Weight uint64
}

// WorstError compares decrypted values, from index first on, with the float64
// weighted average of the plaintexts. JSON has no NaN, so that counts as the
// largest error there is.
func WorstError(plaintexts []Plaintext, decrypted []float32, first int) (worst float64) {
	values, sums, total := make([]float32, len(decrypted)), make([]float64, len(decrypted)), 0.0
	for _, p := range plaintexts {
		p.Values.Fill(values, first)
		for i, v := range values {
			sums[i] += float64(p.Weight) * float64(v)
		}
		total += float64(p.Weight)
	}
	for i, v := range decrypted {
		worst = max(worst, math.Abs(float64(v)-sums[i]/total))
	}
	if !(worst < math.MaxFloat64) {
		return math.MaxFloat64
	}
	return worst
}

// WorstTotal is WorstError for a summed model, whose values lie within a bound.
func WorstTotal(plaintexts []Plaintext, totals []int64, bound int64) (worst float64) {
	values, errs := make([]int64, len(totals)), slices.Clone(totals)
	for _, p := range plaintexts {
		p.Values.FillIntegers(values, 0, bound)
		for i, v := range values {
			errs[i] -= v
		}
	}
	return math.Abs(float64(max(slices.Max(errs), -slices.Min(errs))))
}
