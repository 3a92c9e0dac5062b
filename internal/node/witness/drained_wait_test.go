package witness

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// The one node that remembers could be lying, so the wait is safe. But the fault model states it only for a revocation.
func TestARoundGoesOnThoughOnlyOneNodeRemembersADrainedOne(t *testing.T) {
	if knownbug.Stands(t, "K29", "promise 10: the round waits for a node that is away") {
		return
	}
	withNodesThatHaveMet(t, 9, func(x largeCluster) {
		leaving, away := x.gatherers[0], x.gatherers[1]
		x.nodes.Delete(away.self)
		x.signer.RunLoops(x.signer.collectDepositions)
		x.bystander.RunLoops(x.bystander.collectDepositions)
		x.Order(policy.Instruction{Drain: leaving.self})
		pass(2 * timing.SlowRetry)
		x.remove(leaving)
		pass(timing.SlowRetry)
		x.signer.depositions.saved.Store(&map[round.NodeName]deposition{})
		x.closeWith()
		if pass(timing.SlowRetry); !x.signer.vouches(x.State()) {
			x.Error("promise 10: the round waits for a node that is away:", x.signer.Objection())
		}
	})
}
