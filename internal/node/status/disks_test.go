package status

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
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

func TestTwoNodesThatAreTooFewToMarkTheRestSayThatTheRoundHasNoThirdDisk(t *testing.T) {
	state := &rules.State{Rounds: map[round.Number]*round.Round{1: {Number: 1, Phase: round.Open}}}
	state.Newest = 1
	up, silent := api.NodeStatus{Health: new(api.Health)}, api.NodeStatus{}
	for want, surveys := range map[bool][][]api.NodeStatus{
		true:  {{up, up, silent, silent, silent}},
		false: {{up, up, up, silent, silent}, {up, up, silent, silent}, {silent, silent, silent, silent, silent}},
	} {
		for i, nodes := range surveys {
			if why := noThirdDisk(state, nodes); strings.Contains(why, "has no third disk") != want {
				t.Errorf("survey %d of those that want %t gives %q", i, want, why)
			}
		}
	}
}
