package place

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestTwoPlacementsFitInOneTransaction(t *testing.T) {
	nodes := make([]round.Node, 30)
	for i := range nodes {
		nodes[i].Name = round.NodeName(fmt.Sprintf("%048d", i))
	}
	groups, results := Groups(nodes, 2000, round.DefaultGroupBanks, 300_000, 20_000)
	if bytes := len(must.Get(json.Marshal(append(groups, results)))); bytes > 512<<10 {
		t.Errorf("the placement of %d groups takes %d bytes", len(groups), bytes)
	}
}
