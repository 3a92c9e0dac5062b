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
		{LedgerRole: voter.RoleNone, AwaitsVote: true}: "..........",
		{NotesInDoubt: []string{"witnessed"}}:          "..........",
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

func TestOneWrongClockMovesNobodysTurn(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, off := range []time.Duration{DefaultTurn, -DefaultTurn} {
		right, wrong := &api.Health{Now: now}, &api.Health{Now: now.Add(off)}
		if got := middleClock([]api.NodeStatus{{Health: right}, {Health: wrong}, {Health: right}}); !got.Equal(now) {
			t.Errorf("a clock that is off by %v moves the turns by %v", off, got.Sub(now))
		}
	}
}
