package httpapi

import (
	"context"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// tipToGiveUp is the tip for an order that gives up the round under way. The ledger may only have lost that round's
// publication. That must be found out before the operator signs, since a forger can file whatever has been signed.
func (s *Server) tipToGiveUp(c *call) error {
	healths := s.Node.Status.Healths(c.Context())
	state, err := s.Node.View.FreshRounds(c.Context())
	if err == nil {
		err = c.checkRevoked(state)
	}
	if err == nil {
		state, err = s.reinstatePublished(c.Context(), state, healths)
	}
	if err != nil {
		return err
	}
	number, _ := strconv.ParseUint(c.URL.Query().Get("abandon"), 10, 64)
	n := round.Number(number)
	if _, isGivenUp := state.Gap(n); n != 0 && n <= state.Latest && !isGivenUp {
		return refusal.New(refusal.BadRequest, "%s: it has published, and the ledger has its rounds up to %d",
			refusal.From(policy.CannotAbandon(n)).Message, state.Latest)
	}
	return s.tip(c)
}

// reinstatePublished puts back the record of the newest round if a node saw it publish, with those of any later ones,
// since banks may have fetched them. One node's word will do for that, as each needs a manifest that two have signed.
// Without a manifest, it takes two to keep the round from being given up.
func (s *Server) reinstatePublished(
	ctx context.Context, state *rules.State, healths []*api.Health,
) (*rules.State, error) {
	n := state.Newest
	byOne, byTwo := lastPublished(healths)
	for isLost := state.MayPublish(n) && n <= byOne; isLost && state.Latest < byOne; {
		next := state.FirstNotGivenUp(state.Latest+1, byOne)
		after, err := s.reinstate(ctx, state, next)
		if err != nil && max(n, next) <= byTwo {
			return nil, refusal.New(refusal.BadRequest, "round %d was not given up, since two nodes saw it publish. The "+
				"record of round %d cannot be put back (%v): start every node and try again or, to give it up, run "+
				"'sealedsum recover' with --first-round, or 'sealedsum restore'", n, next, err)
		}
		if err != nil {
			break
		}
		state = after
	}
	return state, nil
}

// lastPublished returns the last round that any node knows to have published, and the last that two do.
func lastPublished(healths []*api.Health) (byOne, byTwo round.Number) {
	seen := make([]round.Number, round.VouchersNeeded)
	for _, health := range healths {
		if health != nil {
			seen = append(seen, health.Published)
		}
	}
	slices.Sort(seen)
	return seen[len(seen)-1], seen[len(seen)-round.VouchersNeeded]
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
