package place

import "github.com/sealedsum/sealedsum/internal/shared/round"

// Place returns the placement of a round that has a single group.
func Place(nodes []round.Node, ciphertexts, ciphertextBytes int) []round.ReplicaSet {
	groups, _ := Groups(nodes, 1, 1, ciphertexts, ciphertextBytes)
	return groups[0]
}
