package remote

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Two nodes sign a round's result before it publishes. So no signature shows that it did publish, that it is the
// latest, or that it has expired. A reader takes each of those from two nodes, of which one is honest.

// word is what one node says, or the refusal that it gives instead.
type word[T any] struct {
	value   T
	refused error
}

// seconding is a question whose answer, or refusal, counts once a node gives it as another last did.
type seconding[T any] struct {
	what string
	ask  func(context.Context, Node) (T, error)
	// learn, if set, is given each answer. Unlike ask, it never runs after the question has ended.
	learn   func(round.NodeName, T)
	areSame func(a, b T) bool
	// first, if set, is a node that has said firstWord already.
	first     round.NodeName
	firstWord word[T]
}

func (q seconding[T]) agree(a, b word[T]) bool {
	if a.refused != nil || b.refused != nil {
		return a.refused != nil && refusal.Is(b.refused, refusal.From(a.refused).Code)
	}
	return q.areSame(a.value, b.value)
}

func (q seconding[T]) run(ctx context.Context, c *Cluster) (T, error) {
	heard := map[round.NodeName]word[T]{}
	var p *poll[T]
	var agreed *word[T]
	take := func(from round.NodeName, value T, refused error) {
		said := word[T]{value, refused}
		for other, its := range heard {
			if other != from && q.agree(its, said) {
				agreed = &said
			}
		}
		heard[from], p.failure = said, errUnconfirmed(q.what, from)
		p.retry.refused = p.failure
		if refused == nil && q.learn != nil {
			q.learn(from, value)
		}
	}
	ask := func(ctx context.Context, _ round.NodeName, node Node) (T, error) {
		return unlessStalled(ctx, node, q.ask)
	}
	p = newPoll(c, ask, take, func() int {
		if agreed != nil {
			return 0
		}
		return max(round.VouchersNeeded-len(heard), 1)
	}).overlap(askAnotherAfter)
	skipped := q.first
	if q.first != "" {
		heard[q.first], p.failure = q.firstWord, errUnconfirmed(q.what, q.first)
	}
	p.nodes = func() []round.NodeName { return c.nodes.but(func(name round.NodeName) bool { return name == skipped }) }
	err := p.runAndRetry(ctx, func(pause context.Context) error {
		skipped = ""
		// If the ledger has gone back, the only node that answers must hear of it before the others return.
		if len(heard) == 1 && c.AfterOutage != nil {
			c.AfterOutage(ctx, 0)
		}
		for _, name := range slices.Sorted(maps.Keys(heard)) {
			c.askForOthers(pause, name)
		}
		return nil
	})
	if err != nil {
		return *new(T), err
	}
	return agreed.value, agreed.refused
}

func errUnconfirmed(what string, from round.NodeName) error {
	return refusal.New(refusal.Unavailable, "no second node confirms the %s that %s gives", what, from)
}

// agreeOn returns what two nodes have given during the call.
func agreeOn[T any](
	ctx context.Context, c *Cluster, what string, call func(*api.Conn, context.Context) (T, error),
) (T, error) {
	return seconding[T]{
		what:    what,
		ask:     func(ctx context.Context, node Node) (T, error) { return call(node.(*api.Conn), ctx) },
		areSame: func(a, b T) bool { return reflect.DeepEqual(a, b) },
	}.run(ctx, c)
}

// askForOthers is for a kit that may name only one honest node that still runs. Its status names the others.
func (c *Cluster) askForOthers(ctx context.Context, name round.NodeName) {
	if conn := c.Conn(name); conn != nil {
		ctx, cancel := context.WithTimeout(ctx, statusWithin)
		defer cancel()
		_, _ = c.statusOf(ctx, conn) // The caller tries again anyway.
	}
}

// Latest tells where the shards of the latest published round are. Two nodes have called it that during the call.
func (c *Cluster) Latest(ctx context.Context) (*api.RoundInfo, error) {
	return seconding[*api.RoundInfo]{
		what: "latest round",
		ask: func(ctx context.Context, node Node) (*api.RoundInfo, error) {
			info, err := node.Round(ctx, 0)
			if err != nil {
				return nil, doubt(err, refusal.Expired)
			}
			return info, info.Check(0)
		},
		learn:   func(from round.NodeName, info *api.RoundInfo) { c.learnFromInfo(ctx, from, info) },
		areSame: func(a, b *api.RoundInfo) bool { return a.Round == b.Round && a.IsRevertRecent == b.IsRevertRecent },
	}.run(ctx, c)
}

// AgreedTip returns a tip that two nodes have given during the call.
func (c *Cluster) AgreedTip(
	ctx context.Context, tipOf func(*api.Conn, context.Context) (*policy.Tip, error),
) (*policy.Tip, error) {
	return agreeOn(ctx, c, "newest round and order", tipOf)
}

// confirmPublication takes one node's word on round n, which is nil if it has shown the manifest, and returns that of
// two. A node that has the vouchers of a round can keep that from publishing, and show it after it was abandoned.
func (c *Cluster) confirmPublication(ctx context.Context, n round.Number, from round.NodeName, refused error) error {
	q := seconding[any]{what: "state of the round", first: from, firstWord: word[any]{refused: refused}}
	q.areSame = func(_, _ any) bool { return true }
	q.ask = func(ctx context.Context, node Node) (any, error) {
		info, err := node.Placement(ctx, n)
		if err == nil && !hasPublished(info) { // Its view may be a moment behind.
			info, err = node.Round(ctx, n)
		}
		switch {
		case err == nil && hasPublished(info), refusal.Is(err, refusal.Expired):
			return nil, nil
		case err == nil:
			return nil, refusal.New(refusal.NotPublished, "round %d is not published yet; wait for it", n)
		}
		return nil, err
	}
	if _, err := q.run(ctx, c); !q.agree(word[any]{refused: err}, q.firstWord) {
		c.nodes.prefer(func(name round.NodeName) bool { return name != from })
		c.nodes.avoid(avoidFor, from)
		return err
	}
	return refused
}

func hasPublished(info *api.RoundInfo) bool {
	return info.Phase == round.Published || info.Phase == round.Retired
}

// doubt turns some of one node's refusals into a reason to ask another.
func doubt(err error, codes ...refusal.Code) error {
	if refusal.Is(err, codes...) {
		return refusal.New(refusal.Unavailable, "no second node confirms what one says (%v)", err)
	}
	return err
}
