package place

import "github.com/sealedsum/sealedsum/internal/shared/round"

// LargeSumBytes is the most of a round's sums that a node is counted on to store and copy within seconds.
// A round with more is large: its pieces go to all three replicas, and its checkpoints are further apart.
// journal/large-rounds.md has the reasons.
const LargeSumBytes = 120 << 20

// SumBytesPerNode is about how much each node keeps of a sum of so many ciphertexts, while all nodes work.
func SumBytesPerNode(ciphertexts, bytesEach, nodes, groups int) int64 {
	return int64(ciphertexts) * int64(bytesEach) * round.Replicas / int64(max(nodes/max(groups, 1), round.Replicas))
}
