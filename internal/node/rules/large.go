package rules

import "github.com/sealedsum/sealedsum/internal/shared/round"

// LargeSumBytes is the most of a round's sums that a node is counted on to store and copy within seconds.
// A round with more is large: its pieces go to all three replicas, and its checkpoints are further apart.
// journal/large-rounds.md has the reasons.
const LargeSumBytes = 120 << 20

// SumBytesPerNode is about how much of a round's sums each node keeps, while all nodes work.
func (s *State) SumBytesPerNode(r *round.Round) int64 {
	if r.Params == nil {
		return 0
	}
	nodes := max(len(s.Nodes)/len(r.Groups), round.Replicas)
	return int64(r.Params.Ciphertexts()) * int64(r.Params.SumBytes()) * round.Replicas / int64(nodes)
}
