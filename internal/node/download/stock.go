package download

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// With groups, a node serves shards that other nodes have made. If it fetched them only when banks asked, its
// request would share those nodes' links with hundreds of banks. So it fetches them first, and holds the manifest back meanwhile.

// maxStockWait is several times what that takes in a healthy cluster (journal/orderly-download.md).
// It is short enough that a bank does not give up on the node, if a peer has stopped.
const maxStockWait = 300 * time.Millisecond

// stock remembers which round's shards this node has begun to fetch.
type stock struct {
	mu    sync.Mutex
	round round.Number
	ready chan struct{} // closed when they are here, or maxStockWait has passed
}

// stockUp returns once this node has the shards that it serves of the latest round, or has waited long enough.
func (d *Service) stockUp(ctx context.Context, state *round.State, number round.Number) {
	r := state.Rounds[number]
	if r == nil || number != state.Latest || len(r.Groups) == 1 {
		return
	}
	d.stock.mu.Lock()
	if d.stock.round < number {
		d.stock.round, d.stock.ready = number, make(chan struct{})
		go d.fetchAll(context.WithoutCancel(ctx), r, d.stock.ready)
	}
	ready := d.stock.ready
	d.stock.mu.Unlock()
	select {
	case <-ready:
	case <-ctx.Done():
	}
}

func (d *Service) fetchAll(ctx context.Context, r *round.Round, ready chan struct{}) {
	done := sync.OnceFunc(func() { close(ready) })
	defer done()
	defer time.AfterFunc(maxStockWait, done).Stop()
	part := api.Aggregate
	if r.LowBits > 0 {
		part = api.Low
	}
	var reads sync.WaitGroup
	for index := range r.Results {
		if r.Serves(d.View.Self.Name, index) {
			reads.Go(func() { _, _ = d.read(ctx, r, index, part) }) // a reader who needs it will try again
		}
	}
	reads.Wait()
}
