package voter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// logPatience is how long a log may stay behind before it counts as one that does not work. A silent voter is
	// marked down sooner, and a spare takes its vote. This is for one that passes its probes and misses the ledger.
	logPatience = 20 * time.Second
	// logPoll is the first pause between looks at a log that is behind.
	logPoll = 2 * time.Millisecond
)

// AwaitLogs reports whether this node may sign for what the ledger wrote at a revision. It gives up when ctx ends.
// That keeps a receipt from its bank until three logs have it, since three voters commit with two.
//
// Three replicas must sign for an update. One that is a member answers for its own log,
// and any other for three voters' logs. journal/third-log.md has the reasons.
func (v *Voter) AwaitLogs(ctx context.Context, revision int64) bool {
	return len(v.Status().Voters)/2+1 >= recovery.LogsPerReceipt || v.thirdLog.await(ctx, revision)
}

func (v *Voter) logsHave(ctx context.Context, revision int64) bool {
	if v.Status().Role != RoleNone {
		s := v.running()
		return s != nil && s.serving.Load() && s.etcd.KV().Rev() >= revision
	}
	ctx, cancel := context.WithTimeout(ctx, 2*timing.RoundTrip)
	defer cancel()
	// If there are only two voters, this node is about to be the third.
	return v.conn.HaveApplied(ctx, revision, recovery.LogsPerReceipt)
}

// thirdLog waits for a log, unless that has lacked one and the same revision for all of logPatience.
type thirdLog struct {
	life context.Context
	has  func(ctx context.Context, revision int64) bool
	log  *slog.Logger

	isWatched, isStuck atomic.Bool
}

func (t *thirdLog) await(ctx context.Context, revision int64) bool {
	for pause := logPoll; !t.isStuck.Load() && !t.has(ctx, revision); pause = min(2*pause, timing.Retry) {
		if t.isWatched.CompareAndSwap(false, true) {
			go t.watch(revision)
		}
		if !clock.Sleep(ctx, pause) {
			return false
		}
	}
	return true
}

// watch goes on when nobody waits, so that the next receipt neither waits in vain nor passes a log that is back.
func (t *thirdLog) watch(revision int64) {
	defer t.isWatched.Store(false)
	defer t.isStuck.Store(false)
	for began := time.Now(); clock.Sleep(t.life, timing.Retry) && !t.has(t.life, revision); {
		if time.Since(began) > logPatience && !t.isStuck.Swap(true) {
			t.log.Warn("a voter does not follow the ledger, or cannot be reached from here; " +
				"receipts are confirmed without its log, so mend the ledger's ports")
		}
	}
}
