package status

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

func TestOneNodeIsEnoughToKeepEveryDiskInPlace(t *testing.T) {
	state := &rules.State{HeadRevision: 7}
	finished := api.NodeStatus{Address: api.Address{Name: "a"}, Health: &api.Health{Revision: 7}}
	if disks := judgeDisks(state, []api.NodeStatus{finished}); !disks.Complete {
		t.Errorf("every node has finished, but %s", disks.Why)
	}
	for name, node := range map[string]api.NodeStatus{
		"is silent":                        {},
		"is unfit":                         {Health: &api.Health{Revision: 7, Problem: "it cannot write"}},
		"lacks a file":                     {Health: &api.Health{Revision: 7, Unfinished: 1}},
		"may not know of its new shards":   {Health: &api.Health{Revision: 6}},
		"is about to have its shards move": {Address: api.Address{Down: true}, Health: &api.Health{Revision: 7}},
	} {
		node.Name = "b"
		disks := judgeDisks(state, []api.NodeStatus{finished, node})
		if disks.Complete || !strings.HasPrefix(disks.Why, "b ") {
			t.Errorf("b %s, and the verdict is %+v", name, disks)
		}
	}
}

func TestTheFirstModelsStatusPointsToAnAddedModelsLosses(t *testing.T) {
	node := api.NodeStatus{Health: &api.Health{LossesIn: []string{"cards"}}}
	if got := losses(new(rules.State), []api.NodeStatus{node, node}); len(got) != 1 || !strings.Contains(got[0], "cards") {
		t.Errorf("the status warns %q", got)
	}
}
