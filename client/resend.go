package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/spool"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func (b *Bank) outbox() spool.Outbox { return spool.In(string(b.state)) }

// sealedSpools opens the whole spools that earlier runs left for round n.
func (b *Bank) sealedSpools(n round.Number) ([]*spool.Spool, error) {
	keys := b.spoolKeys(n)
	return b.outbox().Sealed(n, func(id round.KeyID) *residue.Params {
		if i := keys.index(id); i >= 0 {
			return keys[i].Params()
		}
		return nil
	})
}

// signedSpools opens those of them that the bank may have signed, and so may send again.
func (b *Bank) signedSpools(n round.Number) (signed []*spool.Spool, err error) {
	spools, err := b.sealedSpools(n)
	for _, s := range spools {
		if b.state.MayHaveSigned(s.Label) {
			signed = append(signed, s)
		} else {
			s.Close()
		}
	}
	return signed, err
}

// tendSpools goes through the ciphertext that the bank has kept of the rounds up to one. Until a round retires,
// its result may be on only two disks, so the bank keeps its part and sends again what the cluster has lost.
// Whatever cannot be settled quickly is left for the next call. Each round has its own time for that.
func (b *Bank) tendSpools(ctx context.Context, upTo round.Number, began time.Time) {
	const roundsAtOnce = 32
	rounds := slices.DeleteFunc(b.outbox().Rounds(), func(n round.Number) bool { return n > upTo })
	needs := make([]remote.Need, len(rounds))
	var g errgroup.Group
	g.SetLimit(roundsAtOnce)
	for i, n := range rounds {
		g.Go(func() error { needs[i] = b.cluster.NeedOfEarlier(ctx, n); return nil })
	}
	_ = g.Wait() // none fails
	ctx, cancel := timeToMend(ctx, began)
	defer cancel()
	for i, n := range rounds {
		if needs[i].IsOver {
			b.outbox().Drop(n)
		} else {
			g.Go(func() error { b.mend(ctx, n, needs[i]); return nil })
		}
	}
	_ = g.Wait()
}

// timeToMend keeps a node that asks for pieces, and takes them slowly, from holding up a call for long.
// It grows with the time that the call has taken so far, so that a slow link has enough.
func timeToMend(ctx context.Context, began time.Time) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timing.Transfer+2*time.Since(began))
}

// mender returns what a wait calls when nodes lack pieces of round n.
func (b *Bank) mender(n round.Number) func(context.Context, remote.Need) {
	var firstAsked time.Time
	return func(ctx context.Context, need remote.Need) {
		firstAsked = cmp.Or(firstAsked, time.Now())
		ctx, cancel := timeToMend(ctx, firstAsked)
		defer cancel()
		b.mend(ctx, n, need)
	}
}

// mend sends the pieces that nodes lack, from every encryption that was signed for a round. The cluster takes only
// the one that has the receipt. After a failure the replicas ask again, and the status names the loss meanwhile.
func (b *Bank) mend(ctx context.Context, n round.Number, need remote.Need) {
	if !need.IsLacking() {
		return
	}
	spools, _ := b.signedSpools(n)
	defer spool.CloseAll(spools)
	var sending sync.WaitGroup
	for _, s := range spools {
		sending.Go(func() { _ = b.cluster.Mend(ctx, s.Upload(), need) })
	}
	sending.Wait()
}

// resend offers the cluster every encryption that was signed for a round. The
// cluster takes only the one that has the receipt, and only until the round retires.
func (b *Bank) resend(ctx context.Context, n round.Number) error {
	spools, failures := b.signedSpools(n)
	defer spool.CloseAll(spools)
	for _, s := range spools {
		err := b.cluster.Resend(ctx, s.Upload())
		if refusal.Is(err, refusal.Unavailable) {
			return err
		}
		if !refusal.Is(err, refusal.Duplicate, refusal.RoundClosed, refusal.Abandoned, refusal.Expired) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
