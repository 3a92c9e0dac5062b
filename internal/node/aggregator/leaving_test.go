package aggregator

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Bug 148. The rounds go on without such a node, so nobody should be told to give them up.
func TestANodeThatIsStoppingDoesNotSpeakForTheCluster(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 40, quorum: 20, diskBytes: 24 * updateBytes}, func(x *wholeNodes) {
		x.mustSubmit(1, 0)
		node := must.Get(x.node(nodeName(0)))
		node.Witness.HandOver(x.Context())
		if _, err := node.Status.Status(x.Context()); !refusal.Is(err, refusal.Unavailable) {
			t.Errorf("it does not send the operator to another node: %v", err)
		}
		if why := node.Status.Describe(x.state(), nil).Why; strings.Contains(why, "override") {
			t.Errorf("its page says: %s", why)
		}
	})
}
