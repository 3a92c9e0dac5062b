package rules

import "github.com/sealedsum/sealedsum/internal/shared/round"

// HasNoThirdDisk reports whether fewer than three nodes work. One that is slow or draining still does.
func (s *State) HasNoThirdDisk() bool {
	working := 0
	for _, node := range s.Nodes {
		if !node.Down {
			working++
		}
	}
	return working < round.Replicas
}

// IsSameRun reports whether a node has not restarted since it said something. If it has, its disk may be another.
func (s *State) IsSameRun(name round.NodeName, incarnation uint64) bool {
	node, known := s.Node(name)
	return known && node.Incarnation == incarnation
}

// OnEnoughDisks is [round.OnEnoughDisks] for the nodes that hold something.
func (s *State) OnEnoughDisks(holders []round.NodeName) bool {
	copies, noThird := make([]round.Copy, len(holders)), s.HasNoThirdDisk()
	for i, name := range holders {
		copies[i] = round.Copy{Node: name, NoThird: noThird}
	}
	return round.OnEnoughDisks(copies)
}

// UnsafeResult returns the first shard of a closed round whose result is not on enough disks,
// and the replicas that have yet to report it.
func (s *State) UnsafeResult(r *round.Round) (shard int, awaited []round.NodeName, found bool) {
	for shard, replicas := range r.ResultReplicas {
		agreed, _ := s.Agreement(r, shard)
		var holders, awaited []round.NodeName
		for _, name := range replicas {
			if result, ok := s.CurrentReport(r.Number, name).Results[shard]; ok && result == agreed {
				holders = append(holders, name)
			} else {
				awaited = append(awaited, name)
			}
		}
		if !s.OnEnoughDisks(holders) {
			return shard, awaited, true
		}
	}
	return 0, nil, false
}
