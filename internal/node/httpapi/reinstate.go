package httpapi

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// checkNeverPublished refuses to abandon a round that the ledger has lost, if two nodes saw it publish. Banks may have
// fetched it. So its record is put back, with those of the later rounds that they saw publish.
func (s *Server) checkNeverPublished(ctx context.Context, state *rules.State, n round.Number) error {
	if !state.MayPublish(n) || state.Stopped() == nil && s.Node.View.Behind() == nil {
		return nil
	}
	status, err := s.Node.Status.Status(ctx)
	if err != nil {
		return err
	}
	last := publishedByTwo(status.Nodes)
	if last < n {
		return nil
	}
	for state.Latest < last {
		next := state.FirstNotGivenUp(state.Latest+1, last)
		state, err = s.reinstate(ctx, state, next)
		if err != nil {
			return refusal.New(refusal.BadRequest, "round %d was not abandoned, since two nodes saw it publish. The record "+
				"of round %d cannot be put back (%v): start every node and try again or, to give it up, run "+
				"'sealedsum recover' with --first-round, or 'sealedsum restore'", n, next, err)
		}
	}
	return refusal.New(refusal.BadRequest, "round %d was not abandoned, since two nodes saw it publish. The ledger has "+
		"its rounds back up to %d: see 'sealedsum status'", n, last)
}

// publishedByTwo returns the last round that two nodes know to have published. One could lie.
func publishedByTwo(nodes []api.NodeStatus) round.Number {
	seen := make([]round.Number, round.VouchersNeeded)
	for _, node := range nodes {
		if node.Health != nil {
			seen = append(seen, node.Health.Published)
		}
	}
	slices.Sort(seen)
	return seen[len(seen)-round.VouchersNeeded]
}

// reinstate returns a state in which round n has published.
func (s *Server) reinstate(ctx context.Context, state *rules.State, n round.Number) (*rules.State, error) {
	m, err := s.Node.Blobs.VouchedManifest(ctx, state, n)
	if err != nil {
		return nil, err
	}
	change, err := s.Node.View.Update(ctx, func(state *rules.State) (*rules.Change, error) {
		return state.Reinstate(m.Manifest)
	})
	if err != nil {
		return nil, err
	}
	if change != nil {
		s.Log.Error("put back a published round that the ledger had lost", "round", n)
	}
	state, err = s.Node.View.FreshRounds(ctx)
	if err == nil && state.Latest < n {
		err = refusal.New(refusal.Unavailable, "the ledger has gone back again")
	}
	return state, err
}
