package keeper

// This file says which rounds a snapshot needs, and whether it leads to the model with them.

import (
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// course is the model's after some orders, which are slow to read.
type course struct {
	*snapshot.Course
	after round.Position
}

// leadsOn reports whether the retained rounds lead to the model from a snapshot.
func (k *Keeper) leadsOn(s *rules.State, p *snapshot.Pin) bool {
	retained := func(n round.Number) *round.Round { return s.Rounds[n] }
	return k.courseIn(s).Check(p, s.Latest, retained) == nil
}

func (k *Keeper) courseIn(s *rules.State) *course {
	c := k.course.Load()
	if c == nil || !s.Extends(c.after) {
		c = &course{Course: snapshot.CourseOf(k.Federation.Model, k.Federation.InitialDigest, nil)}
	}
	c = &course{c.With(s.Orders[c.after.Count:]), s.Position()}
	k.course.Store(c)
	return c
}

// neededFrom returns the first round that must not expire, or 0 if none may. It goes by the oldest of the keepers'
// snapshots. Three nodes go on with one marked down, and two copies must then do, as they do for the rounds' sums.
func (k *Keeper) neededFrom(s *rules.State, others []source, haveAllAnswered bool) round.Number {
	own, first, copies := k.Held(), round.Number(math.MaxUint64), 0
	if haveAllAnswered && others == nil && own.Tag == (round.Hash{}) && !own.IsUnknown {
		return s.Latest // There is no snapshot yet, but one of this round may come at any moment.
	}
	held := map[round.NodeName]*api.HeldBase{k.Self: own}
	for _, other := range others {
		held[other.name] = other.HeldBase
	}
	for _, name := range keepers(s) {
		if node, _ := s.Node(name); node.Down {
			continue
		}
		h := held[name]
		if h == nil || !h.IsSound() || s.Rounds[h.Round] == nil || s.Reverts.IsDiscarded(h.Round) {
			return 0
		}
		first, copies = min(first, h.Round), copies+1
	}
	if copies < round.ActiveReplicas {
		return 0
	}
	return first
}

// isAnyAway reports whether a node that cannot be asked may yet return with a snapshot.
func isAnyAway(s *rules.State) bool {
	return slices.ContainsFunc(s.Nodes, func(n round.Node) bool { return isAway(s, n) })
}

func isAway(s *rules.State, n round.Node) bool {
	return n.Down && !s.Revoked.Has(round.RevocationOfNode(n.Name))
}
