package metrics

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestDegradedShardsAndPendingBytesCountEveryGroup(t *testing.T) {
	literal := residue.Literal{
		Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 1, MaxWeight: 1000,
	}
	r := &round.Round{
		Number: 1, Key: round.Key{Residue: literal}, Params: must.Get(residue.New(literal)),
		Banks: 12, GroupBanks: []int{7, 5}, ResultReplicas: []round.ReplicaSet{{"a", "b", "c"}},
		Groups: [][]round.ReplicaSet{{{"a", "b", "c"}}, {{"d", "e", "f"}}},
	}
	state := (&rules.State{Head: round.Head{Nodes: []round.Node{{Name: "f", Down: true}}}}).Copy()
	state.AddReceipt(&record.Receipt{Round: 1, Group: 1})
	if degraded, pending := loadOf(state, r, "d"); degraded != 1 || pending != float64(4*r.PieceBytes(0)) {
		t.Errorf("a node that keeps no result counts %d degraded shards and %v bytes to come", degraded, pending)
	}
}
