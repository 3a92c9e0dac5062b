// Package peers has the three ways in which a node deals with several others. It asks them all at once,
// or it asks one after another until one succeeds, or it takes turns with them at a step that any could take.
// A [Pace] says when one of them is late.
//
// docs/failures.md says who suspects whom, after how long, and what follows.
package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/quorum"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Call asks one node something. It must return soon after ctx ends.
type Call[T any] func(ctx context.Context, node round.Node) (T, error)

// Answer is the outcome of one of the calls that [All] makes.
type Answer[T any] struct {
	// Index says who answered, by its place in the list.
	Index int
	Value T
	Err   error
}

// All asks some peers at once, and yields the answers as they come. The caller may stop once it
// knows enough, so that a stopped peer holds nothing up. The other calls then go on until ctx ends.
func All[P, T any](ctx context.Context, peers []P, ask func(context.Context, P) (T, error)) iter.Seq[Answer[T]] {
	return func(yield func(Answer[T]) bool) {
		answers := make(chan Answer[T], len(peers))
		for i, peer := range peers {
			go func() {
				value, err := ask(ctx, peer)
				answers <- Answer[T]{i, value, err}
			}()
		}
		for range peers {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// Survey waits for [All] the answers of some nodes, and returns them in the nodes' order.
// One that fails, or does not answer in time, gets nil.
func Survey[T any](ctx context.Context, nodes []round.Node, timeout time.Duration, ask Call[*T]) []*T {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	values := make([]*T, len(nodes))
	for answer := range All(ctx, nodes, ask) {
		if answer.Err == nil {
			values[answer.Index] = answer.Value
		}
	}
	return values
}

// Hedge says when [First] asks a further node beside those that have not answered.
type Hedge struct {
	// LateAfter is how long a node may take before the next is asked as well.
	LateAfter time.Duration
	// Pace, if set, may allow it longer, for an answer of about so many Bytes.
	Pace  *Pace
	Bytes int
	// AtOnce is the most calls that may be under way. It is at least 1.
	AtOnce int
	// Overtaken, if set, is told of the nodes that were asked before the one that succeeded, and had not answered.
	Overtaken func([]round.NodeName)
}

// maxShown is how many nodes' failures an error names.
const maxShown = 4

// First asks some nodes in order, and returns the first success. It asks the next as soon
// as one has failed or is late, so that a slow or stopped node holds nothing up.
//
// The error only describes the failures. It wraps none, so one node's refusal is never taken for that of all.
func First[T any](ctx context.Context, hedge Hedge, nodes []round.Node, ask Call[T]) (value T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pace, lacking := cmp.Or(hedge.Pace, Unmeasured()), 1
	var all, underWay []*Transfer
	defer func() { Settle(all) }()
	type call struct {
		*Transfer
		ctx  context.Context
		node round.Node
	}
	var failures []string
	poll := quorum.Poll[*call, T]{
		Order: func() iter.Seq[*call] {
			return func(yield func(*call) bool) {
				slices.Values(nodes)(func(node round.Node) bool {
					ctx, t := pace.Begin(ctx, node.Name, hedge.Bytes, hedge.LateAfter)
					t.way, all, underWay = inward, append(all, t), append(underWay, t)
					return yield(&call{t, ctx, node})
				})
			}
		},
		Ask: func(_ context.Context, c *call) (T, error) { return ask(c.ctx, c.node) },
		Take: func(c *call, answer T, err error) error {
			c.End(err)
			i := slices.Index(underWay, c.Transfer)
			if err == nil {
				hedge.noteOvertaken(underWay[:i])
				value, lacking = answer, 0
			}
			underWay, failures = slices.Delete(underWay, i, i+1), append(failures, fmt.Sprintf("%s: %v", c.Peer, err))
			return nil
		},
		Lacking:  func() int { return lacking },
		AtOnce:   hedge.AtOnce,
		TimeLeft: func(c *call, _ time.Duration) time.Duration { return c.TimeLeft() },
	}
	if poll.Run(ctx) == nil {
		return value, nil
	}
	failures = failures[:min(len(failures), maxShown)]
	if ctx.Err() != nil {
		failures = append(failures, ctx.Err().Error())
	}
	return value, errors.New(cmp.Or(strings.Join(failures, "; "), "there is no node to ask"))
}

func (h Hedge) noteOvertaken(transfers []*Transfer) {
	var names []round.NodeName
	for _, t := range transfers {
		names = append(names, t.Peer)
	}
	if h.Overtaken != nil {
		h.Overtaken(names)
	}
}

// Turns spreads out the nodes' attempts at a step that any of them could take, so that usually only one is made.
type Turns struct {
	// Length is how long each node has before the next one tries too.
	Length time.Duration
	// Most is how many turns a node waits at most, however large the cluster is.
	Most int
}

// Wait is how long a node leaves a step to those before it by name. It waits for none that is down or slow.
func (t Turns) Wait(nodes []round.Node, self round.NodeName) time.Duration {
	ahead := 0
	for _, node := range nodes {
		if node.Name < self && !node.IsShunned() {
			ahead++
		}
	}
	return time.Duration(min(ahead, t.Most)) * t.Length
}
