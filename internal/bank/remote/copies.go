package remote

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// ErrStruck says that the ledger no longer has an update that was pending. Its bank may send it again.
var ErrStruck error = refusal.New(refusal.Unavailable,
	"the cluster has lost the update before it was saved, so it is not in the round; submit again")

// diskWait is one wait for an update's third disk.
type diskWait struct {
	*Cluster
	receipt *api.Receipt
	resend  func(context.Context, Need)
	retry   *backoff
	// safe is the most shards that have been safe in any answer, and stands describes the last answer.
	safe   int
	stands error
	// deny has the nodes that say that the ledger lacks the receipt, or that the bank has been shut out.
	deny map[round.NodeName]bool
	// heard has each node's last answer since enoughAt, when such answers were last enough together.
	heard    api.Copies
	enoughAt time.Time
	// hasFailed is set once a node has given no answer.
	hasFailed bool
}

// awaitDisks returns once enough nodes have signed, for each shard, that their own disk has the update.
// Any node can collect those signatures. The bank asks one after another, since one may be cut off from a replica.
// Its patience counts from the last progress.
func (c *Cluster) awaitDisks(
	ctx context.Context, receipt *api.Receipt, first []round.NodeName, resend func(context.Context, Need),
) error {
	w := &diskWait{Cluster: c, receipt: receipt, resend: resend, retry: c.backoff(), deny: map[round.NodeName]bool{}}
	for since := c.env.Now(); ; {
		// A bank in a crowd keeps to its replicas while they answer. Any other node would cost a handshake, and
		// would only ask those too.
		info := c.lastPlaced()
		staysHome := info.Round == receipt.Round && info.Banks > fewBanks && !w.hasFailed &&
			c.env.Now().Sub(since) < timing.Stall
		others := slices.DeleteFunc(c.nodes.names(), func(name round.NodeName) bool {
			return slices.Contains(first, name) || staysHome && !info.Uses(name)
		})
		w.hasFailed = w.hasFailed || len(first)+len(others) == 0
		for name := range c.nodes.healthyFirst(slices.Concat(first, others)) {
			began := c.env.Now()
			failure := w.ask(ctx, name)
			if failure == nil {
				return nil
			}
			if len(w.deny) >= round.VouchersNeeded && refusal.Is(failure, refusal.Forbidden) {
				return failure
			} else if len(w.deny) >= round.VouchersNeeded && receipt.IsPending {
				return ErrStruck
			} else if len(w.deny) >= round.VouchersNeeded {
				return refusal.New(refusal.Unavailable, "the ledger has lost the update before it was safe; "+
					"submit again, to hear what has become of round %d", receipt.Round)
			}
			if c.env.Now().Sub(began) > timing.SlowRetry {
				w.retry.pause = 0 // The node has done the waiting.
			}
			w.retry.pause = min(w.retry.pause, timing.Retry)
			if w.retry.wait(ctx, failure) != nil {
				return refusal.New(refusal.Unavailable, "the update is counted in round %d, but is not yet safe without "+
					"its third copy; keep the state folder, and submit again for the receipt (%v)",
					receipt.Round, cmp.Or(w.stands, w.retry.cause))
			}
		}
	}
}

// ask returns nil if the answers that one node collects show the update to be safe.
func (w *diskWait) ask(ctx context.Context, name round.NodeName) error {
	q := api.CopiesQuestion{Digest: w.receipt.Digest, Challenge: w.newChallenge()}
	collect := func(ctx context.Context, node Node) (*api.Copies, error) { return node.Copies(ctx, w.receipt.Round, q) }
	limited, cancel := context.WithTimeout(ctx, timing.Stall)
	defer cancel()
	copies, name, err := w.collectAt(limited, name, collect)
	if refusal.Is(err, refusal.NotHeld, refusal.Forbidden) {
		w.deny[name] = true
	}
	if err != nil {
		w.hasFailed = true
		return err
	}
	copies = w.verified(w.receipt.Round, q, *copies)
	if isSafe := copies.AreEnough() || w.addsUp(copies.Held); isSafe && copies.IsPending && w.receipt.IsPending {
		w.stands = fmt.Errorf("%s waits for the updates that came before it", name)
		return w.stands
	} else if isSafe {
		return nil
	}
	safe, shards := copies.SafeShards()
	if safe > w.safe {
		w.safe, w.retry = safe, w.backoff()
	}
	w.mend(ctx, copies.Held)
	w.stands = fmt.Errorf("%d of %d shards are safe, and %s waits for %q",
		safe, shards, name, copies.Awaits[:min(len(copies.Awaits), refusal.MaxOthers)])
	return w.stands
}

// collectAt returns a node's answer. In a short round, that may be one in another zone, if the first is late.
func (w *diskWait) collectAt(
	ctx context.Context, name round.NodeName, collect func(context.Context, Node) (*api.Copies, error),
) (copies *api.Copies, from round.NodeName, err error) {
	others := w.nodes.spread(slices.Insert(slices.DeleteFunc(w.nodes.names(), func(other round.NodeName) bool {
		return other == name || !w.nodes.isHealthy(other)
	}), 0, name))
	if within := w.within(&w.paces.commit, 0); within > 0 && len(others) > 1 {
		q := question[*api.Copies]{ask: collect, within: max(within, askAnotherAfter), nodes: others[:2]}
		if copies, from, err = q.first(ctx, w.Cluster); !isFinal(err) {
			w.retry.note(name, 0, err)
		}
		return copies, from, err
	}
	_, err = w.try(ctx, name, w.retry, func(node Node) (err error) {
		copies, err = collect(ctx, node)
		return err
	})
	return copies, name, err
}

// addsUp is for cuts that leave no one node in reach of both the bank and all replicas. Answers from several calls
// must be enough twice in quick succession, since a disk may have been lost after an early one.
func (w *diskWait) addsUp(answers []api.Held) bool {
	for _, h := range answers {
		w.heard.Held = append(slices.DeleteFunc(w.heard.Held, func(old api.Held) bool { return old.Node == h.Node }), h)
	}
	if !w.heard.AreEnough() {
		return false
	}
	before := w.enoughAt
	w.heard, w.enoughAt = api.Copies{}, w.env.Now()
	return w.enoughAt.Sub(before) < api.MaxWait
}

func (c *Cluster) newChallenge() (challenge round.Nonce) {
	for i := range challenge {
		challenge[i] = byte(c.env.IntN(math.MaxUint8 + 1))
	}
	return challenge
}

// verified keeps the answers that nodes in good standing have signed for the bank's own question.
func (c *Cluster) verified(n round.Number, q api.CopiesQuestion, copies api.Copies) *api.Copies {
	isAsked := slices.Contains(copies.Asked, q.Hash())
	copies.Held = slices.DeleteFunc(slices.Clone(copies.Held), func(h api.Held) bool {
		by, err := c.env.Verify(identity.Node, api.PurposeCopies, h.Message(n, copies.Asked), h.Signature)
		return !isAsked || err != nil || round.NodeName(by.Name) != h.Node || c.Notices().Revoked.Bars(by.Identity)
	})
	return &copies
}

// cameWithDisks reports whether the answer to this process's commit has shown enough disks. It counts only once.
func (c *Cluster) cameWithDisks(receipt *api.Receipt) bool {
	copies, q := receipt.Copies, api.CopiesQuestion{Digest: receipt.Digest, Challenge: receipt.Challenge}
	receipt.Copies, receipt.Challenge = nil, round.Nonce{}
	return copies != nil && q.Challenge != round.Nonce{} && c.verified(receipt.Round, q, *copies).AreEnough()
}

// mend sends again the pieces that replicas can get from nowhere. The wait could not end without them.
func (w *diskWait) mend(ctx context.Context, answers []api.Held) {
	asking, cancel := context.WithTimeout(ctx, api.MaxWait)
	defer cancel()
	if w.resend == nil || !slices.ContainsFunc(answers, func(h api.Held) bool { return h.IsLacking }) {
		return
	}
	_, _ = w.Round(asking, w.receipt.Round) // for the address of a replica that is new to the bank
	var need Need
	for _, h := range answers {
		if !h.IsLacking || w.nodes.conn(h.Node) == nil {
			continue
		}
		if a := w.askAboutRound(asking, h.Node, w.receipt.Round); a.err == nil && len(a.info.Lacking) > 0 {
			need.lacks = append(need.lacks, a)
		}
	}
	if need.IsLacking() {
		w.resend(ctx, need)
	}
}
