package place

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestANodeThatIsAloneInItsZoneHasAllTheSums(t *testing.T) {
	params := must.Get(residue.New(residue.Literal{
		Degree: 4096, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 6000, MaxWeight: 1000,
	}))
	for count, want := range map[int]float64{5: 1, 6: 0.5} {
		var nodes []round.Node
		for i := range count {
			nodes = append(nodes, round.Node{Name: round.NodeName(fmt.Sprint("node-", i)), Zone: fmt.Sprint(i % 3)})
		}
		r := &round.Round{Params: params}
		r.Groups, r.ResultReplicas = GroupsIn(1, nodes, 3, 200, params.Ciphertexts(), params.UploadBytes())
		part := float64(SumBytesPerNode(r)) / float64(params.Ciphertexts()*params.SumBytes())
		if part < want || part > 1.1*want {
			t.Errorf("the busiest of %d nodes has %.2f of the sums, not %.2f", count, part, want)
		}
	}
}
