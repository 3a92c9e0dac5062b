package keeper

// This file asks [snapshot.Course] what the retained rounds need.

import (
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/rules"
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

// needs applies the one rule to some snapshots.
func (k *Keeper) needs(s *rules.State, snapshots ...*snapshot.Pin) snapshot.Needs {
	retained := snapshot.Retained{Rounds: s.SortedRounds(), Pins: s.Pins, RetainRounds: s.Settings.RetainRounds}
	return k.courseIn(s).Needs(retained, snapshots)
}

// sound returns the snapshots that this disk has whole. The caller has the turn.
func (k *Keeper) sound() (pins []*snapshot.Pin) {
	for _, a := range append(slices.Clone(k.former), k.held) {
		if a.isSound() {
			pins = append(pins, a.pin)
		}
	}
	return pins
}

// ownNeeds goes by this disk alone.
func (k *Keeper) ownNeeds(s *rules.State) snapshot.Needs {
	defer k.lock()()
	return k.needs(s, k.sound()...)
}

// noteNeeds says which rounds may expire. That rests only on snapshots that will stay, and that every keeper has.
// Three nodes go on with one marked down, and two copies must then do, as they do for the rounds' sums.
func (k *Keeper) noteNeeds(s *rules.State, others []source, haveAllAnswered bool) {
	own := k.Held()
	working := slices.DeleteFunc(keepers(s), func(name round.NodeName) bool { n, _ := s.Node(name); return n.Down })
	everybody := append(slices.Clone(others), source{HeldBase: own, name: k.Self})
	unlock := k.lock()
	staying := k.needs(s, k.sound()...).Snapshots
	k.relyOn(staying...)
	unlock()
	k.settled = slices.DeleteFunc(staying, func(p *snapshot.Pin) bool {
		return len(working) < round.ActiveReplicas || !isSoundAt(working, everybody, p.Tag())
	})
	needs := k.roundsNeededBy(k.settled)
	if haveAllAnswered && others == nil && len(own.Tags()) == 0 && !own.IsUnknown {
		// There is no snapshot yet, but one of this round may come at any moment.
		needs = func(*rules.State) func(round.Number) bool { return func(n round.Number) bool { return n >= s.Latest } }
	}
	k.Rounds.View.Needs.Store(&needs)
}

// roundsNeededBy is asked at every change of the ledger, and its answer changes only with the head.
func (k *Keeper) roundsNeededBy(snapshots []*snapshot.Pin) rules.Needs {
	type answer struct {
		head   int64
		needed map[round.Number]bool
	}
	var last atomic.Pointer[answer]
	return func(s *rules.State) func(round.Number) bool {
		a := last.Load()
		if a == nil || a.head != s.HeadRevision {
			a = &answer{s.HeadRevision, k.needs(s, snapshots...).Rounds}
			last.Store(a)
		}
		return func(n round.Number) bool { return a.needed[n] }
	}
}

// isSoundAt reports whether each of some nodes has answered that it has a snapshot whole.
func isSoundAt(names []round.NodeName, answers []source, tag round.Hash) bool {
	return !slices.ContainsFunc(names, func(name round.NodeName) bool {
		return !slices.ContainsFunc(answers, func(a source) bool { return a.name == name && a.CopyOf(tag).IsSound() })
	})
}

// spared counts the rounds that are past their retention, and that the present base needs.
func (k *Keeper) spared(s *rules.State) (count int) {
	way := k.needs(s, k.settled...).WayTo(s.Base())
	for _, r := range s.PastRetention() {
		if slices.Contains(way, r.Number) {
			count++
		}
	}
	return count
}

// lost returns the rounds that are within their retention or pinned, and that this disk's snapshots do not lead to.
func (k *Keeper) lost(s *rules.State) []round.Number {
	past := s.PastRetention()
	return slices.DeleteFunc(k.ownNeeds(s).Lost, func(n round.Number) bool { return slices.Contains(past, s.Rounds[n]) })
}

// sought returns the last lost round whose snapshot a node that has not been asked may still have, or 0.
func (k *Keeper) sought(s *rules.State) round.Number {
	if lost := k.lost(s); len(lost) > 0 && uint64(slices.Max(lost)) > k.lostEverywhere.Load() {
		return slices.Max(lost)
	}
	return 0
}

// noteLost ends that search once this node, or a keeper before it, has got all that any node has. An upgrade or a
// restore can leave such rounds with no fault, and they must not keep a node that dies later from being drained.
func (k *Keeper) noteLost(s *rules.State, others []source, hasAll bool) {
	last := round.Number(k.lostEverywhere.Load())
	for _, other := range others {
		last = max(last, min(other.LostEverywhere, s.Latest))
	}
	if hasAll && !k.Held().IsLost { // Otherwise a bank's snapshot may be on its way.
		last = max(last, k.sought(s))
	}
	k.lostEverywhere.Store(uint64(last))
}

// isAnyAway reports whether a node that cannot be asked may yet return with a snapshot.
func isAnyAway(s *rules.State) bool {
	return slices.ContainsFunc(s.Nodes, func(n round.Node) bool { return isAway(s, n) })
}

func isAway(s *rules.State, n round.Node) bool {
	return n.Down && !s.Revoked.Has(round.RevocationOfNode(n.Name))
}
