package round

// Place returns the placement of a round that has a single group.
func Place(nodes []Node, ciphertexts, ciphertextBytes int) []ReplicaSet {
	groups, _ := PlaceGroups(nodes, 1, 1, ciphertexts, ciphertextBytes)
	return groups[0]
}
