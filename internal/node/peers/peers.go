// Package peers has the three ways in which a node deals with several others. It asks them all at once,
// or it asks one after another until one succeeds, or it takes turns with them at a step that any could take.
// A [Pace] says when one of them is late.
//
// docs/failures.md says who suspects whom, after how long, and what follows.
package peers

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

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
func First[T any](ctx context.Context, hedge Hedge, untried []round.Node, ask Call[T]) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if hedge.Pace == nil {
		hedge.Pace = Unmeasured()
	}
	type answer struct {
		from  round.NodeName
		value T
		err   error
	}
	answers := make(chan answer, len(untried))
	var all, underWay []*Transfer
	defer func() { Settle(all) }()
	var failures []string
	for len(untried)+len(underWay) > 0 && ctx.Err() == nil {
		var newest *Transfer
		if len(untried) > 0 && len(underWay) < hedge.AtOnce {
			node := untried[0]
			var callCtx context.Context
			callCtx, newest = hedge.Pace.Begin(ctx, node.Name, hedge.Bytes, hedge.LateAfter)
			newest.way = inward
			untried, all, underWay = untried[1:], append(all, newest), append(underWay, newest)
			go func() {
				value, err := ask(callCtx, node)
				answers <- answer{node.Name, value, err}
			}()
		}
		a, isAnswered := awaitUnlessLate(ctx, answers, newest)
		if !isAnswered {
			continue
		}
		i := slices.IndexFunc(underWay, func(t *Transfer) bool { return t.Peer == a.from })
		underWay[i].End(a.err)
		if a.err == nil {
			hedge.noteOvertaken(underWay[:i])
			return a.value, nil
		}
		underWay = slices.Delete(underWay, i, i+1)
		failures = append(failures, fmt.Sprintf("%s: %v", a.from, a.err))
	}
	var none T
	failures = failures[:min(len(failures), maxShown)]
	if ctx.Err() != nil {
		failures = append(failures, ctx.Err().Error())
	}
	if len(failures) == 0 {
		return none, errors.New("there is no node to ask")
	}
	return none, errors.New(strings.Join(failures, "; "))
}

// awaitUnlessLate returns the next answer, unless ctx ends first or the transfer is late. That may be nil.
func awaitUnlessLate[T any](ctx context.Context, answers <-chan T, t *Transfer) (none T, isAnswered bool) {
	for {
		var look <-chan time.Time
		if t != nil {
			left := t.TimeLeft()
			if left == 0 {
				return none, false
			}
			look = time.After(left)
		}
		select {
		case a := <-answers:
			return a, true
		case <-ctx.Done():
			return none, false
		case <-look:
		}
	}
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
		if node.Name < self && !node.Down && !node.Slow {
			ahead++
		}
	}
	return time.Duration(min(ahead, t.Most)) * t.Length
}
