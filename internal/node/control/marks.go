package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node has two marks (journal/stand-ins.md):
//
//   - It is quiet at once if most jurors find it away. If only some working nodes do, as across a cut, that must last,
//     and three others must be left. With three left, it is also quiet if most find its link slow (links.go).
//     It works again once it has been fit for its probation, or is needed.
//   - It is down once most jurors have found it unfit for replace_after, and up as soon as most do not.

const (
	// cutAfter is how long two working nodes must have missed a third before it sits out for their sake.
	cutAfter = 2 * time.Second
	// longestHoldUp is the usual replace_after. A longer one saves the moving of files, and must not stop the rounds.
	longestHoldUp = 10 * time.Second
	// majorityHeadStart is ample for most nodes to mark the rest, if they are only cut off from those.
	majorityHeadStart = 2 * longestHoldUp
)

// history says since when each thing has been true of one run of a neighbour. The zero time says that it is not.
type history struct {
	incarnation uint64
	// These are by this node's own probes.
	fitSince, failingSince time.Time
	// These are by the jury.
	unfitSince, cutSince time.Time
}

// since begins, continues or ends a spell.
func since(spell *time.Time, isSo bool, now time.Time) {
	if *spell = cmp.Or(*spell, now); !isSo {
		*spell = time.Time{}
	}
}

func hasLasted(spell time.Time, d time.Duration) bool {
	return !spell.IsZero() && time.Since(spell) >= d
}

// review puts a neighbour's marks in line with what this node has found at some time, if the jury agrees.
func (c *Controller) review(ctx context.Context, node round.Node, own api.Finding, at time.Time, h *history) {
	mayBeStarting := h.incarnation != node.Incarnation
	if mayBeStarting {
		*h = history{incarnation: node.Incarnation}
	}
	since(&h.fitSince, isFit(own), time.Now())
	since(&h.failingSince, !isFit(own), at)
	state, _ := c.View.Head()
	isDueBack := node.Quiet && isFit(own) && (hasLasted(h.fitSince, rules.Probation(node)) || !state.CanSpare())
	// One that was only full may have failed in another way since, and is then timed like a node that is up.
	isWorse := !isFit(own) && (!node.Down || node.Full && !own.IsFull)
	if !isWorse && !isDueBack && !(node.Down && isUp(own)) {
		h.unfitSince, h.cutSince = time.Time{}, time.Time{}
		return
	}
	v := c.askJury(ctx, node)
	state, _ = c.View.Head()
	me, _ := state.Node(c.self)
	v.mayDoWithoutMost = hasLasted(h.failingSince, majorityHeadStart) && !me.Down && !me.Quiet
	since(&h.unfitSince, isWorse && v.mostFind(isUnfit, node), at)
	since(&h.cutSince, isWorse && v.accusers(state, node) >= 2, time.Now())
	if isWorse && !mayBeStarting {
		c.setAside(ctx, v, hasLasted(h.cutSince, cutAfter))
	}
	if node.Down && isUp(own) {
		c.mark(ctx, v.those(func(n round.Node) bool { return v.mostFind(isUp, n) }), false)
	}
	if isDueBack {
		c.takeBack(ctx, v)
	}
	if state, _ = c.View.Head(); hasLasted(h.unfitSince, downAfter(state, node.Name)) {
		// Those that fell quiet in the same step go with it.
		nodes := v.those(func(n round.Node) bool {
			return v.mostFind(isUnfit, n) && (n.Name == node.Name || n.Quiet && n.QuietAt == node.QuietAt)
		})
		for i, n := range nodes {
			nodes[i].Full = v.mostFind(isFull, n)
		}
		c.mark(ctx, nodes, true)
	}
}

// downAfter is replace_after, unless rounds or a drain may be waiting for the node.
func downAfter(s *rules.State, name round.NodeName) time.Duration {
	node, _ := s.Node(name)
	if node.Quiet && s.CanSpare() && !slices.ContainsFunc(s.Nodes, func(n round.Node) bool { return n.Draining }) {
		return s.Settings.ReplaceAfter
	}
	return min(s.Settings.ReplaceAfter, longestHoldUp)
}

// mayBecomeQuiet is false for a node that has never started. It is probably about to, with the rest.
func mayBecomeQuiet(n round.Node) bool { return !n.Quiet && !n.Down && n.Incarnation > 0 }

// setAside marks the accused quiet, and reports whether the verdict calls for that.
func (c *Controller) setAside(ctx context.Context, v *verdict, isCut bool) bool {
	var nodes []round.Node
	change, _ := c.View.Attempt(ctx, "set a node aside", func(s *rules.State) (*rules.Change, error) {
		nodes = v.those(func(n round.Node) bool { return mayBecomeQuiet(n) && v.mostFind(isAway, n) })
		if nodes == nil && isCut { // Each side accuses the other. Once one is marked, its word no longer counts.
			nodes = v.those(func(n round.Node) bool { return mayBecomeQuiet(n) && v.accusers(s, n) >= 2 })
			if !s.CanSpare(nodes...) {
				nodes = nil
			}
		}
		slow := v.those(func(n round.Node) bool { return mayBecomeQuiet(n) && v.mostFind(isSlow, n) })
		if len(slow) > len(nodes) && s.MayRest(slow) {
			nodes = slow
		}
		return s.MarkQuiet(nodes, c.View.AgreedNow()), nil
	})
	c.logMarks(change, nodes, "quiet", true, "why", v.why())
	return nodes != nil
}

// takeBack clears that mark. A node that sits out cannot tell whether the working ones reach another.
func (c *Controller) takeBack(ctx context.Context, v *verdict) {
	// One that sits out for being slow is fit. It stays out until it is quick again, or has been marked slow.
	var nodes, slow []round.Node
	if state, _ := c.View.Head(); state.CanSpare() {
		isExcused := func(n round.Node) bool { return n.Slow || !v.mostFind(isFit, n) }
		slow = c.failing(ctx, slices.DeleteFunc(slices.Clone(v.accused), isExcused))
	}
	for _, n := range slow {
		// A jury has found the same, and more trials would only fill its link.
		if c.linkTrials.foundSlow(n.Name, longestHoldUp) {
			rule := func(s *rules.State) (*rules.Change, error) { return s.MarkSlow(n.Name, n.Incarnation, true), nil }
			change, _ := c.View.Attempt(ctx, "mark a node", rule)
			c.logMarks(change, []round.Node{n}, "slow", true)
		}
	}
	change, _ := c.View.Attempt(ctx, "take a node back", func(s *rules.State) (*rules.Change, error) {
		me, _ := s.Node(c.self)
		nodes = v.those(func(n round.Node) bool {
			isWelcome := !me.Quiet && v.accusers(s, n) == 0 && n.Lapses <= v.accused[0].Lapses &&
				!slices.Contains(namesOf(slow), n.Name)
			return v.mostFind(isFit, n) && (isWelcome || !s.CanSpare())
		})
		return s.ClearQuiet(nodes), nil
	})
	c.logMarks(change, nodes, "quiet", false)
}

func (c *Controller) mark(ctx context.Context, nodes []round.Node, down bool) {
	rule := func(s *rules.State) (*rules.Change, error) { return s.MarkAll(nodes, down), nil }
	change, _ := c.View.Attempt(ctx, "mark a node", rule)
	c.logMarks(change, nodes, "down", down)
}

func (c *Controller) logMarks(change *rules.Change, nodes []round.Node, marks ...any) {
	for _, node := range nodes {
		if change != nil {
			c.Log.Warn("marked a node", append([]any{"other", node.Name}, marks...)...)
		}
	}
}
