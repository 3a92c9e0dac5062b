package remote

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// maxDamaged is how often a piece or a shard may arrive damaged before the client
// stops blaming the network.
const maxDamaged = 3

// transfer is one upload or download: a request to one replica of each shard.
type transfer struct {
	*Cluster
	info atomic.Pointer[api.RoundInfo]
	// fetchInfo asks for the placement again, after a shard's replicas all failed.
	fetchInfo func(context.Context) (*api.RoundInfo, error)
	// refreshing is a lock. It is held across a call, which a mutex must not be: the
	// simulation's time stands still while anything waits for one.
	refreshing  chan struct{}
	cacheFailed atomic.Bool
}

func (c *Cluster) newTransfer(info *api.RoundInfo, fetchInfo func(context.Context) (*api.RoundInfo, error)) *transfer {
	t := &transfer{Cluster: c, fetchInfo: fetchInfo, refreshing: make(chan struct{}, 1)}
	t.info.Store(info)
	return t
}

func (t *transfer) allShards() []int {
	shards := make([]int, len(t.info.Load().Placement))
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// run calls do for each of the shards, a few at a time, and stops at the first error.
func (t *transfer) run(ctx context.Context, shards []int, w window, do func(context.Context, shardRequest) error) (failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		shardRequest
		took time.Duration
		err  error
	}
	// Every bank starts at another shard, which spreads the load.
	first := t.env.IntN(len(shards))
	s := newSchedule(t.info.Load(), slices.Concat(shards[first:], shards[:first]), t.firstReplica, w)
	for done := make(chan outcome); s.running > 0 || len(s.waiting) > 0; {
		if r, ok := s.next(t.info.Load().Placement); ok {
			go func() {
				start := t.env.Now()
				err := do(ctx, r)
				done <- outcome{r, t.env.Now().Sub(start), err}
			}()
			continue
		}
		o := <-done
		if o.err != nil && failure == nil {
			failure, s.waiting = o.err, nil
			cancel()
		}
		if s.finished(o.shardRequest, o.took) {
			t.nodes.closeIdle(o.node)
		}
	}
	return failure
}

// onReplica makes a call on one replica of a shard after another, until one gives
// a final answer.
func (t *transfer) onReplica(ctx context.Context, r shardRequest, call func(Node) error) error {
	for retry := t.backoff(); ; {
		info := t.info.Load()
		replicas := info.Placement[r.shard]
		// The chosen replica is tried first, and the standby last.
		if i := slices.Index(replicas[:], r.node); i > 0 {
			copy(replicas[1:i+1], replicas[:i])
			replicas[0] = r.node
		}
		failure := error(refusal.New(refusal.Unavailable, "no replica of shard %d is known", r.shard))
		for name := range t.nodes.healthyFirst(replicas[:]) {
			var final bool
			if final, failure = t.try(name, retry, call); final {
				return failure
			}
		}
		if err := retry.wait(ctx, failure); err != nil {
			return err
		}
		if err := t.refresh(ctx, info); err != nil {
			return err
		}
	}
}

// refresh replaces a stale placement, unless another request has just done so.
func (t *transfer) refresh(ctx context.Context, stale *api.RoundInfo) error {
	t.refreshing <- struct{}{}
	defer func() { <-t.refreshing }()
	if t.info.Load() != stale {
		return nil
	}
	info, err := t.fetchInfo(ctx)
	if err != nil {
		return err
	}
	if len(info.Placement) != len(stale.Placement) {
		return refusal.New(refusal.VerificationFailed, "round %d changed its number of shards; tell the operator", stale.Round)
	}
	// The first ticket is kept, so that an upload does not lose its place in the queue.
	info.Ticket = stale.Ticket
	t.info.Store(info)
	return nil
}
