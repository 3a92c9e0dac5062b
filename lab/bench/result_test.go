package bench

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestComparisonSeesAWrongAggregate(t *testing.T) {
	w := parse(t, 1, 2, 2, 1, "")
	key := must.Get(ckks.GenerateKey(must.Get(plan.New(plan.Request{Profile: plan.Compact, Parameters: w.Federation.Parameters, Bound: 8, TotalWeight: 2}))))
	params := key.Params()
	sum, manifest := params.NewSum(0, params.Ciphertexts()), &round.Manifest{Round: 1}
	update := must.Get(newSealed(params))
	defer update.free()
	for bank := range 2 {
		name := round.Bank(devcluster.BankName(bank))
		must.Get(seal(t.Context(), []sealing{{update, key, 1, name, 1, w.Update(1, bank, bank), bank}}))
		sum.Add(update.bytes, 1)
		manifest.Banks = append(manifest.Banks, round.Entry{Bank: name, Weight: 1, Nonce: update.id})
	}
	r := &result{manifest: manifest, shards: make([]keptShard, 1)}
	aggregate := must.Get(params.Shrink(sum.Bytes(), 2))
	r.matches(0, aggregate)

	compared := 0
	for i := range 3 {
		a := r.compare(t.Context(), key, w, 1, []int{1}, Share{i, 3})
		if compared += a.Parameters; a.Problem != "" || a.MaxError > w.Federation.Tolerance {
			t.Errorf("the right plaintexts: %+v", a)
		}
	}
	if compared != w.Federation.Parameters {
		t.Errorf("three shares compared %d parameters", compared)
	}
	if a := r.compare(t.Context(), key, w, 1, nil, Share{0, 1}); a.MaxError <= w.Federation.Tolerance {
		t.Errorf("another plaintext: %+v", a)
	}
	manifest.Round++
	if a := r.compare(t.Context(), key, w, 1, []int{1}, Share{0, 1}); a.Problem == "" {
		t.Errorf("another round: %+v", a)
	}
	if aggregate[0]++; r.matches(0, aggregate) {
		t.Error("a changed shard matches")
	}
}
