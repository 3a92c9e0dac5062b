// Package overview works out what an operator wants to know: who is in, who is
// straggling, which replicas are well, and whether the round will make its
// deadline. The status page and `sealedsum status --watch` only draw it.
//
// Each node remembers a little of what banks sent it. When somebody looks, one
// node asks all the others and adds it up. When nobody looks, nothing is sent.
package overview

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/status"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// maxCacheAge is how long one survey serves every viewer.
	maxCacheAge   = 1500 * time.Millisecond
	surveyTimeout = 1500 * time.Millisecond
	sampleEvery   = timing.ProbeEvery
	// quietSampleEvery applies to a round without receipts, whose tally is a flat line.
	quietSampleEvery = 10 * time.Second
)

// Config is all that a Watcher needs.
type Config struct {
	Node *aggregator.Node
	// Health is the node's account of itself.
	Health func() *api.Health
	// Ask calls Activity on another node.
	Ask func(context.Context, round.Node) (*api.Activity, error)
}

// Watcher is one node's source of overviews.
type Watcher struct {
	Config
	recorder recorder
	cache    cache
}

// Run follows the receipts until ctx ends, so that a page opened late in a
// round shows all of it.
func (w *Watcher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		state, _ := w.Node.View.State()
		if r := state.Current(); r != nil && w.Node.View.Joined() {
			w.recorder.tally(r.Number, api.Tally{AtS: seconds(w.Node.Control.RoundAge(state)), Receipts: state.ReceiptCount(r)})
		}
		w.Node.View.Ledger.Activity().Sleep(ctx, sampleEvery, quietSampleEvery)
	}
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

// Track notes one request of a bank's upload to round n. The caller calls done
// at its end, with the size of the piece that it stored or 0.
func (w *Watcher) Track(n round.Number, bank round.Bank) (done func(pieceBytes int64)) {
	// The number is the bank's claim, and must not turn the recorder to a round
	// that has yet to open.
	if state, _ := w.Node.View.State(); n > state.Newest {
		return func(int64) {}
	}
	u := w.recorder.start(time.Now(), n, bank)
	return func(pieceBytes int64) { w.recorder.end(time.Now(), u, pieceBytes) }
}

// Activity is this node's part of an overview.
func (w *Watcher) Activity() *api.Activity {
	state, _ := w.Node.View.State()
	a := w.recorder.activity(time.Now(), state)
	a.Health = w.Health()
	return a
}

// Overview describes the cluster, with or without the ledger. The caller must
// not change the result.
func (w *Watcher) Overview() *api.Overview { return w.cache.get(w.build) }

func (w *Watcher) build() *api.Overview {
	state, _ := w.Node.View.State()
	nodes := state.Nodes
	if len(nodes) == 0 {
		nodes = []round.Node{w.Node.View.Self}
	}
	if _, stale := w.Node.View.OutOfTouch(); !stale && status.UnfollowedGroups(state) != nil {
		// The page never waits for the ledger. A count that comes too late serves the next overview.
		go func() { _ = w.Node.Status.Recount(context.Background()) }()
	}
	activities := w.survey(nodes)
	// Banks that got their receipts during the survey are in nobody's uploads.
	state, _ = w.Node.View.State()
	statuses := status.Unsurveyed(nodes)
	for i, a := range activities {
		statuses[i].Health = a.Health
	}
	o := &api.Overview{
		Status:   *w.Node.Status.Describe(state, statuses),
		Node:     w.Node.View.Self.Name,
		Progress: w.recorder.progress(state.Newest),
	}
	fill(o, state, activities)
	if age, stale := w.Node.View.OutOfTouch(); stale {
		markUnknown(o, state, age)
	}
	return o
}

// survey gives an empty Activity for a node that does not answer.
func (w *Watcher) survey(nodes []round.Node) []api.Activity {
	ask := func(ctx context.Context, node round.Node) (*api.Activity, error) {
		if node.Name == w.Node.View.Self.Name {
			return w.Activity(), nil
		}
		return w.Ask(ctx, node)
	}
	activities := make([]api.Activity, len(nodes))
	for i, activity := range peers.Survey(context.Background(), nodes, surveyTimeout, ask) {
		if activity != nil {
			activities[i] = *activity
		}
	}
	return activities
}

// cache makes any number of viewers cost as much as one.
type cache struct {
	mu       sync.Mutex
	overview *api.Overview
	builtAt  time.Time
}

func (c *cache) get(build func() *api.Overview) *api.Overview {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.overview == nil || time.Since(c.builtAt) >= maxCacheAge {
		c.overview = build()
		c.builtAt = time.Now()
	}
	return c.overview
}
