package remote

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// awaitSlack returns once the update is within 10 s of its third disk. Usually the witnesses have said so already.
func (x *confirmation) awaitSlack(ctx context.Context) error {
	said := map[api.Slack][]round.NodeName{}
	for _, name := range x.agreed.names() {
		said[x.slack[name]] = append(said[x.slack[name]], name)
	}
	if len(said[api.SlackLate]) == 0 && len(said[api.SlackTimely]) > 0 {
		return nil
	}
	// A node that has seen a slowdown is asked first, since the others learn of it only from a late checkpoint.
	first := slices.Concat(said[api.SlackLate], said[api.SlackTimely])
	for retry := x.backoff(); ; {
		late, err := x.askForSlack(ctx, first, retry)
		if err == nil {
			return nil
		}
		if len(late) == round.VouchersNeeded {
			first, retry = late, x.backoff() // This is no outage, and the nodes bound the wait.
		}
		if err := retry.wait(ctx, err); err != nil {
			return refusal.New(refusal.Unavailable, "the update is in round %d, but is not yet known to be near a third "+
				"disk; submit again for its receipt (%v)", x.receipt.Round, retry.cause)
		}
	}
}

// askForSlack asks one node after another, until one says that the wait is over or two that it is not.
// So one that lies cannot keep the bank waiting.
func (x *confirmation) askForSlack(
	ctx context.Context, first []round.NodeName, retry *backoff,
) (late []round.NodeName, failure error) {
	others := slices.DeleteFunc(x.nodes.names(), func(name round.NodeName) bool { return slices.Contains(first, name) })
	await := func(ctx context.Context, node Node) (api.Slack, error) { return node.AwaitSlack(ctx, x.receipt.Round) }
	failure = errNoNodes()
	for name := range x.nodes.healthyFirst(slices.Concat(first, others)) {
		var slack api.Slack
		_, failure = x.try(ctx, name, retry, func(node Node) (err error) {
			slack, err = impatientOnce(ctx, x.Cluster, timing.Stall, await)(node)
			return err
		})
		if failure == nil && slack == api.SlackTimely {
			return nil, nil
		} else if failure == nil {
			late, failure = append(late, name), refusal.New(refusal.Unavailable, "%s says that its sums are late", name)
		}
		if len(late) == round.VouchersNeeded || ctx.Err() != nil {
			break
		}
	}
	return late, failure
}
