package witness

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A round can have both its vouchers and a signed order to abandon it, and a forger can show each node either.
// So a node asks the others before it first calls a round abandoned. One that has called it published says so,
// and the rest will not call it that afterwards.

// keptFates bounds each list of rounds.
const keptFates = 256

// roundList has the rounds that were last added.
type roundList []round.Number

func (l roundList) with(n round.Number) roundList {
	if slices.Contains(l, n) {
		return l
	}
	return append(l[max(len(l)+1-keptFates, 0):], n)
}

type fates struct {
	asking singleflight.Group

	mu sync.Mutex
	// published and abandoned are what this process has told readers.
	published, abandoned roundList
	givenUpBy            map[round.NodeName]givenUp
}

// givenUp has the rounds that another node may have called abandoned.
type givenUp struct {
	rounds roundList
	by     identity.Identity
}

// MayCallPublished must return nil before a reader is told that round n has published.
func (w *Service) MayCallPublished(n round.Number) error {
	f, revoked := &w.fates, w.View.FirstState().Revoked
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Contains(f.published, n) {
		return nil
	}
	var against []round.NodeName
	for name, said := range f.givenUpBy {
		if slices.Contains(said.rounds, n) && !revoked.Bars(said.by) && !w.isRevoked(name) {
			against = append(against, name)
		}
	}
	if len(against) > 0 {
		return refusal.New(refusal.Unavailable, "%s has heard from %s that round %d was abandoned, and the ledger says "+
			"that it has published; tell the operator", w.self, slices.Min(against), n)
	}
	f.published = f.published.with(n)
	return nil
}

// hearGivenUp reports whether this node has seen or called round n published. If not, it never will call it that.
func (w *Service) hearGivenUp(from round.NodeName, by identity.Identity, n round.Number) (hasPublished bool) {
	f := &w.fates
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Contains(f.published, n) || n == w.SawPublished() {
		return true
	}
	if state, _ := w.View.State(); n < w.SawPublished() && state.Readable(n) == nil {
		return true
	}
	said := f.givenUpBy[from]
	if w.View.FirstState().Revoked.Bars(said.by) {
		said.rounds = nil
	}
	f.givenUpBy[from] = givenUp{said.rounds.with(n), by}
	return false
}

// MayCallAbandoned must return nil before a reader is told that round n, which a state gives up, will never publish.
func (w *Service) MayCallAbandoned(ctx context.Context, state *rules.State, n round.Number) error {
	if _, isOrdered := state.Gaps.Of(n); !isOrdered {
		return nil // Only the head speaks of a restore, and no reader believes that.
	}
	f := &w.fates
	f.mu.Lock()
	isSettled := slices.Contains(f.abandoned, n)
	f.mu.Unlock()
	if isSettled || n < state.ResumedAt { // A restore may lose a round that has published.
		return nil
	}
	select {
	case answer := <-f.asking.DoChan(fmt.Sprint(n), func() (any, error) {
		return nil, w.askIfPublished(context.WithoutCancel(ctx), n)
	}):
		return answer.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *Service) askIfPublished(ctx context.Context, n round.Number) error {
	objection := func(name round.NodeName) error {
		return refusal.New(refusal.Unavailable,
			"%s says that it saw round %d published, and the ledger now denies that; tell the operator", name, n)
	}
	if w.hearGivenUp(w.self, identity.Identity{}, n) {
		return objection(w.self)
	}
	nodes := w.toAsk()
	answers := w.ask(ctx, nodes, &api.Inquiry{Word: w.ownWord(), Orders: w.Orders.End(), GivenUp: n})
	if i := slices.IndexFunc(answers, func(a *api.Testimony) bool { return a != nil && a.HasPublished }); i >= 0 {
		return objection(nodes[i].Name)
	}
	if !w.roll(nodes, answers).MaySign() {
		return refusal.New(refusal.Unavailable,
			"%s hears too few nodes to be sure that round %d has not published; try another node", w.self, n)
	}
	f := &w.fates
	f.mu.Lock()
	defer f.mu.Unlock()
	f.abandoned = f.abandoned.with(n)
	return nil
}
