package place

import "github.com/sealedsum/sealedsum/internal/shared/round"

// LargeSumBytes is the most of a round's sums that a node is counted on to store and copy within seconds.
// A round with more is large: its pieces go to all three replicas, and its checkpoints are further apart.
// journal/large-rounds.md has the reasons.
const LargeSumBytes = 120 << 20

// SumBytesPerNode is about how much of a round's sums the busiest node keeps.
// One that is alone in its zone may be a replica of every shard.
func SumBytesPerNode(r *round.Round) int64 {
	if r.Params == nil {
		return 0
	}
	shardsAt, most := map[round.NodeName]int{}, 0
	for _, placement := range r.Groups {
		for _, replicas := range placement {
			for _, name := range replicas {
				shardsAt[name]++
				most = max(most, shardsAt[name])
			}
		}
	}
	return int64(r.Params.Ciphertexts()) * int64(r.Params.SumBytes()) * int64(most) / int64(max(r.Shards(), 1))
}
