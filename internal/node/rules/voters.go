package rules

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// MarkVoter records whether a node has a vote, if the cluster is large enough for that to matter.
func (s *State) MarkVoter(name round.NodeName, votes bool) *Change {
	i, known := s.IndexOf(name)
	votes = votes && len(s.Nodes) >= place.NodesToMarkVoters
	if !known || s.Nodes[i].Votes == votes {
		return nil
	}
	c := s.edit()
	c.Head.Nodes[i].Votes = votes
	return c
}

// voteMovesWithin is long for a vote to move off a revoked node, which takes a few seconds.
const voteMovesWithin = time.Minute

// checkKeepsMajority puts off the revocation of a voter that would stop the ledger, while a spare node is about to get
// the vote of one that was revoked just before, or four voters are about to become three. A compromised node can invent
// a spare, or keep the vote from moving. So the wait ends by the times that operators have signed.
//
// An order does not say whose a serial number is, so any may be that of a voter.
func (s *State) checkKeepsMajority(o *policy.Order, h Handover) error {
	voters := h.Voters
	working := slices.DeleteFunc(slices.Clone(voters), func(voter round.NodeName) bool {
		return slices.Contains(h.SilentVoters, voter) || s.Revoked.Has(round.RevocationOfNode(voter))
	})
	isOfVoter := o.Revoke.Role == string(identity.Node) && slices.Contains(working, round.NodeName(o.Revoke.Name))
	if !isOfVoter && o.Revoke.Serial == "" || len(voters) == 0 || 2*(len(working)-1) > len(voters) {
		return nil
	}
	isSpare := func(n round.Node) bool { return n.Usable() && !slices.Contains(voters, n.Name) }
	isRecent := func(signed *policy.SignedOrder) bool {
		earlier := signed.Peek()
		isOfNode := earlier.Revoke != nil && (earlier.Revoke.Role == string(identity.Node) || earlier.Revoke.Serial != "")
		return isOfNode && o.Time.Sub(earlier.Time).Abs() < voteMovesWithin
	}
	willShrink := len(voters) == 4 && len(working) == 3
	if (willShrink || slices.ContainsFunc(s.Nodes, isSpare)) && slices.ContainsFunc(s.Notices, isRecent) {
		return refusal.New(refusal.Unavailable, "the ledger can lose no voter until a vote has moved; try again")
	}
	return nil
}
