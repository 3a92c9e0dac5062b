package voter

import (
	"context"
	"sync"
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

// ThirdLog keeps a receipt from its bank until three logs have it, since three voters commit with two.
//
// Three replicas must sign for an update. One that is a member answers for its own log,
// and any other for three voters' logs. journal/third-log.md has the reasons.
type ThirdLog struct {
	Voter *Voter

	mu sync.Mutex
	// Every wait from firstMiss to lastMiss has been in vain.
	firstMiss, lastMiss time.Time
}

// Await reports whether this node may sign for what the ledger wrote at a revision. It gives up when ctx ends.
func (t *ThirdLog) Await(ctx context.Context, revision int64) bool {
	if len(t.Voter.Status().Voters)/2+1 >= recovery.LogsPerReceipt {
		return true
	}
	for pause := logPoll; !t.has(ctx, revision); pause = min(2*pause, timing.Retry) {
		if t.noteMiss() > logPatience {
			return true
		}
		if !clock.Sleep(ctx, pause) {
			return false
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastMiss = time.Time{}
	return true
}

func (t *ThirdLog) has(ctx context.Context, revision int64) bool {
	if t.Voter.Status().Role != RoleNone {
		s := t.Voter.running()
		return s != nil && s.serving.Load() && s.etcd.KV().Rev() >= revision
	}
	ctx, cancel := context.WithTimeout(ctx, 2*timing.RoundTrip)
	defer cancel()
	// If there are only two voters, this node is about to be the third.
	return t.Voter.conn.HaveApplied(ctx, revision, recovery.LogsPerReceipt)
}

// noteMiss returns for how long the node has waited in vain.
func (t *ThirdLog) noteMiss() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.lastMiss) > logPatience {
		t.firstMiss = now
	}
	if now.Sub(t.firstMiss) > logPatience && t.lastMiss.Sub(t.firstMiss) <= logPatience {
		t.Voter.log.Warn("a voter does not follow the ledger, or cannot be reached from here; " +
			"receipts are confirmed without its log, so mend the ledger's ports")
	}
	t.lastMiss = now
	return now.Sub(t.firstMiss)
}
