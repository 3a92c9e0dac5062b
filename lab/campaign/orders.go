package campaign

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// What an operator does in a campaign with Options.Administer.
const (
	// The last bank is revoked this many rounds in, and goes on trying.
	revokeAfter = 2
	rotateOneIn = 3
	// drainStorm is how long faults may hold a drain up before all are healed.
	drainStorm = 30 * time.Second
)

// trusted returns the banks that are never revoked.
func (l *load) trusted() []*actor.Bank {
	if l.Administer {
		return l.banks[:len(l.banks)-1]
	}
	return l.banks
}

// reopen reads a bank's kit again. No node tells a revoked bank of new nodes.
func (l *load) reopen(b *actor.Bank) *actor.Bank {
	reopened, err := actor.OpenBank(l.kits, b.Name, b.Cap)
	if err != nil {
		l.abort(err)
		return b
	}
	return reopened
}

// whileAdmitted ends the revoked bank's turn when its certificate expires. Nobody renews that, and from then
// on no node takes its connections. So it would never hear "forbidden", and would keep trying for ever.
func (l *load) whileAdmitted(ctx context.Context, b *actor.Bank) (context.Context, context.CancelFunc) {
	if slices.Contains(l.trusted(), b) {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, b.Kit.Credentials.Certificate().NotAfter)
}

// administer gives one round's orders, among its uploads.
func (t *turn) administer(ctx context.Context) {
	t.wait(t.deadline)
	if t.ordinal() == revokeAfter {
		t.ordering.RLock()
		expelled := t.banks[len(t.banks)-1].Name
		t.expelling.Store(true)
		t.Persist(ctx, history.Event{Op: history.Revoke, Round: t.Number, Bank: expelled},
			func(ctx context.Context, _ *history.Event) error {
				_, err := operate.Revoke(ctx, t.Operator, round.Revocation{Role: string(identity.Bank), Name: string(expelled)})
				return err
			})
		t.ordering.RUnlock()
	}
	if !t.Mail && t.ordinal()%rotateOneIn == 0 && t.rotating.TryLock() {
		defer t.rotating.Unlock()
		t.unlessQuiet(func() { t.rotate(ctx) })
	}
}

func (l *load) rotate(ctx context.Context) {
	key, err := nextKey(l.key)
	for _, b := range l.banks {
		if err == nil {
			err = kit.InstallKey(b.Kit.Dir, key.ID(), key.Marshal(), 0)
		}
	}
	if err == nil { // The authority must know the newest key, to confirm it after a restore.
		err = kit.InstallNextKey(dealer.AuthorityDir(l.kits), key.ID(), key.Marshal())
	}
	if err != nil {
		l.abort(err)
		return
	}
	l.newKeys.Store(round.KeyID(key.ID()), key)
	l.Persist(ctx, history.Event{Op: history.Rotate, Key: key.ID()}, func(ctx context.Context, e *history.Event) error {
		outcome, err := operate.Amend(ctx, l.Operator, policy.Amendment{Key: new(sharing.ForNodes(key))})
		if err == nil {
			e.Round = outcome.NextRound
		}
		return err
	})
}

// keyOf returns round n's key. If that may be a new one, it waits for the opening.
func (l *load) keyOf(ctx context.Context, n round.Number) *ckks.Key {
	if l.added != nil {
		return l.keyOfShape(ctx, n)
	}
	for l.Administer || l.Mail {
		info, err := l.Operator.Round(ctx, n)
		if err == nil {
			if key, ok := l.newKeys.Load(info.Key.ID); ok {
				return key.(*ckks.Key)
			}
		}
		if err == nil || refusal.Is(err, refusal.Abandoned) || !clock.Sleep(ctx, actor.RetryPause) {
			break
		}
	}
	return l.key
}

// drainAtRandom is strikeAtRandom while one node after another is drained.
func (n *nemesis) drainAtRandom(ctx context.Context) bool {
	n.must(n.rig.Snapshot())
	for {
		recovered := n.addNode() && n.settle(ctx) && n.expectWhole(ctx) && n.drainNode(ctx) && n.strikeBetweenDrains(ctx)
		if !recovered || n.Now() > n.Duration {
			return recovered
		}
	}
}

// strikeBetweenDrains adds the restores and calamities, which need a healthy cluster.
func (n *nemesis) strikeBetweenDrains(ctx context.Context) bool {
	if !n.Restores && !n.Calamities {
		return true
	}
	if n.damaged.Load() {
		go n.awaitRepair(ctx, n.lastHarm, n.nodes) // the last wait was for a node that has left
	}
	return (!n.Restores || n.awaitHealth(ctx) && n.restore(ctx)) && (!n.Calamities || n.nextCalamity(ctx))
}

// drainNode lets faults strike any node, the leaving one too. Its disk is
// destroyed the moment that the drain returns.
func (n *nemesis) drainNode(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.must(n.rig.Snapshot(n.nodes...))
	if n.damaged.Load() {
		go n.awaitRepair(ctx, n.lastHarm, n.nodes) // the last wait was for a node that has left
	}
	n.keepDisks()
	leaving, head := n.aim()[0], n.upTo(shortFault)
	n.leaving = append(n.leaving, leaving)
	e := history.Event{Op: history.Fault, Start: n.Now(), Note: "drain", Nodes: []string{leaving}}
	var gone atomic.Bool
	go func() {
		// A drain is rightly refused while too few other nodes work.
		for pause := head; !gone.Load() && clock.Sleep(ctx, pause); pause = time.Second {
			_, err := operate.Drain(ctx, n.Operator, round.NodeName(leaving), func(why string) {
				n.logf("drain %s: %s", leaving, why)
			})
			if err == nil {
				_, err = n.rig.Apply(workload.Wipe, leaving)
				n.must(err)
				n.Add(e)
				gone.Store(true)
			}
		}
	}()
	if !n.strikeUntil(ctx, func() bool { return gone.Load() || n.Now() > e.Start+drainStorm }) ||
		!n.expect(ctx, leaving+" to be drained", func(*api.Status) bool { return gone.Load() }) {
		return false
	}
	n.nodes = n.staying()
	return true
}

// staying returns the nodes that are neither lost nor being drained.
func (n *nemesis) staying() []string {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node string) bool { return slices.Contains(n.leaving, node) })
}
