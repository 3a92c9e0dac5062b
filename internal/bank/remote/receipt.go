package remote

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// witnesses has, for each node that agrees to something, how many nodes it says must agree.
type witnesses map[round.NodeName]int

// lacking is how many more must agree. Two are enough only if both say so, since one of them may lie.
func (w witnesses) lacking() int {
	content := 0
	for name := range w {
		if w.isContent(name) {
			content++
		}
	}
	if content >= round.VouchersNeeded || content == len(w) {
		return max(round.VouchersNeeded-content, 0)
	}
	return max(round.MostWitnesses-len(w), 0)
}

// isContent reports whether a node has agreed, and asks for only one more. Any other is worth asking again:
// it may since have noticed that the third is lost.
func (w witnesses) isContent(name round.NodeName) bool {
	needed, hasAgreed := w[name]
	return hasAgreed && needed <= round.VouchersNeeded
}

// heed notes how many a node asks for. If it has named a partner, two are enough only once that has agreed.
func (w witnesses) heed(name round.NodeName, needed int, partner round.NodeName) {
	if _, hasAgreed := w[partner]; partner != "" && !hasAgreed {
		needed = round.MostWitnesses
	}
	w[name] = needed
}

func (w witnesses) names() []round.NodeName { return slices.Sorted(maps.Keys(w)) }

// String ends in a verb.
func (w witnesses) String() string {
	if len(w) == 1 {
		return fmt.Sprint(w.names()[0], " says")
	}
	return fmt.Sprint(w.names(), " say")
}

// confirmation is the state of one ConfirmReceipt.
type confirmation struct {
	*Cluster
	receipt *api.Receipt
	first   round.NodeName // signed it

	agreed     witnesses
	signatures map[round.NodeName]identity.Signature
	// These two are for restarted.go.
	said          map[round.NodeName]witnessed
	confirmations atomic.Int64
	// closedAt has the nodes that say that the round is over without the receipt.
	closedAt map[round.NodeName]bool
}

type confirmAnswer struct {
	receipt *api.Receipt
	refused error
	askedAt int64 // after so many confirmations
}

// ConfirmReceipt returns different nodes' signatures of the same receipt, since the first may have filed nothing.
// They are two, or three in a cluster of four nodes or more, and are asked for at the same time.
// A node gives one only once it has noted it on its disk, and then lets no round be signed without it.
// Once two nodes say that the round is over without it, as after an override, the bank does not wait for the rest.
// It also waits until the update is on three disks. For a pending entry it does that first, and in the end
// fills in a signature.
func (c *Cluster) ConfirmReceipt(ctx context.Context, receipt *api.Receipt) ([]identity.Signature, error) {
	return c.ConfirmAndMend(ctx, receipt, nil)
}

// ConfirmAndMend is ConfirmReceipt for a bank that still has its update. resend is as in [Cluster.AwaitAndMend].
func (c *Cluster) ConfirmAndMend(
	ctx context.Context, receipt *api.Receipt, resend func(context.Context, Need),
) ([]identity.Signature, error) {
	first, err := c.env.Verify(identity.Node, api.PurposeReceipt, receipt.ReceiptMessage(receipt.Round), receipt.Signature)
	if receipt.IsPending {
		first.Name, err = "the first node", c.awaitDisks(ctx, receipt, nil, resend)
	}
	if err != nil {
		return nil, err
	}
	began, hasCounted := c.env.Now(), c.cameWithDisks(receipt) || receipt.IsPending
	defer c.rest(1)
	x := &confirmation{
		Cluster: c, receipt: receipt, first: round.NodeName(first.Name),
		agreed: witnesses{}, signatures: map[round.NodeName]identity.Signature{}, closedAt: map[round.NodeName]bool{},
		said: map[round.NodeName]witnessed{},
	}
	// A receipt that does not say how many are needed leaves its node to be asked like any other.
	isSigned := !receipt.IsPending
	if isSigned && receipt.Witnesses != 0 && c.Notices().Revoked.CheckAt(first.Identity, round.AtAnyMoment) == nil {
		x.agree(x.first, receipt, 0)
	}
	if err := x.gather(ctx); err != nil {
		return nil, err
	}
	// The witnesses have just answered, and the bank has connections to them.
	nearest := slices.DeleteFunc(c.nodes.names(), func(name round.NodeName) bool { return x.agreed[name] == 0 })
	if hasJustCounted := hasCounted && c.env.Now().Sub(began) < timing.SlowRetry; !hasJustCounted {
		if err := c.awaitDisks(ctx, receipt, nearest, resend); err != nil {
			return nil, err
		}
	}
	var signatures []identity.Signature
	for _, name := range x.agreed.names() {
		signatures = append(signatures, x.signatures[name])
	}
	if receipt.IsPending {
		receipt.IsPending, receipt.Signature = false, signatures[0]
	}
	return signatures, nil
}

// gather keeps as many calls under way as witnesses are lacking, and others beside those that are late.
func (x *confirmation) gather(ctx context.Context) error {
	n := x.receipt.Round
	ask := func(ctx context.Context, _ round.NodeName, node Node) (a confirmAnswer, err error) {
		a.askedAt = x.confirmations.Load()
		a.receipt, err = measure(x.Cluster, &x.paces.confirm, func() (*api.Receipt, error) { return node.Confirm(ctx, n) })
		if isRefusal(err) {
			a.refused, err = err, nil
		}
		return a, err
	}
	isOver := func() bool { return len(x.closedAt) >= round.VouchersNeeded }
	var p *poll[confirmAnswer]
	p = newPoll(x.Cluster, ask, func(from round.NodeName, a confirmAnswer, _ error) {
		if refusal.Is(a.refused, refusal.RoundClosed) {
			x.closedAt[from] = true
		}
		if err := x.check(from, a); err != nil {
			p.reject(from, err)
			return
		}
		for _, forgetful := range x.agree(from, a.receipt, a.askedAt) {
			p.askNow(forgetful)
		}
	}, func() int {
		if isOver() {
			return 0
		}
		return x.agreed.lacking()
	}).overlap(x.within(&x.paces.confirm, askAnotherAfter))
	p.Spare, p.nodes = 1, x.toAsk
	err := p.runAndRetry(ctx, func(ctx context.Context) error {
		p.failure = cmp.Or(p.failure, error(refusal.New(refusal.Unavailable, "only %v that the update is saved", x.agreed)))
		// The kit and the bank's group may name too few nodes that still run, and those name the others.
		for _, name := range x.agreed.names() {
			x.learnNodes(ctx, name)
		}
		return nil
	})
	switch {
	case err != nil || x.agreed.lacking() == 0:
		return err
	case x.receipt.IsPending:
		return ErrStruck
	}
	return refusal.New(refusal.Unavailable, "round %d is over, and no second node has the receipt that %s gave; "+
		"submit again, to hear what has become of the round", n, x.first)
}

// toAsk lists the nodes that have not agreed, and then those that are worth asking again.
func (x *confirmation) toAsk() []round.NodeName {
	names := x.nodes.but(func(name round.NodeName) bool { _, hasAgreed := x.agreed[name]; return hasAgreed })
	// With a node down, the second to say that the round is over may have to be one that gave the receipt.
	for _, name := range x.agreed.names() {
		if len(x.closedAt) == 1 || !x.agreed.isContent(name) {
			names = append(names, name)
		}
	}
	return names
}

// check makes every refusal one that may pass, since one node's word ends nothing.
func (x *confirmation) check(from round.NodeName, a confirmAnswer) error {
	if a.refused != nil {
		return refusal.New(refusal.Unavailable, "no %s node has the receipt that %s gave (%v)", x.nth(), x.first, a.refused)
	}
	message := x.receipt.ReceiptMessage(x.receipt.Round)
	by, err := x.env.Verify(identity.Node, api.PurposeReceipt, message, a.receipt.Signature)
	if err != nil || round.NodeName(by.Name) != from {
		return refusal.New(refusal.Unavailable, "%s has not signed the receipt that %s gave", from, x.first)
	}
	return nil
}

func (x *confirmation) nth() string {
	if len(x.agreed) < round.VouchersNeeded {
		return "second"
	}
	return "third"
}

// learnNodes takes the nodes that one lists as fallbacks.
func (c *Cluster) learnNodes(ctx context.Context, name round.NodeName) {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	if conn := c.Conn(name); conn != nil {
		if status, err := conn.Status(ctx); err == nil {
			for _, node := range status.Nodes {
				c.nodes.addFallbacks([]api.Address{node.Address})
			}
		}
	}
}
