package operate

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/quorum"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// votesMoveWithin is several times what a silent voter's vote takes to go, even after an election.
const votesMoveWithin = 20 * time.Second

// awaitVotes puts off a node's revocation while the ledger needs that node to take away a dead voter's vote.
// The wait has an end, since a compromised node could prolong it, and must be revoked all the same.
func awaitVotes(ctx context.Context, c *remote.Cluster, r round.Revocation) {
	ctx, cancel := context.WithTimeout(ctx, votesMoveWithin)
	defer cancel()
	if owner, err := c.Credentials().OwnerOf(Revocation(ctx, c, r).Certificate); err == nil {
		r.Role, r.Name = string(owner.Role), owner.Name
	}
	for r.Role == string(identity.Node) {
		leaving := round.NodeName(r.Name)
		if !needsToShrink(nodesAsOthersSee(ctx, c, leaving), leaving) || !clock.Sleep(ctx, timing.Retry) {
			return
		}
	}
}

// nodesAsOthersSee returns the nodes in the first status that any node but one gives, or none.
func nodesAsOthersSee(ctx context.Context, c *remote.Cluster, leaving round.NodeName) (nodes []api.NodeStatus) {
	lacking := 1
	poll := quorum.Poll[round.NodeName, *api.Status]{
		Order: c.Nodes, AtOnce: round.Replicas, Lacking: func() int { return lacking },
		TimeLeft: func(_ round.NodeName, waited time.Duration) time.Duration { return timing.RoundTrip - waited },
		Ask: func(ctx context.Context, name round.NodeName) (*api.Status, error) {
			if conn := c.Conn(name); conn != nil && name != leaving {
				return conn.Status(ctx)
			}
			return nil, nil
		},
		Take: func(_ round.NodeName, status *api.Status, err error) error {
			if err == nil && status != nil {
				nodes, lacking = status.Nodes, 0
			}
			return nil
		},
	}
	_ = poll.Run(ctx) // The revocation goes ahead in any case.
	return nodes
}

// needsToShrink reports whether the voters that answer are no majority without one of them, and can still become so.
func needsToShrink(nodes []api.NodeStatus, leaving round.NodeName) bool {
	const threeVoters = 3 // Two would have no majority without one either.
	return slices.ContainsFunc(nodes, func(n api.NodeStatus) bool {
		if n.Health == nil || n.Name == leaving {
			return false
		}
		voters := n.Health.LedgerVoters
		left := slices.DeleteFunc(slices.Clone(nodes), func(other api.NodeStatus) bool {
			return other.Name == leaving || other.Health == nil || other.Health.AwaitsVote ||
				!slices.Contains(voters, string(other.Name))
		})
		return len(voters) > threeVoters && 2*len(left) <= len(voters)
	})
}
