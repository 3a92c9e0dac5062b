package rules_test

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// An override may lose the last order, which a node then puts back.
func TestTheListOfNodesFollowsAnOrderThatIsPutBack(t *testing.T) {
	f := play(t, "next -> 1 open")
	spare := f.Nodes[0]
	spare.Name = "spare"
	f.Nodes = append(f.Nodes, spare)
	name := f.Nodes[0].Name
	putBack := func(orders ...*policy.SignedOrder) bool {
		c := &rules.Change{Head: f.HeadWithRevocations(nil), Orders: orders}
		f.RedoDrains(c)
		f.Nodes = c.Head.Nodes
		return f.Nodes[0].Draining
	}
	for _, what := range []policy.Instruction{{Drain: name}, {Keep: name}, {Drain: name}} {
		before, want := slices.Clone(f.Nodes), what.Drain != ""
		f.order(what)
		f.Nodes = before
		if putBack(f.Orders[len(f.Orders)-1]) != want {
			t.Fatalf("order %d is put back, and the node's draining is not %v", len(f.Orders), want)
		}
		for i, older := range f.Orders {
			if putBack(older) != want {
				t.Fatalf("order %d is put back, and undoes order %d", i+1, len(f.Orders))
			}
		}
	}
}
