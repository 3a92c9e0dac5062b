package copies

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Collect asks an update's replicas what they have of it. The answer may be that it is not safe yet.
func (s *Service) Collect(ctx context.Context, n round.Number, q api.CopiesQuestion) (*api.Copies, error) {
	err := s.View.Check(ctx, func(state *rules.State) error {
		receipt, known := state.ReceiptOf(n, q.Bank)
		if _, isGivenUp := state.Gap(n); receipt == nil && known && n > state.Latest && !isGivenUp {
			return refusal.New(refusal.NotHeld, "%s has no receipt for round %d; commit first", q.Bank, n)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, _ := s.View.State()
	if entry := s.pendingEntry(n, q.Bank); entry != nil && !s.Blobs.IsHuge(state.Rounds[n]) {
		// The more banks wait, the less often each has the replicas asked.
		forOthers := time.Duration(len(state.PendingIn(entry.GroupID()))/maxBatch) * answerWithin
		state = s.awaitSums(ctx, entry, answerWithin+forOthers)
		// One mark may end hundreds of these waits, whose banks then share the replicas' signatures.
		if own, _ := state.ReceiptOf(n, q.Bank); own != nil && own.Digest == q.Digest && !state.IsPending(own) {
			if copies := s.statements(ctx, n, q, timing.SlowRetry); copies != nil {
				return copies, nil
			}
		}
	}
	began := time.Now()
	copies := s.askReplicas(ctx, n, q)
	// Behind a lost piece no replica signs for a receipt. The entry can still be saved, so that the round closes.
	if entry := s.pendingEntry(n, q.Bank); entry != nil && (copies.AreEnough() || s.lacksSavedPiece(n)) {
		s.saveByPieces(ctx, entry)
	}
	if copies.AreEnough() && time.Since(began) > timing.SlowRetry {
		copies = s.askReplicas(ctx, n, q) // The first to answer may have lost its disk while the last was waiting.
	}
	copies.IsPending = s.pendingEntry(n, q.Bank) != nil
	return copies, nil
}

// lacksSavedPiece reports whether this node can get a piece of a saved entry from nowhere.
func (s *Service) lacksSavedPiece(n round.Number) bool {
	state, _ := s.View.State()
	return slices.ContainsFunc(s.Fold.Lacks(state), func(lack api.Lack) bool {
		return lack.Round == n && s.pendingEntry(n, lack.Bank) == nil
	})
}

// pendingEntry returns a bank's entry if the view has it as pending, and otherwise nil.
func (s *Service) pendingEntry(n round.Number, bank round.Bank) *record.Receipt {
	state, _ := s.View.State()
	if entry, _ := state.ReceiptOf(n, bank); state.IsPending(entry) {
		return entry
	}
	return nil
}

// askReplicas returns as soon as it has heard enough, or there are other nodes to ask.
func (s *Service) askReplicas(ctx context.Context, n round.Number, asked ...api.CopiesQuestion) *api.Copies {
	bank := asked[0].Bank
	ctx, cancel := context.WithTimeout(ctx, api.MaxWait)
	defer cancel()
	state, _ := s.View.State()
	replicas := replicasOf(state, n, bank)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			now, headChanged := s.View.Head()
			if !reflect.DeepEqual(replicasOf(now, n, bank), replicas) {
				return
			}
			clock.Await(ctx, headChanged, nil, timing.Idle)
		}
	}()
	copies := &api.Copies{Asked: api.HashesOf(asked...), Held: []api.Held{}}
	ask := func(ctx context.Context, node round.Node) (*api.Held, error) { return s.ask(ctx, node, n, asked) }
	for answer := range peers.All(ctx, replicas, ask) {
		if answer.Err == nil && answer.Value.Node == replicas[answer.Index].Name {
			copies.Held = append(copies.Held, *answer.Value)
		}
		state, _ = s.View.State()
		copies.Held = slices.DeleteFunc(copies.Held, func(h api.Held) bool { return !state.IsSameRun(h.Node, h.Incarnation) })
		if copies.AreEnough() {
			return copies
		}
	}
	copies.Awaits = awaited(placementOf(state, n, bank), copies.Held)
	return copies
}

func (s *Service) ask(
	ctx context.Context, node round.Node, n round.Number, asked []api.CopiesQuestion,
) (*api.Held, error) {
	if node.Name == s.View.Self.Name {
		return s.Held(ctx, n, asked)
	}
	if node.Down { // It may only have a full disk, which still keeps what it has.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, answerWithin+timing.RoundTrip)
		defer cancel()
	}
	return s.Peers.Held(ctx, node, n, asked)
}

// placementOf has, for each shard, the nodes that must now keep a bank's update.
func placementOf(state *rules.State, n round.Number, bank round.Bank) []round.ReplicaSet {
	switch r := state.Rounds[n]; {
	case r == nil:
		return nil
	case r.Phase == round.Retired:
		return r.ResultReplicas
	default:
		return state.ReplicasFor(r, bank)
	}
}

// replicasOf lists those nodes. Of a round that is over, any node can say so.
func replicasOf(state *rules.State, n round.Number, bank round.Bank) []round.Node {
	placement := placementOf(state, n, bank)
	return slices.DeleteFunc(slices.Clone(state.Nodes), func(node round.Node) bool {
		return placement != nil && !slices.ContainsFunc(placement, func(r round.ReplicaSet) bool { return r.Has(node.Name) })
	})
}

func awaited(placement []round.ReplicaSet, answers []api.Held) (names []round.NodeName) {
	shardsAt := map[round.NodeName][]int{}
	for _, h := range answers {
		shardsAt[h.Node] = h.Shards
	}
	for shard, replicas := range placement {
		for _, name := range replicas {
			if !slices.Contains(names, name) && !slices.Contains(shardsAt[name], shard) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}
