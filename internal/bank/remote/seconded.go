package remote

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Two nodes sign a round's result before it publishes. So no signature shows that it did publish, that it is the
// latest, or that it has expired. A reader takes each of those from two nodes, of which one is honest.

// word is what one node says: a round's placement, the tip, or the refusal that says why there is none.
type word struct {
	info    *api.RoundInfo
	tip     *policy.Tip
	refused error
}

func (w word) equals(other word) bool {
	switch {
	case w.refused != nil || other.refused != nil:
		return w.refused != nil && refusal.Is(other.refused, refusal.From(w.refused).Code)
	case w.tip != nil:
		return *w.tip == *other.tip
	}
	return w.info.Round == other.info.Round
}

// seconded asks one node after another, until one answers or refuses as another last did.
// heard may have a first word already.
func (c *Cluster) seconded(
	ctx context.Context, what string, heard map[round.NodeName]word, ask func(context.Context, Node) (word, error),
) (word, error) {
	limit, failure := askAnotherAfter, errNoNodes()
	if len(c.nodes.names()) == 0 {
		return word{refused: failure}, failure
	}
	for from := range heard {
		failure = errUnconfirmed(what, from)
	}
	for retry, isFirstPass := c.backoff(), true; ; isFirstPass = false {
		names := slices.DeleteFunc(c.nodes.names(), func(name round.NodeName) bool {
			_, hasSpoken := heard[name]
			return hasSpoken && isFirstPass
		})
		for name := range c.nodes.healthyFirst(names) {
			var said word
			final, err := c.try(ctx, name, retry, func(node Node) (err error) {
				said, err = impatientOnce(ctx, c, limit, ask)(node)
				return err
			})
			failure = err
			if final {
				said.refused = err
				for other, its := range heard {
					if other != name && its.equals(said) {
						return said, err
					}
				}
				heard[name], failure = said, errUnconfirmed(what, name)
				retry.refused = failure
			} else if err == errLate { // If several are late, the cause is probably load.
				limit = min(4*limit, timing.Transfer)
			}
			if ctx.Err() != nil {
				break
			}
		}
		c.whenNoTwoAgree(ctx, heard)
		if err := retry.wait(ctx, failure); err != nil {
			return word{refused: err}, err
		}
	}
}

func (c *Cluster) whenNoTwoAgree(ctx context.Context, heard map[round.NodeName]word) {
	// If the ledger has gone back, the only node that answers must hear of it before the others return.
	if len(heard) == 1 && c.AfterOutage != nil {
		c.AfterOutage(ctx, 0)
	}
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		c.askForOthers(ctx, name)
	}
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
	ask := func(ctx context.Context, node Node) (word, error) {
		info, err := node.Round(ctx, 0)
		if err != nil {
			return word{}, doubt(err, refusal.Expired)
		}
		return word{info: info}, c.takeInfo(node, 0, info)
	}
	said, err := c.seconded(ctx, "latest round", map[round.NodeName]word{}, ask)
	return said.info, err
}

// AgreedTip returns a tip that two nodes have given during the call.
func (c *Cluster) AgreedTip(
	ctx context.Context, tipOf func(*api.Conn, context.Context) (*policy.Tip, error),
) (*policy.Tip, error) {
	ask := func(ctx context.Context, node Node) (word, error) {
		tip, err := tipOf(node.(*api.Conn), ctx)
		return word{tip: tip}, err
	}
	said, err := c.seconded(ctx, "newest round and order", map[round.NodeName]word{}, ask)
	return said.tip, err
}

// confirmPublication takes one node's word on round n, which is nil if it has shown the manifest, and returns that of
// two. A node that has the vouchers of a round can keep that from publishing, and show it after it was abandoned.
func (c *Cluster) confirmPublication(ctx context.Context, n round.Number, from round.NodeName, refused error) error {
	published := word{info: &api.RoundInfo{Round: n}}
	ask := func(ctx context.Context, node Node) (word, error) {
		info, err := node.Placement(ctx, n)
		if err == nil && !hasPublished(info) { // Its view may be a moment behind.
			info, err = node.Round(ctx, n)
		}
		switch {
		case err == nil && hasPublished(info), refusal.Is(err, refusal.Expired):
			return published, nil
		case err == nil:
			return word{}, refusal.New(refusal.NotPublished, "round %d is not published yet; wait for it", n)
		}
		return word{}, err
	}
	first := word{info: published.info, refused: refused}
	said, err := c.seconded(ctx, "state of the round", map[round.NodeName]word{from: first}, ask)
	if !said.equals(first) {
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

// tally has the first node to give each of the refusals that take two.
type tally struct {
	*Cluster
	codes []refusal.Code
	first map[refusal.Code]round.NodeName
}

func (c *Cluster) newTally(codes ...refusal.Code) tally {
	return tally{c, codes, map[refusal.Code]round.NodeName{}}
}

// count returns a node's error, but doubts such a refusal until another node has given it too.
func (t tally) count(ctx context.Context, from Node, err error) error {
	if !refusal.Is(err, t.codes...) {
		return err
	}
	code, name := refusal.From(err).Code, t.nodes.nameOf(from)
	if name == t.first[code] { // All the others have been tried.
		t.askForOthers(ctx, name)
	}
	t.first[code] = cmp.Or(t.first[code], name)
	if name == "" || name == t.first[code] {
		return refusal.New(refusal.Unavailable, "only %s says so, and it takes two nodes (%v)", t.first[code], err)
	}
	return err
}
