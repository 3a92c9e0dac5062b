package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// drain replaces a machine in good order, while the other faults go on.
func (w *world) drain(m *machine, _ dice, _ time.Duration) {
	if len(w.machines) >= w.maxMachines() || m.leaving {
		return
	}
	m.leaving, m.leavingAt = true, time.Now()
	w.addMachine()
	c, name := w.newClient("drainer"), m.record.Name
	w.spawn(func() {
		for c.order(c.anyNode(), "drain "+m.name, policy.Instruction{Drain: name}, rules.Handover{}) != nil && c.rest() {
			if _, known := w.oracle.state.Node(name); m.lost && !known {
				m.removed = true // it was lost before it ever joined
				return
			}
		}
		for !m.removed && c.rest() {
			h := c.handover()
			_ = c.order(c.anyNode(), "remove "+m.name, policy.Instruction{Remove: name}, h) // the oracle sees whether it worked
		}
	})
}

func (c client) handover() rules.Handover {
	h := rules.Handover{Holdings: map[round.NodeName]round.Holding{}}
	for _, name := range c.w.oracle.state.UsableNodes() {
		holding, err := ask(c, c.w.machine(name),
			"holding", func(_ context.Context, n *aggregator.Node) (round.Holding, error) {
				return n.Holding()
			})
		if err == nil {
			h.Holdings[name] = holding
		}
	}
	return h
}

// checkRemoval checks that the other nodes hold all that a removed one was
// trusted with, and then throws its disk away. A copy that was lost before the
// drain began does not count: its node has had to read it since.
func (o *oracle) checkRemoval(m *machine) {
	var others []round.NodeName
	for _, node := range o.state.Nodes {
		others = append(others, node.Name)
	}
	for _, name := range m.drive.durable.names() {
		for _, it := range m.drive.durable[name].items {
			h := o.history(it.round)
			// A round's truth is its receipted pieces or their partial sums, and from publication on its results.
			trusted := h.manifest != nil
			if it.kind == aPiece || it.kind == aPartial {
				trusted = !trusted && slices.Contains(h.updates, it.update)
			}
			if it.kind == aPiece && !slices.Contains(it.replicas, m.record.Name) {
				continue // the node had given up the shard before the receipt, which never rested on this copy
			}
			if it.kind == aPartial && it.receipts == 0 {
				continue // a strike has voided it, so it is no copy of anything
			}
			if copies := o.keptSince(0, it, others); trusted && o.isNeeded(it) && copies < 2 {
				o.w.violate("removed too early: %s has %s, of which the others have %d copies", m.name, name, copies)
			} else if copies := o.keptSince(m.drainedAt, it, others); trusted && o.isNeeded(it) && copies < 2 {
				o.w.violate("removed despite older damage: %s has %s, of which the others have had %d copies since its drain began",
					m.name, name, copies)
			}
		}
	}
	o.w.note("node removed", m.name, fmt.Sprint(len(others), " left"))
	m.removed, m.removedAt = true, time.Now()
	o.w.spareLastCopies(m, others)
	m.scrap()
}

// spareLastCopies keeps the rule that faults never take the last copy. They may have
// taken all but a removed machine's, from three others that the cluster was right to
// count on, since each had a sound copy after the drain began. If none of them could
// know, one gets its file back, as if the fault had missed.
func (w *world) spareLastCopies(m *machine, others []round.NodeName) {
	for _, name := range m.drive.durable.names() {
		c := m.drive.durable[name]
		for _, other := range others {
			v := w.machine(other).drive
			isLast := func(it *item) bool {
				return v.destroyed[it.hash] >= m.drainedAt &&
					w.oracle.promisedSince(m.drainedAt, it.hash, others) >= round.Replicas &&
					w.oracle.isIrreplaceable(m.drive, it) && !w.hasReadRotten(it, others)
			}
			if w.machine(other).lost || !slices.ContainsFunc(c.items, isLast) {
				continue
			}
			left := maps.Clone(v.durable)
			left[name] = c
			if w.destroy(v, left) {
				v.visible[name] = c
				w.note("fault undone", string(other), name)
			}
		}
	}
}

// hasReadRotten reports whether any of some nodes has read a rotten copy of an item, in whatever file.
func (w *world) hasReadRotten(it *item, nodes []round.NodeName) bool {
	return slices.ContainsFunc(nodes, func(name round.NodeName) bool {
		m := w.machine(name)
		return !m.lost && slices.ContainsFunc(slices.Collect(maps.Values(m.drive.visible)), func(c *content) bool {
			return !c.readAt.IsZero() && slices.Contains(c.rotted, it)
		})
	})
}
