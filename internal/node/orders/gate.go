package orders

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A liar can keep deleting the newest orders from the ledger, and a node with an old or empty disk would not miss
// them. So a node that starts tells the others where its chain ends, and they show it the signed order that comes next.
// While one does, it serves no bank, takes no order and signs for no round. It does not adopt that order, which may
// never have been filed: the node that has it puts it back, or another order takes its place.
//
// A node whose disk was empty has nothing but the others' word. So it also waits until two of them answer, of which
// one is honest, or until the only other does, if all the rest are revoked.
// Any other node goes on without those that are silent, or one dead node of three would stop the rounds.
// That is why it keeps asking those, and waits again once one shows an order. Every node also asks all the others about
// once a minute, and before it signs for a round, when it goes by what silent ones handed over too.
//
// The liar can also file, in an order's place, another that it has kept back. So the answers name a place in each
// node's own chain, and a node waits in the same way while one is not in its own. Only an operator knows which
// is right.

// witnessesNeeded is how many other nodes must tell one whose disk was empty that it lacks no order.
const witnessesNeeded = 2

// GateConfig is all that a Gate needs.
type GateConfig struct {
	View *view.View
	// Voters, if set, names the ledger's voters. For an external ledger it names none.
	Voters func() []string
	// IsNew, if set, reports whether the node began with an empty disk, and has not had all the orders since.
	IsNew func() bool
	// KitNodes are the nodes that this one's kit names, which no forger can strike out.
	KitNodes []round.Node
}

// Gate says whether a node has all of one model's orders, by what the other nodes have told it. It calls nobody.
type Gate struct {
	GateConfig
	// opened is closed once no node shows an order that this one lacks, and replaced if one does.
	opened atomic.Pointer[chan struct{}]
	shown  atomic.Pointer[shownNext]
}

// NewGate returns a gate that is shut until it has heard the other nodes.
func NewGate(c GateConfig) *Gate {
	g := &Gate{GateConfig: c}
	g.opened.Store(new(make(chan struct{})))
	return g
}

// After returns the order that follows a place in this node's chain, if any
// does. It needs no ledger, since a forger can keep that from this node.
func (g *Gate) After(at round.Position) *policy.SignedOrder {
	state, _ := g.View.State()
	if at.Count >= uint64(len(state.Orders)) || state.PositionAt(at.Count) != at {
		return nil
	}
	return state.Orders[at.Count]
}

// End is where this node's chain ends.
func (g *Gate) End() round.Position {
	state, _ := g.View.State()
	return state.Position()
}

// shownNext says who showed an order that follows the end of this node's chain, when they were last asked.
type shownNext struct {
	after round.Position
	by    []identity.Identity
	// witnesses have shown the next order, and have not answered otherwise since. The liar can make them restart.
	// One that only has another chain is let go if it is silent: to stop it is how an operator chooses between two.
	witnesses []identity.Identity
	// differsAt, unless it is 0, is a place at which the first of them has another order than this node.
	differsAt uint64
	// isCurrent is set if one of them was in touch with the ledger.
	isCurrent bool
	// isUnheard is set if the node's disk was empty, and too few answered. Those in silent did not.
	isUnheard bool
	silent    []round.NodeName
}

// Hear takes the nodes' answers to a question that named the end of this one's chain.
func (g *Gate) Hear(end round.Position, nodes []round.Node, answers []*api.Testimony) {
	shown, answered := &shownNext{after: end}, map[round.NodeName]bool{}
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		answered[nodes[i].Name] = true
		if showsNext := g.ShowsNext(end, answer); showsNext || g.Differs(answer) {
			by := identity.Identity{Role: identity.Node, Name: string(nodes[i].Name), Serial: answer.Commitment.By.Serial}
			if showsNext {
				shown.witnesses = append(shown.witnesses, by)
			} else if len(shown.by) == 0 {
				shown.differsAt = answer.Chain.Count
			}
			shown.isCurrent = shown.isCurrent || showsNext && !answer.IsOutOfTouch
			shown.by = append(shown.by, by)
		}
	}
	if len(answered) < witnessesNeeded && g.IsNew != nil && g.IsNew() {
		shown.silent = slices.DeleteFunc(g.possibleWitnesses(nodes), func(name round.NodeName) bool { return answered[name] })
		shown.isUnheard = len(answered) == 0 || len(shown.silent) > 0
	}
	g.holdToSilentWitnesses(shown, answered)
	g.shown.Store(shown)
	if hasAll, had := len(shown.by) == 0 && !shown.isUnheard, g.HasAll(); hasAll && !had {
		close(*g.opened.Load())
	} else if had && !hasAll {
		g.opened.Store(new(make(chan struct{})))
	}
}

func (g *Gate) holdToSilentWitnesses(shown *shownNext, answered map[round.NodeName]bool) {
	last := g.shown.Load()
	if last == nil || last.after != shown.after {
		return
	}
	for _, node := range last.witnesses {
		if !answered[round.NodeName(node.Name)] && !g.View.FirstState().Revoked.Bars(node) {
			if shown.witnesses = append(shown.witnesses, node); !shown.isUnheard { // Otherwise it waits anyway.
				shown.by = append(shown.by, node)
			}
		}
	}
}

// Differs reports whether a node says that it has another order than this one in some place. A disk from before a
// restore or an override has that honestly, and gives way by itself. Its orders confirm another restore, or none.
// But orders that a node has taken since the restore which this one's confirm do not give way.
func (g *Gate) Differs(answer *api.Testimony) bool {
	state, _ := g.View.State()
	if answer == nil || state.Extends(answer.Chain) {
		return false
	}
	if answer.ResumedAt < state.ResumedAt && answer.SinceRestore != nil {
		return answer.SinceRestore.Outranks(&state.Policy)
	}
	return answer.ResumedAt == state.ResumedAt
}

// KitNames names the KitNodes.
func (g *Gate) KitNames() (names []round.NodeName) {
	for _, node := range g.KitNodes {
		names = append(names, node.Name)
	}
	return names
}

// possibleWitnesses adds to the nodes that were asked those which a forger may have taken off the ledger's list.
func (g *Gate) possibleWitnesses(asked []round.Node) []round.NodeName {
	names := g.KitNames()
	for _, node := range asked {
		names = append(names, node.Name)
	}
	if g.Voters != nil {
		for _, voter := range g.Voters() {
			names = append(names, round.NodeName(voter))
		}
	}
	slices.Sort(names)
	revoked := g.View.FirstState().Revoked
	return slices.DeleteFunc(slices.Compact(names), func(n round.NodeName) bool {
		return n == g.View.Self.Name || revoked.Has(round.RevocationOfNode(n))
	})
}

// IsExcused reports whether the node goes on for now, since the order that it is shown may be one that a restore gave
// up. The operator must be able to resume. Any node can forge a restore, so this one signs nothing and asks on.
func (g *Gate) IsExcused() bool {
	state, _ := g.View.State()
	shown := g.shown.Load()
	return shown != nil && !shown.isCurrent && !shown.isUnheard && state.RestoredAt > state.ResumedAt
}

// ShowsNext reports whether an answer has an order that a node can have accepted after end. Only the revocations
// before that place count, in this model's own chain: the order may have been given before any other.
func (g *Gate) ShowsNext(end round.Position, answer *api.Testimony) bool {
	if answer == nil || answer.NextOrder == nil {
		return false
	}
	state, _ := g.View.State()
	o, by, err := answer.NextOrder.Open(state.Verifier, nil)
	if err == nil && o.After == end && state.Position() == end {
		if err = state.Revoked.CheckAt(by, round.AtAnyMoment); err == nil {
			_, err = state.Decide(o, by)
			err = cmp.Or(err, state.CheckApproval(o))
		}
	}
	return err == nil && o.After == end
}

// Lacked says for which order or which nodes this one waits, or returns nil.
func (g *Gate) Lacked() error {
	state, _ := g.View.State()
	_, isOutOfTouch := g.View.OutOfTouch() // It cannot then know what the ledger lacks.
	switch shown := g.shown.Load(); {
	case shown == nil || g.IsExcused():
	case shown.differsAt > 0:
		return fmt.Errorf("%s says that it has another order %d than this node: either it lies, or some node has "+
			"replaced an order in the ledger; find out which orders were confirmed", shown.by[0].Name, shown.differsAt)
	case len(shown.by) > 0 && shown.after == state.Position() && !isOutOfTouch:
		return fmt.Errorf("%s shows an order %d that the ledger lacks: either another node keeps deleting it, "+
			"or it was never filed; revoke nobody until you know which", shown.by[0].Name, shown.after.Count+1)
	case shown.isUnheard && len(shown.silent) > 0: // With none silent it is alone, and no round can publish.
		return fmt.Errorf("its disk was empty, and two other nodes must tell it of the orders; these do not answer: %v",
			shown.silent[:min(len(shown.silent), refusal.MaxOthers)])
	}
	return nil
}

// HasAll reports whether the node had all the orders that the others could show it, when it last asked.
func (g *Gate) HasAll() bool {
	select {
	case <-*g.opened.Load():
		return true
	default:
		return false
	}
}

// Opened returns a channel that is closed once HasAll.
func (g *Gate) Opened() <-chan struct{} { return *g.opened.Load() }

// IsShownOne reports whether some node shows an order that this one lacks.
func (g *Gate) IsShownOne() bool {
	shown := g.shown.Load()
	return shown != nil && len(shown.by) > 0
}

// IsEndedBy reports whether an order revokes every node for whose orders this one waits.
func (g *Gate) IsEndedBy(o *policy.Order) bool {
	shown := g.shown.Load()
	if o.Revoke == nil || shown == nil || shown.isUnheard {
		return false
	}
	r := o.Revoke.Canonical()
	return !slices.ContainsFunc(shown.by, func(node identity.Identity) bool {
		return r != round.RevocationOfNode(round.NodeName(node.Name)) && r != round.Revocation{Serial: node.Serial}
	})
}
