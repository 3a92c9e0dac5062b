package blobs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// maxFetches bounds repair traffic, which competes with the banks'.
	maxFetches = 8
	// lateAfter is the least that one node may take before the next is asked as well.
	lateAfter = 750 * time.Millisecond
	// overtakenMemory is how long a node is asked last after another, or the timeout, has overtaken it.
	overtakenMemory = time.Minute
)

// fetcher gets files from other nodes.
type fetcher struct {
	self  round.NodeName
	peers Peers
	pace  *peers.Pace // may be nil
	slots chan struct{}
	// tooSlowAt is when a fetch last ran out of time.
	tooSlowAt atomic.Pointer[time.Time]

	mu          sync.Mutex
	overtakenAt map[round.NodeName]time.Time
}

// fetch is fetchFromAny within the limit on fetches.
func (x *fetcher) fetch(
	ctx context.Context, latest func() *rules.State, f File, names []round.NodeName,
) ([]byte, error) {
	select {
	case x.slots <- struct{}{}:
		defer func() { <-x.slots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return x.fetchFromAny(ctx, latest(), names, f)
}

// fetchFromAny gets a file from the first of some nodes that sends the right content.
func (x *fetcher) fetchFromAny(
	ctx context.Context, state *rules.State, names []round.NodeName, f File,
) ([]byte, error) {
	return x.askInTurn(ctx, state, names, f, func(ctx context.Context, peer round.Node) (data []byte, err error) {
		if f.kind == manifest {
			data, err = x.peers.ArchivedManifest(ctx, peer, f.Round)
		} else {
			data, err = x.peers.File(ctx, peer, f.Round, f.Index, f.hash)
		}
		if err != nil {
			return nil, err
		}
		if f.kind == manifest { // its hash does not cover the vouchers, and a copy without them must not end the search
			_, err = parseVouched(state, f.Round, data)
			return data, err
		}
		return data, f.check(state, data)
	})
}

// request asks one node for a file, and checks what it sends.
type request = peers.Call[[]byte]

// askInTurn asks some nodes in turn, until one sends the right content. It asks
// a second beside one that is late, so that a slow or stopped node holds nothing up.
func (x *fetcher) askInTurn(
	ctx context.Context, state *rules.State, names []round.NodeName, f File, ask request,
) ([]byte, error) {
	hedge := peers.Hedge{LateAfter: lateAfter, Pace: x.pace, AtOnce: 2, Overtaken: x.noteOvertaken}
	if r := state.Rounds[f.Round]; r != nil && !f.hasChecksum() {
		hedge.Bytes = shardBytes(r, f.Index)
	}
	data, err := peers.First(ctx, hedge, x.responsiveFirst(state, names),
		func(ctx context.Context, peer round.Node) ([]byte, error) { return x.fetchFrom(ctx, peer, ask) })
	if err != nil {
		return nil, fmt.Errorf("no node that answers holds %s (%w)", f.name(), err)
	}
	return data, nil
}

// shardBytes is about the size of a shard's piece or sum, or 0 if the round's record does not say.
func shardBytes(r *round.Round, shard int) int {
	if r.Params == nil || shard >= r.Shards() {
		return 0
	}
	return r.PieceBytes(shard)
}

func (x *fetcher) fetchFrom(ctx context.Context, peer round.Node, ask request) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, x.timeLimit(peer), errTooSlow)
	defer cancel()
	data, err := ask(ctx, peer)
	if context.Cause(ctx) == errTooSlow {
		x.tooSlowAt.Store(new(time.Now()))
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		x.noteOvertaken([]round.NodeName{peer.Name})
	}
	return data, err
}

var errTooSlow = errors.New("the file took too long")

// timeLimit is longer once a fetch has run out of time. The fetches on a slow link share it, so they could all be
// given up just before their end, again and again. A node that is down is more likely to have stopped.
func (x *fetcher) timeLimit(peer round.Node) time.Duration {
	const patient = 20 * timing.Transfer
	if at := x.tooSlowAt.Load(); at != nil && time.Since(*at) < patient && !peer.Down {
		return patient
	}
	return timing.Transfer
}

func (x *fetcher) noteOvertaken(names []round.NodeName) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, name := range names {
		x.overtakenAt[name] = time.Now()
	}
}

// responsiveFirst puts last the nodes that are likely to be late. Being marked
// down is not the only sign, since a disk may hang only for reads, or not for long.
func (x *fetcher) responsiveFirst(state *rules.State, names []round.NodeName) []round.Node {
	x.mu.Lock()
	defer x.mu.Unlock()
	var first, last []round.Node
	for i, name := range names {
		switch peer, known := state.Node(name); {
		case !known || name == x.self || slices.Index(names, name) < i:
		case peer.IsShunned() || time.Since(x.overtakenAt[name]) < overtakenMemory:
			last = append(last, peer)
		default:
			first = append(first, peer)
		}
	}
	return append(first, last...)
}
