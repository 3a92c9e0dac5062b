package round

import (
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// drain starts to take a node out of service, or with false puts it back.
func (s *State) drain(o *Order, name NodeName, draining bool) (*Change, error) {
	i, known := s.findNode(name)
	revoked := s.Revoked.Has(revocationOfNode(name))
	switch {
	case revoked && !draining:
		return nil, refusal.New(refusal.BadRequest, "%s has gone for good; add a node under a new name", name)
	case !known && !revoked:
		return nil, refusal.New(refusal.BadRequest, "there is no node %q; check its spelling", name)
	case !known || s.Nodes[i].Draining == draining:
		return nil, nil
	case draining && len(slices.DeleteFunc(s.UsableNodes(), func(n NodeName) bool { return n == name })) < Replicas:
		return nil, refusal.New(refusal.BadRequest, "fewer than %d working nodes would be left without %s; add one first", Replicas, name)
	}
	c := s.edit()
	if c.Head.Nodes[i].Draining = draining; draining {
		c.Head.Nodes[i].DrainOrder = o.Sequence()
	}
	return c, nil
}

// UsableNodes returns the names of the nodes that may be given shards, sorted.
func (h *Head) UsableNodes() []NodeName {
	var names []NodeName
	for _, n := range h.Nodes {
		if n.Usable() {
			names = append(names, n.Name)
		}
	}
	return names
}

// LastDrain returns the order that began the newest drain under way, or 0. A
// name would not do: a drain can be called off and begun again unobserved.
func (h *Head) LastDrain() (order uint64) {
	for _, n := range h.Nodes {
		if n.Draining {
			order = max(order, n.DrainOrder)
		}
	}
	return order
}

// Holding is one incarnation's word on what is durable on its disk. It names
// what it has, not what it lacks, so an old one can only delay a removal.
type Holding struct {
	Incarnation uint64 `json:"incarnation"`
	// Finished lists the rounds of which it has every file that it should, each with the revision of
	// the round's record that it went by. Its partial sums cover every receipt up to that revision.
	Finished map[Number]int64 `json:"finished"`
	// The list of usable nodes decides which manifests a node must keep. ArchivedAmong
	// is the list for which this node has them all, or nil if it lacks one.
	ArchivedAmong []NodeName `json:"archived_among"`
	// RereadFor is an order to drain. It has since read its manifests, and the files of Finished.
	RereadFor uint64 `json:"reread_for"`
	// Unreadable, if not 0, explains an empty ArchivedAmong: this round's manifest has rotted.
	Unreadable Number `json:"unreadable,omitempty"`
}

// Handover is what is known of the nodes that take over from a draining one.
type Handover struct {
	Holdings map[NodeName]Holding
	Voters   []NodeName
	// OtherModels, if not empty, says why an added model still needs the node.
	OtherModels string
}

// StillNeeded says why a draining node cannot be removed yet, or returns "".
func (s *State) StillNeeded(name NodeName, h Handover) string {
	usable := s.UsableNodes()
	if len(usable) < Replicas {
		return fmt.Sprintf("only %d other nodes are working", len(usable))
	}
	leaving, _ := s.Node(name)
	for _, other := range usable {
		node, _ := s.Node(other)
		switch holding := h.Holdings[other]; {
		case holding.Incarnation != node.Incarnation:
			return fmt.Sprintf("%s has not said what it holds", other)
		case holding.Unreadable != 0:
			return fmt.Sprintf("%s cannot read the manifest of round %d, and is looking for a sound copy", other, holding.Unreadable)
		case !slices.Equal(holding.ArchivedAmong, usable):
			return fmt.Sprintf("%s is copying manifests", other)
		case holding.RereadFor < leaving.DrainOrder:
			return fmt.Sprintf("%s is reading its files again", other)
		}
	}
	for _, r := range s.SortedRounds() {
		if r.Involves(name) {
			return fmt.Sprintf("its shards of round %d have no successors yet", r.Number)
		}
		if slices.Contains(r.Former, name) {
			if why := h.lacking(r, usable); why != "" {
				return why
			}
		}
	}
	if slices.Contains(h.Voters, name) {
		return "it still has a vote in the ledger"
	}
	return h.OtherModels
}

// lacking names a replica that does not have its part of a round yet, or returns "".
// A node that was replaced acked nothing that was receipted after the round's record
// changed, so partial sums up to that change cover all its pieces.
func (h Handover) lacking(r *Round, usable []NodeName) string {
	for _, placement := range append([][]ReplicaSet{r.Placement}, r.Groups...) {
		for _, replicas := range placement {
			for _, name := range replicas {
				revision, finished := h.Holdings[name].Finished[r.Number]
				if !slices.Contains(usable, name) || !finished || revision < r.Revision {
					return fmt.Sprintf("%s does not have all its files of round %d", name, r.Number)
				}
			}
		}
	}
	return ""
}

// remove forgets a drained node. The order revokes its name, so that it cannot join
// again. It does nothing while the node is still needed.
func (s *State) remove(name NodeName, h Handover) (*Change, error) {
	i, known := s.findNode(name)
	switch {
	case !known && s.Revoked.Has(revocationOfNode(name)):
		return nil, nil
	case !known || !s.Nodes[i].Draining:
		return nil, refusal.New(refusal.BadRequest, "%q is not a node that is draining; drain it first", name)
	case s.StillNeeded(name, h) != "":
		return nil, nil
	}
	c := s.edit()
	c.Head.Nodes = slices.Delete(c.Head.Nodes, i, i+1)
	return c, nil
}
