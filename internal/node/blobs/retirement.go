package blobs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Any node can write that a round has retired, and name any replicas. So a node asks those
// itself, before it deletes the round's pieces and sums or lets a bank delete its ciphertext.

// retirements has what came of that for each retained round.
type retirements struct {
	asking singleflight.Group

	mu     sync.Mutex
	rounds map[round.Number]retirement
}

type retirement struct {
	isProven bool
	askedAt  time.Time
	// copies is what countCopies gave.
	copies []custody.Disks
}

// HeldResults gives another node the hashes of the sums and aggregates of a round that are sound on this disk.
// That goes by its last reads. If reread names a shard, it speaks only of that one, and reads it first.
func (s *Store) HeldResults(n round.Number, reread *int) []round.Hash {
	held, r := []round.Hash{}, s.state().Rounds[n]
	for index := 0; r != nil && index < r.Shards(); index++ {
		for _, f := range s.resultFilesOf(r, index) {
			if (reread == nil || index == *reread && s.isSoundNow(f)) && !s.isShedding(f) && s.Holds(f) {
				held = append(held, f.hash)
			}
		}
	}
	return held
}

// IsOver reports whether this node has more than the ledger's word that no update of round n can be
// needed again. It may ask other nodes, and gives up when ctx ends.
func (s *Store) IsOver(ctx context.Context, state *rules.State, n round.Number) bool {
	r, all := state.Rounds[n], &s.retirements
	if r == nil {
		return await[bool](ctx, all.asking.DoChan(fmt.Sprint("gone ", n), func() (any, error) {
			return s.isProvenGone(state, n), nil
		}))
	}
	return s.IsKnownOver(state, n) || r.Phase == round.Retired && areAllReplaced(s.recentCopies(ctx, state, r))
}

func areAllReplaced(copies []custody.Disks) bool {
	return len(copies) > 0 && !slices.ContainsFunc(copies, func(d custody.Disks) bool { return !d.MayReplace() })
}

// recentCopies is countCopies, unless that has ended within the last second. It returns nil if ctx ends first.
// Nothing is deleted on an older answer, since those disks may have been lost.
func (s *Store) recentCopies(ctx context.Context, state *rules.State, r *round.Round) []custody.Disks {
	all := &s.retirements
	all.mu.Lock()
	last := all.rounds[r.Number]
	all.mu.Unlock()
	if time.Since(last.askedAt) < timing.SlowRetry {
		return last.copies
	}
	return await[[]custody.Disks](ctx, all.asking.DoChan(fmt.Sprint(r.Number), func() (any, error) {
		copies := s.countCopies(context.WithoutCancel(ctx), state, r, nil)
		all.mu.Lock()
		defer all.mu.Unlock()
		maps.DeleteFunc(all.rounds, func(other round.Number, _ retirement) bool { return state.Rounds[other] == nil })
		all.rounds[r.Number] = retirement{all.rounds[r.Number].isProven || areAllReplaced(copies), time.Now(), copies}
		return copies, nil
	}))
}

// IsKnownOver reports whether IsOver would say yes without asking anybody.
func (s *Store) IsKnownOver(state *rules.State, n round.Number) bool {
	r, all := state.Rounds[n], &s.retirements
	all.mu.Lock()
	defer all.mu.Unlock()
	return r != nil && r.Phase == round.Retired && all.rounds[n].isProven
}

func await[T any](ctx context.Context, answer <-chan singleflight.Result) (none T) {
	select {
	case a := <-answer:
		return a.Val.(T)
	case <-ctx.Done():
		return none
	}
}

// arePiecesSpare reports whether a retired round's pieces may go although not every replica has answered,
// as when one has died or is beyond a cut. The disk would fill otherwise. Each shard's result must be on this disk,
// or on two others by their own word, and on three others if it should be here.
func (s *Store) arePiecesSpare(state *rules.State, r *round.Round) bool {
	results, isVouchedFor := s.vouchedResults(context.Background(), state, r.Number)
	// The others are asked last, since this disk may be slow.
	own, copies := r.ShardsOf(s.self), s.recentCopies(context.Background(), state, r)
	for index, result := range results {
		isLacking := slices.ContainsFunc(Shard{r.Number, index}.resultFiles(result), func(f File) bool { return !s.Holds(f) })
		if isLacking && (index >= len(copies) || !copies[index].MayReplace() &&
			(slices.Contains(own, index) || !copies[index].SurviveOneLoss())) {
			return false
		}
	}
	return isVouchedFor
}

// countCopies returns, for each shard, the nodes that say that they hold the result that two have vouched for.
// It returns nil if it cannot find their vouchers. If reread names a shard, it asks only that one's replicas.
func (s *Store) countCopies(
	ctx context.Context, state *rules.State, r *round.Round, reread *int,
) (copies []custody.Disks) {
	results, isVouchedFor := s.vouchedResults(ctx, state, r.Number)
	if !isVouchedFor {
		return nil
	}
	for range results {
		copies = append(copies, custody.Disks{})
	}
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(node round.Node) bool {
		return len(r.ShardsOf(node.Name)) == 0 || state.Revoked.Has(round.RevocationOfNode(node.Name))
	})
	patience := timing.ProbeTimeout
	if reread != nil {
		nodes = slices.DeleteFunc(nodes, func(node round.Node) bool { return !r.ResultReplicas[*reread].Has(node.Name) })
		patience = timing.Transfer
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for answer := range peers.All(ctx, nodes, func(ctx context.Context, node round.Node) ([]round.Hash, error) {
		if node.Name == s.self {
			return s.HeldResults(r.Number, reread), nil
		}
		return s.fetcher.peers.HeldResults(ctx, node, r.Number, reread)
	}) {
		for index, result := range results {
			hasBoth := slices.Contains(answer.Value, result.Sum) && slices.Contains(answer.Value, result.Aggregate)
			if answer.Err == nil && hasBoth {
				copies[index].Add(nodes[answer.Index].Name, false)
			}
		}
	}
	// One that has restarted while the others were answering may have another disk.
	now := s.state()
	for _, disks := range copies {
		maps.DeleteFunc(disks, func(name round.NodeName, _ bool) bool {
			asked, _ := state.Node(name)
			return !now.IsSameRun(name, asked.Incarnation)
		})
	}
	return copies
}

// vouchedResults reads a round's manifest, and leaves the cache to those that banks ask for.
func (s *Store) vouchedResults(ctx context.Context, state *rules.State, n round.Number) ([]round.Result, bool) {
	if m := s.manifests.get(n); m != nil {
		return m.Shards, true
	}
	data, err := s.findManifest(ctx, state, n)
	if err != nil {
		return nil, false
	}
	m, err := parseVouched(state, n, data)
	if err != nil {
		return nil, false
	}
	return m.Shards, true
}
