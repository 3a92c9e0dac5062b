package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// confirmsAtOnce bounds the calls for one receipt. It is room for the witnesses, and for the nodes of a silent site.
const confirmsAtOnce = round.MostWitnesses + 5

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
	retry   *backoff

	agreed     witnesses
	signatures map[round.NodeName]identity.Signature
	// These two are for restarted.go.
	said          map[round.NodeName]witnessed
	confirmations int
	// closedAt has the nodes that say that the round is over without the receipt.
	closedAt map[round.NodeName]bool

	untried []round.NodeName
	awaited map[round.NodeName]bool
	answers chan confirmAnswer
	failure error // the last one since the last pause
}

type confirmAnswer struct {
	from    round.NodeName
	receipt *api.Receipt
	err     error
	askedAt int // after so many confirmations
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	x := &confirmation{
		Cluster: c, receipt: receipt, first: round.NodeName(first.Name), retry: c.backoff(),
		agreed: witnesses{}, signatures: map[round.NodeName]identity.Signature{}, closedAt: map[round.NodeName]bool{},
		awaited: map[round.NodeName]bool{}, answers: make(chan confirmAnswer, confirmsAtOnce),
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

// gather keeps as many calls under way as witnesses are lacking, and one more whenever all of those are late.
func (x *confirmation) gather(ctx context.Context) error {
	x.listUntried()
	for spare := 0; x.agreed.lacking() > 0; {
		if len(x.closedAt) >= round.VouchersNeeded && x.receipt.IsPending {
			return ErrStruck
		} else if len(x.closedAt) >= round.VouchersNeeded {
			return refusal.New(refusal.Unavailable,
				"round %d is over, and no second node has the receipt that %s gave; "+
					"submit again, to hear what has become of the round", x.receipt.Round, x.first)
		}
		for len(x.untried) > 0 && len(x.awaited) < min(x.agreed.lacking()+spare, confirmsAtOnce) {
			x.askNext(ctx)
		}
		if len(x.awaited) > 0 {
			if a, ok := x.awaitAnswer(); ok {
				x.take(ctx, a)
				continue
			}
			spare += x.agreed.lacking() + 1 // The next node may be in the same silent site.
		}
		// A node that hangs must not keep those that have failed from being asked again.
		if len(x.awaited) == 0 || len(x.untried) == 0 && x.failure != nil {
			if err := x.pause(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitAnswer returns false once all the calls are late. Their own handshakes may put that off.
func (x *confirmation) awaitAnswer() (_ confirmAnswer, ok bool) {
	for began := time.Now(); ; {
		left := askAnotherAfter + x.allowance(callRoundTrips, x.nodes.roundTrip()) - time.Since(began)
		if left <= 0 {
			return confirmAnswer{}, false
		}
		select {
		case a := <-x.answers:
			return a, true
		case <-time.After(left):
		}
	}
}

func (x *confirmation) listUntried() {
	others := slices.DeleteFunc(x.nodes.names(), func(name round.NodeName) bool {
		_, hasAgreed := x.agreed[name]
		return hasAgreed || x.awaited[name]
	})
	x.untried = slices.Collect(x.nodes.healthyFirst(others))
	// With a node down, the second to say that the round is over may have to be one that gave the receipt.
	for _, name := range x.agreed.names() {
		if (len(x.closedAt) == 1 || !x.agreed.isContent(name)) && !x.awaited[name] && x.nodes.conn(name) != nil {
			x.untried = append(x.untried, name)
		}
	}
}

func (x *confirmation) askNext(ctx context.Context) {
	name := x.untried[0]
	x.untried = x.untried[1:]
	conn, askedAt := x.nodes.conn(name), x.confirmations
	if conn == nil || x.awaited[name] { // A receipt may bear the name of any node.
		return
	}
	x.awaited[name] = true
	go func() {
		receipt, err := conn.Confirm(ctx, x.receipt.Round)
		x.answers <- confirmAnswer{name, receipt, err, askedAt}
	}()
}

func (x *confirmation) take(ctx context.Context, a confirmAnswer) {
	delete(x.awaited, a.from)
	if refusal.Is(a.err, refusal.RoundClosed) {
		x.closedAt[a.from] = true
	}
	if _, err := x.try(ctx, a.from, x.retry, func(Node) error { return x.check(a) }); err != nil {
		x.failure = err
		return
	}
	x.agree(a.from, a.receipt, a.askedAt)
}

// check makes every refusal one that may pass, since one node's word ends nothing.
func (x *confirmation) check(a confirmAnswer) error {
	if _, refused := errors.AsType[*refusal.Error](a.err); refused {
		return refusal.New(refusal.Unavailable, "no %s node has the receipt that %s gave (%v)", x.nth(), x.first, a.err)
	} else if a.err != nil {
		return a.err
	}
	message := x.receipt.ReceiptMessage(x.receipt.Round)
	by, err := x.env.Verify(identity.Node, api.PurposeReceipt, message, a.receipt.Signature)
	if err != nil || round.NodeName(by.Name) != a.from {
		return refusal.New(refusal.Unavailable, "%s has not signed the receipt that %s gave", a.from, x.first)
	}
	return nil
}

func (x *confirmation) nth() string {
	if len(x.agreed) < round.VouchersNeeded {
		return "second"
	}
	return "third"
}

// pause comes once all the nodes have been asked.
func (x *confirmation) pause(ctx context.Context) error {
	if x.failure == nil {
		x.failure = refusal.New(refusal.Unavailable, "only %v that the update is saved", x.agreed)
	}
	if err := x.retry.wait(ctx, x.failure); err != nil {
		return err
	}
	x.failure = nil
	// The kit and the bank's group may name too few nodes that still run, and those name the others.
	for _, name := range x.agreed.names() {
		if conn, ok := x.nodes.conn(name).(*api.Conn); ok {
			x.learnNodes(ctx, conn)
		}
	}
	x.listUntried()
	return nil
}

func (c *Cluster) learnNodes(ctx context.Context, conn *api.Conn) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if status, err := conn.Status(ctx); err == nil {
		for _, node := range status.Nodes {
			c.nodes.addFallbacks([]api.Address{node.Address})
		}
	}
}
