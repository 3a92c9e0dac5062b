package rules

import "reflect"

// CopyNodes gives an added model the first model's list of nodes, with their
// incarnations and marks. The first such change creates the model's head.
func (s *State) CopyNodes(first *State) *Change {
	// A node whose view of the first model is old must not undo a newer copy.
	if first.HeadRevision <= s.NodesAsOf || reflect.DeepEqual(s.Nodes, first.Nodes) {
		return nil
	}
	c := s.edit()
	c.Head.Nodes, c.Head.NodesAsOf, c.Head.FirstOrders = first.Nodes, first.HeadRevision, first.FederationOrders()
	return c
}

// FederationOrders is how much of the first model's chain the list of nodes reflects.
// A node's DrainOrder is a place in that chain, whichever model it is read in.
func (s *State) FederationOrders() uint64 {
	if s.Model != "" {
		return s.FirstOrders
	}
	return uint64(len(s.Orders))
}
