package rules

import (
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// SumBytesPerNode is about how much of a round's sums each node keeps, while all nodes work.
func (s *State) SumBytesPerNode(r *round.Round) int64 {
	if r.Params == nil {
		return 0
	}
	return place.SumBytesPerNode(r.Params.Ciphertexts(), r.Params.SumBytes(), len(s.Nodes), len(r.Groups))
}
