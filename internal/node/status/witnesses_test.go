package status

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 297. The node that gave the status had joined later, and said that the round was about to publish.
func TestTheStatusNamesWhomAnotherNodeAwaits(t *testing.T) {
	nodes := make([]api.NodeStatus, 3)
	nodes[0].Name, nodes[0].Health = "a", &api.Health{Round: 1, Awaits: []round.NodeName{"b"}}
	nodes[1].Name, nodes[1].Health = "b", &api.Health{Round: 2, Awaits: []round.NodeName{"made up", "c"}}
	nodes[2].Name = "c"
	signer, awaited := awaitedBySigner(&round.Round{Number: 2, Phase: round.Closed}, nodes)
	if signer != "b" || !slices.Equal(awaited, []round.NodeName{"c"}) {
		t.Errorf("%q is said to wait for %v, want b for c", signer, awaited)
	}
}
