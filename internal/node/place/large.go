package place

import "github.com/sealedsum/sealedsum/internal/shared/round"

// journal/large-rounds.md has the reasons for these.
const (
	// LargeSumBytes is the most of a round's sums that a node is counted on to store and copy within seconds.
	// A round with more is large: its checkpoints are further apart, and its results are written only once.
	LargeSumBytes = 120 << 20
	// A round with HugeFactor times as much is huge. A bank would give up before a checkpoint had saved its entry,
	// so its pieces always go to all three replicas.
	HugeFactor = 8
)

type size int

const (
	usual size = iota
	large
	huge
)

func sizeOf(r *round.Round) size {
	switch bytes := SumBytesPerNode(r); {
	case bytes > HugeFactor*LargeSumBytes:
		return huge
	case bytes > LargeSumBytes:
		return large
	}
	return usual
}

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
