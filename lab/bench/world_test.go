package bench

import (
	"cmp"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Every bank downloads the list of all banks, so in a large federation it could outweigh the aggregate.
func TestTheListOfBanksIsAQuarterOfWorldsDownloadAtMost(t *testing.T) {
	w := must.Get(workload.Load("../../workloads/world.toml"))
	spec, least, m := dealer.Spec{Federation: FederationOf(w)}, w.LeastWeights(), record.Manifest{Detail: record.Short}
	for i, weight := range w.BankWeights() {
		spec.Banks = append(spec.Banks, dealer.Bank{Name: devcluster.BankName(i), Least: least[i], Cap: weight})
		m.Banks = append(m.Banks, record.Entry{Bank: round.Bank(devcluster.BankName(i)), Weight: weight})
	}
	slices.SortFunc(m.Banks, func(a, b record.Entry) int { return cmp.Compare(a.Bank, b.Bank) })
	params := must.Get(residue.New(must.Get(plan.New(spec.Request())).Residue))
	list, aggregate := len(m.Bytes()), params.Ciphertexts()*params.ShrunkBytes()
	t.Logf("the list has %d bytes, and the aggregate %d", list, aggregate)
	if 4*list > list+aggregate {
		t.Error("the list is more than a quarter of the two")
	}
}
