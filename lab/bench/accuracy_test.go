package bench

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
)

func TestComparisonSeesAWrongAggregate(t *testing.T) {
	w := parse(t, 1, 2, 2, 1, "")
	key := must.Get(ckks.GenerateKey(must.Get(plan.New(plan.Request{
		Profile: plan.Compact, Parameters: w.Federation.Parameters, Bound: 8, TotalWeight: 2,
	}))))
	params := key.Params()
	sum, manifest := params.NewSum(0, params.Ciphertexts()), &record.Manifest{Round: 1}
	for bank := range 2 {
		u := must.Get(actor.NewUpdate(params, t.TempDir()))
		defer u.Free()
		u.Bank, u.Weight, u.Key, u.Round, u.Values = round.Bank(devcluster.BankName(bank)), 1, key, 1, w.Update(1, bank, bank)
		must.Get(actor.Encrypt(t.Context(), u))
		ciphertexts, _, _ := u.Ciphertexts(t.Context(), round.Span{Count: params.Ciphertexts()})
		sum.Add(ciphertexts, 1)
		manifest.Banks = append(manifest.Banks, record.Entry{Bank: u.Bank, Weight: 1, Nonce: u.Nonce})
	}
	aggregate := must.Get(params.Shrink(sum.Bytes(), 2))

	right := newComparison(key, manifest, w, 1, []int{1})
	for i := range 3 {
		if err := right.compare(aggregate, Share{i, 3}); err != nil {
			t.Error(err)
		}
	}
	if right.compared != w.Federation.Parameters || right.worst > w.Federation.Tolerance {
		t.Errorf("three shares compared %d parameters, with an error of %g", right.compared, right.worst)
	}
	other := newComparison(key, manifest, w, 1, nil)
	if other.compare(aggregate, Share{0, 1}) != nil || other.worst <= w.Federation.Tolerance {
		t.Errorf("another plaintext is off by only %g", other.worst)
	}
	manifest.Round++
	if newComparison(key, manifest, w, 1, []int{1}).compare(aggregate, Share{0, 1}) == nil {
		t.Error("another round's aggregate decrypts")
	}
}
