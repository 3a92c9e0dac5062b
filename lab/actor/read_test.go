package actor

import (
	"math"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

func TestAChangedShardIsNotTheSameResult(t *testing.T) {
	r := &Result{shards: make([]keptShard, 1)}
	first, same := r.takeShard(api.Aggregate, 0, []byte{1}), r.takeShard(api.Aggregate, 0, []byte{1})
	if first != nil || same != nil || r.takeShard(api.Aggregate, 0, []byte{2}) == nil ||
		r.takeShard(api.Aggregate, 1, nil) == nil {
		t.Fail()
	}
}

func TestNaNIsTheWorstError(t *testing.T) {
	if got := WorstError([]Plaintext{{Weight: 1}}, []float32{0, float32(math.NaN()), 0}, 0); got != math.MaxFloat64 {
		t.Error(got)
	}
}
