package daemon

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestNodesRestartInTurnAndOnlyWhileAllAreWell(t *testing.T) {
	for last, want := range map[*api.Health]string{
		{}:                              "a..b..c..a",
		nil:                             "..........",
		{Problem: "its disk is full"}:   "..........",
		{LedgerRole: voter.RoleLearner}: "..........",
	} {
		var nodes []api.NodeStatus
		for name, health := range map[round.NodeName]*api.Health{"a": {}, "b": {}, "c": last} {
			nodes = append(nodes, api.NodeStatus{Address: api.Address{Name: name}, Health: health})
		}
		got := ""
		for step := range len(want) {
			for _, node := range nodes {
				if checkTurn(string(node.Name), nodes, time.Unix(10*int64(step), 0), DefaultTurn) == nil {
					got += string(node.Name)
				}
			}
			if len(got) == step {
				got += "."
			}
		}
		if got != want {
			t.Errorf("with c as %+v, every 10 s these may restart: %s, want %s", last, got, want)
		}
	}
}
