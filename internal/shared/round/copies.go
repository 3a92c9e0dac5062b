package round

// Copy is a node's word that its own disk has something.
type Copy struct {
	Node NodeName
	// NoThird is its word that fewer than three nodes work.
	NoThird bool
}

// OnEnoughDisks is the one rule for whether something is safe: three different nodes have it.
// Two are enough only if both say that no working node could take a third copy.
func OnEnoughDisks(copies []Copy) bool {
	disks, withoutThird := map[NodeName]bool{}, map[NodeName]bool{}
	for _, c := range copies {
		disks[c.Node] = true
		if c.NoThird {
			withoutThird[c.Node] = true
		}
	}
	return len(disks) >= Replicas || len(withoutThird) >= AcksNeeded
}
