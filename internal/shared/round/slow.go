package round

import "slices"

// maxSlowShare bounds the nodes that can be marked slow to one in so many. If more
// seem slow, the rest could not take their work either.
const maxSlowShare = 3

// TakesWork reports whether the node should be given shards of a round that is under way.
func (n Node) TakesWork() bool { return n.Usable() && !n.Slow }

// MarkSlow records whether one incarnation of a node is slow.
func (s *State) MarkSlow(name NodeName, incarnation uint64, slow bool) *Change {
	i, known := s.findNode(name)
	if !known || s.Nodes[i].Incarnation != incarnation || s.Nodes[i].Slow == slow {
		return nil
	}
	marked := len(slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return !n.Slow || !n.Usable() }))
	if slow && (marked+1)*maxSlowShare > len(s.UsableNodes()) {
		return nil
	}
	c := s.edit()
	c.Head.Nodes[i].Slow = slow
	return c
}

// standSlowBy makes a slow replica that has no spare the standby, which is sent no
// pieces. It reports whether it changed anything.
func (h *Head) standSlowBy(replicas *ReplicaSet) bool {
	i := slices.IndexFunc(replicas.Active(), func(name NodeName) bool { n, _ := h.Node(name); return n.Slow })
	if standby, known := h.Node(replicas.Standby()); i < 0 || !known || !standby.TakesWork() {
		return false
	}
	replicas.MakeStandby(i)
	return true
}
