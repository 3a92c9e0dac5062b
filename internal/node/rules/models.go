package rules

import (
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CopyNodes gives an added model the first model's list of nodes, with their
// incarnations and marks. The first such change creates the model's head.
func (s *State) CopyNodes(first *State) *Change {
	// A node whose view of the first model is old must not undo a newer copy.
	if first.HeadRevision <= s.NodesAsOf || reflect.DeepEqual(s.Nodes, first.Nodes) {
		return nil
	}
	c := s.edit()
	c.Head.Nodes, c.Head.NodesAsOf, c.Head.FirstOrders = first.Nodes, first.HeadRevision, first.FederationOrders()
	if s.HeadRevision == 0 && first.mayHaveLostRoundsOf(s.Model, first.RestoredAt) {
		c.Head.Newest, c.Head.RestoredAt = first.RestoredAt-1, first.RestoredAt
	}
	isSameSpeed := func(a, b round.Node) bool { return a.Speed == b.Speed }
	if len(s.Nodes) == len(first.Nodes) && !slices.EqualFunc(s.Nodes, first.Nodes, isSameSpeed) {
		s.balanceOpenRound(c)
	}
	return c
}

// mayHaveLostRoundsOf reports whether a model was added before an operator confirmed the last restore or
// override. If the ledger has no trace of such a model, the order was put back or given again, and the model
// may have had rounds. It must skip their numbers as the other models do.
func (s *State) mayHaveLostRoundsOf(model string, restoredAt round.Number) bool {
	for _, signed := range s.Orders {
		switch o := signed.Peek(); {
		case o.Resume && o.At.Newest+1 >= restoredAt:
			return false
		case o.AddModel != nil && o.AddModel.Name == model:
			return restoredAt != 0
		}
	}
	return false
}

// FederationOrders is how much of the first model's chain the list of nodes reflects.
// A node's DrainOrder is a place in that chain, whichever model it is read in.
func (s *State) FederationOrders() uint64 {
	if s.Model != "" {
		return s.FirstOrders
	}
	return uint64(len(s.Orders))
}
