package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"golang.org/x/sync/errgroup"
)

// Most callers ask about rounds, keys or orders, which are all in the shared stream. They need not wait until the
// view has caught up with the groups. Every bank is such a caller, so in a crowd these reads are paced.

const readsAtOnce = 16

// sharedReads is guarded by the Ledger's mutex.
type sharedReads struct {
	kick  clock.Signal
	crowd crowd
	// wanted is the last mark that anybody has waited for, begun that of the newest read
	// which has not failed, and confirmed the last one that the view has caught up with.
	wanted, begun, confirmed Mark
}

// SyncShared is SyncSince without the groups' own records: the view may lack
// the receipts, checkpoints and partial sums that came after the last change of the head.
func (l *Ledger) SyncShared(ctx context.Context, mark Mark) (*rules.State, error) {
	return l.awaitMark(ctx, mark, &l.shared.wanted, &l.shared.confirmed, l.shared.kick, nil)
}

// readShared makes the linearizable reads behind SyncShared.
func (l *Ledger) readShared(ctx context.Context) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for ctx.Err() == nil {
		l.mu.Lock()
		isWanted := l.shared.wanted > max(l.shared.begun, l.shared.confirmed)
		var pause time.Duration
		if isWanted && isTakingReceipts(l.state) { // Otherwise the crowd is waiting for an aggregate.
			pause = l.shared.crowd.pause(l.state)
		}
		l.mu.Unlock()
		if !isWanted {
			clock.Await(ctx, nil, l.shared.kick, timing.Idle)
			continue
		} else if pause > 0 {
			clock.Sleep(ctx, pause)
		}
		begun, done := make(chan struct{}), make(chan struct{})
		reads.Go(func() error {
			defer close(done)
			return l.readSharedOnce(ctx, begun)
		})
		<-begun
		clock.Await(ctx, done, nil, overlapAfter)
	}
	return reads.Wait()
}

func isTakingReceipts(s *rules.State) bool { return isUnderWay(s) && s.Current().Phase == round.Open }

func (l *Ledger) readSharedOnce(ctx context.Context, begun chan<- struct{}) error {
	l.activity.Note()
	l.mu.Lock()
	l.started++
	mark, view := l.started, snapshot{l.state, l.positions}
	l.shared.begun = mark
	l.mu.Unlock()
	close(begun)

	streams := view.streams() // The shared one is the first, unless the view has yet to be loaded.
	upToDate, err := l.catchUp(ctx, view, streams[:min(len(streams), 1)])
	if errors.Is(err, errRewound) {
		return err
	}
	l.readFailed(ctx, err)
	if !upToDate {
		clock.Sleep(ctx, timing.QuickRetry)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if upToDate {
		l.confirmShared(mark)
	} else if l.shared.begun == mark {
		l.shared.begun = 0
		l.shared.kick.Raise()
	}
	return nil
}

// confirmShared is called with mu held.
func (l *Ledger) confirmShared(mark Mark) {
	l.shared.confirmed = max(l.shared.confirmed, mark)
	close(l.confirms)
	l.confirms = make(chan struct{})
}
