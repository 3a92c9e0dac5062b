package status

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// judgeDisks says whether it is safe to take a disk away. Every node must say that it has
// finished, and not only the one that was mended last: while that one was away, its
// shards may have moved to others, which may still be fetching them.
func judgeDisks(state *rules.State, nodes []api.NodeStatus) *api.Disks {
	for _, node := range nodes {
		switch h := node.Health; {
		case h == nil:
			return &api.Disks{Why: fmt.Sprintf("%s does not answer; start it or drain it", node.Name)}
		case h.Problem != "":
			return &api.Disks{Why: fmt.Sprintf("%s is not fit: %s", node.Name, h.Problem)}
		case node.Down || h.Revision < state.HeadRevision:
			return &api.Disks{Why: fmt.Sprintf("%s is catching up with the ledger", node.Name)}
		case h.Unfinished > 0:
			return &api.Disks{Why: fmt.Sprintf("%s is not finished (%d to go)", node.Name, h.Unfinished)}
		}
	}
	return &api.Disks{SafeToRemoveOne: true}
}
