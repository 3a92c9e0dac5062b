package rules

import (
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// MarkVoter records whether a node has a vote, if the cluster is large enough for that to matter.
func (s *State) MarkVoter(name round.NodeName, votes bool) *Change {
	i, known := s.IndexOf(name)
	votes = votes && len(s.Nodes) >= place.NodesToSpareVoters
	if !known || s.Nodes[i].Votes == votes {
		return nil
	}
	c := s.edit()
	c.Head.Nodes[i].Votes = votes
	return c
}
