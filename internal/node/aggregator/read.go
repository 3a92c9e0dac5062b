package aggregator

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Latest describes the latest published round. The answer is linearizable.
func (n *Node) Latest(ctx context.Context) (*api.RoundInfo, error) {
	state, err := n.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	if err := state.CheckLatest(); err != nil {
		return nil, err
	}
	r, err := retained(state, state.Latest)
	if err != nil {
		return nil, err
	}
	return infoOf(state, r), nil
}

// Round describes a round that has opened and has not expired.
func (n *Node) Round(ctx context.Context, number round.Number) (*api.RoundInfo, error) {
	state, err := n.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	r := state.Rounds[number]
	if r == nil {
		_, err := retained(state, number)
		return nil, err
	}
	return infoOf(state, r), nil
}

// retained returns a round whose results may be read.
func retained(s *round.State, number round.Number) (*round.Round, error) {
	if err := s.Readable(number); err != nil {
		return nil, err
	}
	if s.Rounds[number] == nil {
		return nil, refusal.New(refusal.Expired, "the aggregate of round %d is no longer kept; fetch the latest, round %d", number, s.Latest)
	}
	return s.Rounds[number], nil
}

func infoOf(s *round.State, r *round.Round) *api.RoundInfo {
	info := &api.RoundInfo{Round: r.Number, Phase: r.Phase, Key: r.Key, Placement: r.Placement}
	for _, node := range s.Nodes {
		info.Nodes = append(info.Nodes, api.Address{Name: node.Name, URL: node.URL, Down: node.Down})
	}
	return info
}

// Manifest returns a round's manifest as soon as the round is published. It
// says NotPublished only after waiting, and only if that was true at some
// moment of the call.
func (n *Node) Manifest(ctx context.Context, number round.Number, wait time.Duration) (*Manifest, error) {
	mark, until := n.Ledger.Now(), time.Now().Add(wait)
	state, err := n.view()
	if err != nil {
		return nil, err
	}
	for refusal.Is(state.Readable(number), refusal.NotPublished) && time.Now().Before(until) && ctx.Err() == nil {
		n.awaitHead(ctx, state, time.Until(until))
		state, _ = n.Ledger.State()
	}
	if refusal.Is(state.Readable(number), refusal.NotPublished) {
		if state, err = n.freshSince(ctx, mark); err != nil {
			return nil, err
		}
	}
	if err := state.Readable(number); err != nil {
		return nil, err
	}
	return n.manifest(ctx, state, number)
}

// Shard returns one part of one shard of a published round. Nothing else that
// is made of ciphertext ever leaves the cluster.
func (n *Node) Shard(ctx context.Context, number round.Number, index int, part api.Part) ([]byte, error) {
	var r *round.Round
	err := n.decide(ctx, func(s *round.State) (err error) {
		switch r, err = retained(s, number); {
		case err != nil:
			return err
		case index < 0 || index >= len(r.Results):
			return refusal.New(refusal.BadRequest, "round %d has no shard %d", number, index)
		case !r.Placement[index].Has(n.name):
			return refusal.New(refusal.Unavailable, "%s is not a replica of shard %d; ask for the placement again", n.name, index)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s, result := n.shard(shardID{number, index}), r.Results[index]
	if part == api.Sum {
		return n.obtain(ctx, file{s.shardID, results, result.Sum})
	}
	if data := s.cachedAggregate(result); data != nil {
		return data, nil
	}
	// Many banks ask at the same instant, and one read or repair serves them all.
	f := file{s.shardID, results, result.Aggregate}
	data, err, _ := n.building.Do(f.name(), func() (any, error) { return n.obtain(context.WithoutCancel(ctx), f) })
	return data.([]byte), err
}

func (s *shard) cachedAggregate(result round.Result) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.result == nil || *s.result != result {
		return nil
	}
	return s.cached
}
