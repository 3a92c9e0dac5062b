package campaign

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// What a campaign with Options.Harsh adds. All of it has draws of its own, so a
// seed's other faults come in the same order with and without it.
const (
	// slack is the time after which a receipt must survive the loss of any two disks.
	slack = 10 * time.Second
	// One fault in twoDisksOneIn is followed by that loss, and one in slowLinkOneIn by a slow link.
	twoDisksOneIn, slowLinkOneIn = 25, 6
	// A slow link lasts long enough for the cluster to mark the node and work round it.
	slowLinkMBs, slowLinkLasts = 0.1, 12 * time.Second
	// With key holders, one bank in cheatOneIn tries to cheat before it plays its part.
	cheatOneIn = 8
	// cheatFactor takes an update to nearly three times the norm limit.
	cheatFactor = 3

	twoDisks workload.Action = "two-disks"
	// twoStores spares the two nodes' ledgers. With fewer than five voters, losing those too needs an operator.
	twoStores workload.Action = "two-stores"
)

// strikeHarshly sometimes adds one of the harsh faults, and reports whether the campaign can go on.
func (n *nemesis) strikeHarshly(ctx context.Context) bool {
	if n.harshDraws.IntN(slowLinkOneIn) == 0 {
		n.strike(ctx, workload.SlowLink, []string{n.nodes[n.harshDraws.IntN(len(n.nodes))]}, slowLinkLasts)
	}
	// During a drain the cluster is not healthy, so it owes no slack.
	if n.harshDraws.IntN(twoDisksOneIn) == 0 && !n.Administer {
		return n.loseTwoDisks(ctx)
	}
	return true
}

// A holdUp keeps a round one receipt short of its quorum, so that it cannot close.
type holdUp struct {
	taken    chan *play // gets the round that is held up
	released chan struct{}
	// If started is set, no bank plays before it is closed.
	started chan struct{}
	// If again is set, each bank with a receipt sends another update when it is closed, and counts in answered.
	again    chan struct{}
	answered atomic.Int64
}

// loseTwoDisks checks the promise of slack. A campaign's rounds are far shorter than
// the slack, so it keeps one open for that long, and then wipes two replicas of a shard.
// No bank sends a receipted update again, so the round publishes only if a third disk had them all.
func (n *nemesis) loseTwoDisks(ctx context.Context) bool {
	if !n.awaitHealth(ctx) {
		return false
	}
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	if !n.everyModel(func(l *load) bool { return l.holdUpRound(ctx, released) }) {
		return false
	}
	targets, err := n.twoReplicas(ctx)
	n.must(err)
	if err != nil || !clock.Sleep(ctx, slack) {
		return false
	}
	action := twoDisks
	if voters := len(n.status.Load().WithLedgerRole("leader", "voter")); voters > 0 && voters < 5 {
		action = twoStores
	}
	n.strike(ctx, action, targets, time.Duration(n.harshDraws.Int64N(int64(shortFault))))
	release()
	return n.settle(ctx) && n.expectWhole(ctx)
}

// awaitHealth heals every fault, and reports whether all damage is then repaired.
func (n *nemesis) awaitHealth(ctx context.Context) bool {
	isHealthy := func(s *api.Status) bool { return !n.damaged.Load() && isWhole(s, n.nodes) }
	return n.settle(ctx) && n.expect(ctx, "all damage to be repaired", isHealthy)
}

// holdUpRound returns once the next round has all the receipts that it will get before its release.
func (l *load) holdUpRound(ctx context.Context, released chan struct{}) bool {
	ctx, cancel := context.WithTimeout(ctx, l.Patience)
	defer cancel()
	stall := history.Event{Op: history.Stall, Start: l.Now(), Note: "all but one of a quorum's receipts"}
	h := &holdUp{taken: make(chan *play, 1), released: released}
	l.holdUp.Store(h)
	select {
	case p := <-h.taken:
		for clock.Sleep(ctx, actor.RetryPause) {
			if p.Receipts.Load() >= int64(l.terms.Quorum-1) {
				return true
			}
		}
	case <-ctx.Done():
	}
	l.Add(stall)
	return false
}

// wait returns when the bank of that rank may play its part. h may be nil.
func (h *holdUp) wait(rank, quorum int) {
	if h != nil && h.started != nil {
		<-h.started
	}
	if h != nil && rank >= quorum-1 {
		<-h.released
	}
}

// sendAgain shows whether the cluster still knows a bank's receipt: it must not give a second. h may be nil.
func (h *holdUp) sendAgain(ctx context.Context, t *turn, rank int) {
	if h != nil && h.again != nil && rank < t.terms.Quorum-1 {
		<-h.again
		behave(t, ctx)
		h.answered.Add(1)
	}
}

// twoReplicas draws two nodes that take the pieces of one shard in the open round.
func (n *nemesis) twoReplicas(ctx context.Context) (nodes []string, err error) {
	info, err := n.Operator.Round(ctx, round.Number(n.current.Load()))
	if err != nil {
		return nil, errors.Join(errors.New("a healthy cluster did not give the round's placement"), err)
	}
	shards := info.PieceReplicas
	if len(info.Groups) > 0 {
		shards = slices.Concat(info.Groups...)
	}
	replicas := shards[n.harshDraws.IntN(len(shards))]
	for _, i := range n.harshDraws.Perm(len(replicas))[:2] {
		nodes = append(nodes, string(replicas[i]))
	}
	return nodes, nil
}

// cheat sometimes sends garbage, or an update far above the norm limit. The holders must refuse
// it whatever fails meanwhile, and check same-banks finds it in the manifest if they did not.
func (t *turn) cheat(ctx context.Context) {
	draw := t.draws(t.Number, "cheat "+string(t.bank.Name))
	if !t.Harsh || !t.key.Plan().IsScreened() || draw.IntN(cheatOneIn) != 0 || !slices.Contains(t.trusted(), t.bank.Bank) {
		return
	}
	behaviour := []workload.Behaviour{workload.Garbage, workload.Oversize}[draw.IntN(2)]
	t.bank.Part = workload.Part{Behaviour: behaviour}
	t.bank.First = t.encrypt(t.Number, func(u *actor.Update) {
		u.IsGarbage = behaviour == workload.Garbage
		if !u.IsGarbage {
			// The screen cannot see below an upload's rounding, which hides all that a very light bank sends.
			u.Weight, u.Factor = t.bank.Cap, cheatFactor
		}
	})
	if t.awaitOpening() {
		t.bank.Behave(ctx)
	}
	t.bank.Part = workload.Part{}
}

// awaitOpening reports whether the round was seen to open before it was over. Banks play a round as
// soon as the one before has ended, and an upload that is too early is rightly refused without a screen.
func (t *turn) awaitOpening() bool {
	for more := true; more; more = clock.Sleep(t.Over, actor.RetryPause) {
		if _, err := t.Operator.Round(t.Over, t.Number); err == nil {
			return true
		}
	}
	return false
}
