package remote

import (
	"context"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ConfirmReceipt returns two nodes' signatures of the same receipt, since the first may have filed nothing.
// A node gives one only once it has noted it on its disk, and then signs nothing for that round without it.
// Once two nodes say that the round is over without it, as after an override, the bank does not wait for the rest.
func (c *Cluster) ConfirmReceipt(ctx context.Context, receipt *api.Receipt) ([]identity.Signature, error) {
	message := receipt.ReceiptMessage(receipt.Round)
	first, err := c.env.Verify(identity.Node, api.PurposeReceipt, message, receipt.Signature)
	if err != nil {
		return nil, err
	}
	var agreed []round.NodeName
	signatures := map[round.NodeName]identity.Signature{round.NodeName(first.Name): receipt.Signature}
	if c.Notices().Revoked.CheckAt(first.Identity, round.AtAnyMoment) == nil {
		agreed = append(agreed, round.NodeName(first.Name))
	}
	begin := impatientOnce(ctx, c, answerWithin, func(ctx context.Context, node Node) (*api.RoundInfo, error) {
		return node.Begin(ctx, receipt.Round, api.Begin{})
	})
	closedAt := map[round.NodeName]bool{}
	ask := func(name round.NodeName, node Node) error {
		_, err := begin(node)
		if refusal.Is(err, refusal.RoundClosed) {
			closedAt[name] = true
		}
		if second, ok := ReceiptIn(err); ok && second.Round == receipt.Round && second.Entry == receipt.Entry {
			by, err := c.env.Verify(identity.Node, api.PurposeReceipt, message, second.Signature)
			if err != nil || round.NodeName(by.Name) != name {
				return refusal.New(refusal.Unavailable, "%s has not signed the receipt that %s gave", name, first.Name)
			}
			signatures[name] = second.Signature
			return nil
		}
		if _, refused := errors.AsType[*refusal.Error](err); err == nil || refused {
			return refusal.New(refusal.Unavailable, "no second node has the receipt that %s gave (%v)", first.Name, err)
		}
		return err
	}
	for retry := c.backoff(); ; {
		failure := error(refusal.New(refusal.Unavailable, "only %s says that the update is saved", first.Name))
		others := slices.DeleteFunc(slices.Clone(c.nodes.names()), func(n round.NodeName) bool {
			return slices.Contains(agreed, n)
		})
		for name := range c.nodes.healthyFirst(others) {
			if _, err := c.try(ctx, name, retry, func(node Node) error { return ask(name, node) }); err != nil {
				failure = err
			} else if agreed = append(agreed, name); len(agreed) == round.VouchersNeeded {
				return []identity.Signature{signatures[agreed[0]], signatures[agreed[1]]}, nil
			}
			if ctx.Err() != nil {
				break
			}
		}
		// With a node down, the second to say so may have to be the one that gave the receipt.
		for _, name := range agreed {
			if len(closedAt) == 1 && slices.Contains(c.nodes.names(), name) {
				_ = ask(name, c.nodes.conn(name)) // It notes what matters.
			}
		}
		if len(closedAt) >= round.VouchersNeeded {
			return nil, refusal.New(refusal.Unavailable,
				"round %d is over, and no second node has the receipt that %s gave; "+
					"submit again, to hear what has become of the round", receipt.Round, first.Name)
		}
		if err := retry.wait(ctx, failure); err != nil {
			return nil, err
		}
		// The kit may name only one node that still runs, and that one names the others.
		for _, name := range agreed {
			if slices.Contains(c.nodes.names(), name) {
				c.learnReplicas(ctx, c.nodes.conn(name), receipt.Round)
			}
		}
	}
}

func (c *Cluster) learnReplicas(ctx context.Context, node Node, n round.Number) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if info, err := node.Round(ctx, n); err == nil && info.Check(n) == nil {
		c.learnFrom(node, info.Nodes)
	}
}
