package blobs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// maxFetches bounds repair traffic, which competes with the banks'.
	maxFetches = 4
	// timeoutMemory is how long a node that let a fetch time out is asked last.
	timeoutMemory = 10 * timing.Transfer
)

// fetcher gets files from other nodes.
type fetcher struct {
	self  round.NodeName
	peers Peers
	slots chan struct{}

	mu         sync.Mutex
	timedOutAt map[round.NodeName]time.Time
}

// fetch gets a piece or a result from a replica of its shard, present or former.
func (x *fetcher) fetch(ctx context.Context, latest func() *round.State, f File) ([]byte, error) {
	select {
	case x.slots <- struct{}{}:
		defer func() { <-x.slots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	state := latest()
	r := state.Rounds[f.Round]
	if r == nil {
		return nil, fmt.Errorf("round %d is gone", f.Round)
	}
	// The hash decides whom to ask first, which shares the work evenly.
	replicas := slices.Clone(r.Placement[f.Index][:])
	if f.hash[0]%2 == 1 {
		slices.Reverse(replicas)
	}
	return x.fetchFromAny(ctx, state, append(replicas, r.Former...), f)
}

// fetchFromAny asks some nodes in turn, until one sends the right content.
func (x *fetcher) fetchFromAny(ctx context.Context, state *round.State, names []round.NodeName, f File) ([]byte, error) {
	var failures []string
	for _, peer := range x.responsiveFirst(state, names) {
		data, err := x.fetchFrom(ctx, peer, f)
		if err == nil {
			err = f.check(state, data)
		}
		if err == nil {
			return data, nil
		}
		failures = append(failures, fmt.Sprintf("%s: %v", peer.Name, err))
	}
	const maxShown = 4
	return nil, fmt.Errorf("no node that answers holds %s (%s)", f.name(), strings.Join(failures[:min(len(failures), maxShown)], "; "))
}

func (x *fetcher) fetchFrom(ctx context.Context, peer round.Node, f File) (data []byte, err error) {
	call, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	if f.kind == manifest {
		data, err = x.peers.ArchivedManifest(call, peer, f.Round)
	} else {
		data, err = x.peers.File(call, peer, f.Round, f.Index, f.hash)
	}
	if call.Err() != nil && ctx.Err() == nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.timedOutAt[peer.Name] = time.Now()
	}
	return data, err
}

// responsiveFirst puts last the nodes that may take the whole timeout. Being marked
// down is not the only sign, since a disk may hang only for reads, or not for long.
func (x *fetcher) responsiveFirst(state *round.State, names []round.NodeName) []round.Node {
	x.mu.Lock()
	defer x.mu.Unlock()
	var first, last []round.Node
	for _, name := range names {
		switch peer, known := state.Node(name); {
		case !known || name == x.self:
		case peer.Down || time.Since(x.timedOutAt[name]) < timeoutMemory:
			last = append(last, peer)
		default:
			first = append(first, peer)
		}
	}
	return append(first, last...)
}
