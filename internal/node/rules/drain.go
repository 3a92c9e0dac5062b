package rules

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// drain starts to take a node out of service, or with false puts it back.
func (s *State) drain(o *policy.Order, name round.NodeName, draining bool) (*Change, error) {
	i, known := s.IndexOf(name)
	revoked := s.Revoked.Has(round.RevocationOfNode(name))
	switch {
	case revoked && !draining:
		return nil, refusal.New(refusal.BadRequest, "%s has gone for good; add a node under a new name", name)
	case !known && !revoked:
		return nil, refusal.New(refusal.BadRequest, "there is no node %q; check its spelling", name)
	case !known:
		return nil, nil
	case !draining && s.DrainOrder(name) != 0: // The mark may be forged, and only an order ends the drain.
	case s.Nodes[i].Draining == draining:
		return nil, nil
	case draining &&
		len(slices.DeleteFunc(s.UsableNodes(), func(n round.NodeName) bool { return n == name })) < round.Replicas:
		return nil, refusal.New(refusal.BadRequest,
			"fewer than %d working nodes would be left without %s; add one first", round.Replicas, name)
	}
	c := s.edit()
	c.Head.Nodes[i].Draining = draining
	if draining {
		c.Head.Nodes[i].DrainOrder = o.Sequence()
	}
	return c, nil
}

// RedoDrains is for a change that puts lost orders back. It has the list of nodes follow those that began or called
// off a drain, and that still hold. A drain that would now leave too few nodes waits for the operator.
func (s *State) RedoDrains(c *Change) {
	for _, signed := range c.Orders {
		o := signed.Peek()
		name := cmp.Or(o.Drain, o.Keep)
		i, known := c.Head.IndexOf(name)
		if !known || s.Revoked.Has(round.RevocationOfNode(name)) || c.Head.Nodes[i].DrainOrder >= o.Sequence() {
			continue
		}
		others := slices.DeleteFunc(c.Head.UsableNodes(), func(n round.NodeName) bool { return n == name })
		switch node := &c.Head.Nodes[i]; {
		case o.Keep != "" && s.DrainOrder(name) == 0:
			node.Draining = false
		case s.DrainOrder(name) == o.Sequence() && len(others) >= round.Replicas:
			node.Draining, node.DrainOrder = true, o.Sequence()
		}
	}
}

// Handover is what is known of the nodes that take over from a draining one.
type Handover struct {
	Holdings map[round.NodeName]round.Holding
	Voters   []round.NodeName
	// SilentVoters did not answer just now. Only a revocation needs them.
	SilentVoters []round.NodeName
	// Proven, if set, is the ProvenTip, for which a revocation may be signed too.
	Proven *policy.Tip
	// OtherModels, if not empty, says why an added model still needs the node.
	OtherModels string
	// IsInAddedModel is set if an added model has enrolled the bank that is to be revoked.
	IsInAddedModel bool
}

// StillNeeded says why a draining node cannot be removed yet, or returns "".
func (s *State) StillNeeded(name round.NodeName, h Handover) string {
	usable := s.UsableNodes()
	if len(usable) < round.Replicas {
		return fmt.Sprintf("only %d other nodes are working", len(usable))
	}
	leaving, _ := s.Node(name)
	for _, other := range usable {
		switch holding := h.Holdings[other]; {
		case !s.IsSameRun(other, holding.Incarnation):
			return fmt.Sprintf("%s has not said what it holds", other)
		case holding.Unreadable != 0 && leaving.Down && !s.Revoked.Has(round.RevocationOfNode(name)):
			return fmt.Sprintf("%s cannot read the manifest of round %d, and %s may have the last copy: "+
				"start it, or revoke it if it has gone for good", other, holding.Unreadable, name)
		case holding.Unreadable != 0:
			return fmt.Sprintf("%s cannot read the manifest of round %d, and is looking for a sound copy",
				other, holding.Unreadable)
		case !slices.Equal(holding.ManifestsCompleteFor, usable):
			return fmt.Sprintf("%s is copying manifests", other)
		case holding.RereadFor < leaving.DrainOrder:
			return fmt.Sprintf("%s is reading its files again", other)
		case holding.IsCollecting:
			return fmt.Sprintf("%s is collecting what the others have witnessed; if that lasts, stop %s", other, name)
		case holding.Snapshot != "":
			return fmt.Sprintf("%s %s", other, holding.Snapshot)
		}
	}
	for _, r := range s.SortedRounds() {
		if r.Involves(name) {
			return fmt.Sprintf("its shards of round %d have no successors yet", r.Number)
		}
		if slices.Contains(r.Former, name) {
			if why := s.lacking(h, r, usable); why != "" {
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
func (s *State) lacking(h Handover, r *round.Round, usable []round.NodeName) string {
	hasItsPart := func(name round.NodeName) bool {
		revision, finished := h.Holdings[name].Finished[r.Number]
		return slices.Contains(usable, name) && finished && revision >= r.Revision
	}
	for _, replicas := range slices.Concat(r.ResultReplicas, slices.Concat(r.Groups...)) {
		// Three others work, so a node that has had no room for the round is no excuse for two copies.
		if name, isAwaited := s.awaitedOf(nil, replicas, hasItsPart); isAwaited {
			return fmt.Sprintf("%s does not have all its files of round %d", name, r.Number)
		}
	}
	return ""
}

// remove forgets a drained node. The order revokes its name, so that it cannot join
// again. It does nothing while the node is still needed.
func (s *State) remove(name round.NodeName, h Handover) (*Change, error) {
	i, known := s.IndexOf(name)
	switch {
	case !known && s.Revoked.Has(round.RevocationOfNode(name)):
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
