package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Receipts that come while another is being written wait for it, and then share one transaction.
// Only in a crowd does one wait for company (pace.go).

// receiptsPerTxn keeps the largest receipts within etcd's default limits.
const receiptsPerTxn = 32

// txn is a transaction that has yet to be sent.
type txn struct {
	guards []Guard
	ops    []Op
}

// receiptBatch is some receipts that were all decided on the same head.
type receiptBatch struct {
	head     int64
	receipts map[string]txn // by the receipt's key
	// dueAt is when it stops waiting for company or for the batch before it, and sentAt is zero until it has.
	dueAt, sentAt time.Time
	// ended is closed once done and err are set.
	ended chan struct{}
	done  bool
	err   error
}

// send carries out the transaction of a change.
func (l *Ledger) send(ctx context.Context, state *rules.State, c *rules.Change, t txn) (done bool, err error) {
	if isOnlyReceipt := c.Receipt != nil && len(t.ops) == 2; !isOnlyReceipt { // The other is its tick.
		return l.kv.Txn(ctx, t.guards, t.ops)
	}
	b := l.joinBatch(ctx, state.HeadRevision, t)
	select {
	case <-b.ended:
		return b.done, b.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (l *Ledger) joinBatch(ctx context.Context, head int64, t txn) *receiptBatch {
	l.mu.Lock()
	defer l.mu.Unlock()
	key, last := t.ops[0].Key, l.batch
	if last == nil || !last.takes(head, key) {
		l.batch = &receiptBatch{head: head, receipts: map[string]txn{}, ended: make(chan struct{})}
		var before <-chan struct{}
		if pause := l.committers.pause(l.state); pause > 0 {
			l.batch.dueAt = time.Now().Add(pause)
		} else if last != nil {
			before, l.batch.dueAt = last.ended, last.sentAt.Add(overlapAfter)
		}
		// The first caller may give up, and the others must not lose their transaction with it.
		go l.sendBatch(context.WithoutCancel(ctx), l.batch, before)
	}
	l.batch.receipts[key] = t
	return l.batch
}

func (b *receiptBatch) takes(head int64, key string) bool {
	_, isRepeat := b.receipts[key]
	hasRoom := b.sentAt.IsZero() && len(b.receipts) < receiptsPerTxn
	return hasRoom && b.head == head && !isRepeat
}

func (l *Ledger) sendBatch(ctx context.Context, b *receiptBatch, before <-chan struct{}) {
	defer close(b.ended)
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	if left := time.Until(b.dueAt); left > 0 {
		clock.Await(ctx, before, nil, left)
	}
	l.mu.Lock()
	b.sentAt = time.Now()
	l.mu.Unlock()
	t := merged(b.receipts)
	b.done, b.err = l.kv.Txn(ctx, t.guards, t.ops)
}

// merged holds if every one of the transactions would. It has the receipts in the order of their keys, as a list
// of the ledger shows them. A watch shows them as they stand here, and all nodes must have the same order.
func merged(receipts map[string]txn) (all txn) {
	ticks := map[string]Op{}
	for _, key := range slices.Sorted(maps.Keys(receipts)) {
		t := receipts[key]
		for _, guard := range t.guards {
			if !slices.Contains(all.guards, guard) {
				all.guards = append(all.guards, guard)
			}
		}
		all.ops, ticks[t.ops[1].Key] = append(all.ops, t.ops[0]), t.ops[1]
	}
	for _, key := range slices.Sorted(maps.Keys(ticks)) {
		all.ops = append(all.ops, ticks[key])
	}
	return all
}
