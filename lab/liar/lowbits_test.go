package liar

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const trainedParameters = 30_000

// train has every bank send the same values to round n.
func (v *victim) train(n uint64, values []float32) *remote.Publication {
	for i := range 4 {
		must.Get(v.bank(i).Submit(v.ctx, n, 1000, values))
	}
	return must.Get(v.operator.Await(v.ctx, round.Number(n), clustertest.Patience))
}

// partsHeard lists the part of each request for a shard, in order.
func (i *impostor) partsHeard() (parts []string) {
	for _, request := range i.heard {
		if strings.Contains(request, "/shards/") {
			parts = append(parts, path.Base(request))
		}
	}
	return parts
}

func TestANodeLearnsOnlyWhetherSomeValueMovedFar(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, func(s *devcluster.Spec) {
		s.Federation.Model, s.Federation.WholeDownloads = model.Flat(trainedParameters), new(false)
	})
	values := make([]float32, trainedParameters)
	v.train(1, values)
	for n, moved := range [][]int{nil, {0}, {trainedParameters - 1}, {5000, 15_000, 25_000}} {
		must.Get(v.bank(0).Fetch(v.ctx, uint64(2*n+1), 0))
		for _, at := range moved {
			values[at]++
		}
		p, i := v.train(uint64(2*n+2), values), v.impostor(0, 0)
		i.serve(v, p)
		got := must.Get(i.bank.Fetch(v.ctx, uint64(2*n+2), 0))
		want := slices.Repeat([]string{"low"}, len(p.Manifest.Shards))
		if moved != nil {
			want = append(want, slices.Repeat([]string{"high"}, len(p.Manifest.Shards))...)
		}
		if !slices.Equal(i.partsHeard(), want) {
			t.Errorf("when the values at %v moved, the bank asked for %v", moved, i.partsHeard())
		}
		if whole := must.Get(v.bank(1).Fetch(v.ctx, uint64(2*n+2), 0)); !slices.Equal(got.Values, whole.Values) {
			t.Errorf("promise 6: when the values at %v moved, two banks got different averages", moved)
		}
		v.train(uint64(2*n+3), values)
	}
}

// If the bank tried its key on altered low bits, the node could watch whether it asks for the high ones.
func TestABankDoesNothingWithLowBitsThatNobodyVouchedFor(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Federation.WholeDownloads = new(false) })
	v.play(1)
	must.Get(v.bank(0).Fetch(v.ctx, 1, 0))
	p, i := v.play(2), v.impostor(0, 0)
	i.serve(v, p)
	i.aggregates[p.Manifest.Shards[0].Low][0] ^= 1
	_, err := i.bank.Fetch(v.ctx, 2, 0)
	v.want("fetching", err, refusal.VerificationFailed, "does not match the manifest's hash")
	if slices.Contains(i.partsHeard(), "high") {
		t.Error("promise 12: the bank acted on low bits that did not match their hash")
	}
}

func TestNoOperatorCanMakeABankAskForLowBitsAgainstItsKit(t *testing.T) {
	v := newVictim(t, nil)
	v.play(1)
	must.Get(v.bank(0).Fetch(v.ctx, 1, 0))
	p, i := v.play(2), v.impostor(0, 0)
	i.serve(v, p)
	must.Get(i.bank.Fetch(v.ctx, 2, 0))
	if parts := slices.Compact(i.partsHeard()); p.Manifest.LowBits == 0 || !slices.Equal(parts, []string{"aggregate"}) {
		t.Errorf("the round has %d low bits, and the bank asked for %v", p.Manifest.LowBits, parts)
	}
}
