package blobs

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A restore accepts any first round up to 2^48, and its guide says that skipping numbers costs nothing.
// Every health probe lists the manifests that the node must keep.
func TestRoundNumbersThatARestoreSkippedCostNothing(t *testing.T) {
	const first = 1 << 40
	state := &rules.State{Head: round.Head{
		Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Newest: first + 1, Latest: first,
	}}
	state.Gaps = policy.Gaps{{First: 3, Last: first - 1, Reason: "restored from a backup"}}
	listed := make(chan []File, 1)
	go func() { listed <- manifestsToKeep(state, "a", 0) }()
	select {
	case files := <-listed:
		if len(files) != 3 {
			t.Fatalf("%d manifests are listed, and rounds 1, 2 and %d have published", len(files), first)
		}
	case <-time.After(10 * time.Second):
		t.Fatal("listing three manifests has taken 10 s, and has not ended")
	}
}
