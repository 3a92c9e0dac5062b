package admission

import (
	"context"
	"math"
	"time"
)

// A piece on a slow link would hold its buffer for a minute, and a few dozen slow banks
// would hold them all. Fast banks would then wait, and slow pieces would be dropped and
// sent again. So when memory gets short, a slow piece goes on arriving in a file.
const (
	// With 90 slow banks in a group, that cut the receipt wait from 30 s to 1.6 s (journal/cost-of-a-bank.md).
	spillAfter = time.Second
	// scratchFactor bounds those files, as a multiple of the memory for pieces.
	scratchFactor = 4
)

// Spill offers a bank's piece that is still arriving a place on the disk, if the bytes that are left will
// be slow and memory is short. The caller must call release when its file is gone.
func (l *Lease) Spill(left int) (release func(), ok bool) {
	took := time.Since(l.since)
	isSlow := took >= spillAfter && float64(took)*float64(left) >= float64(spillAfter)*float64(l.bytes-left)
	if l.pool != l.a.pools[BankPiece] || !isSlow || !l.pool.isHalfLent() {
		return nil, false
	}
	now, cancel := context.WithCancel(context.Background())
	cancel() // with no room on the disk either, the piece just stays where it is
	release, err := l.a.Supplies.scratch.take(now, l.bytes, 0)
	return release, err == nil
}

// WithoutMemory gives the lease's memory to others while read runs, and then gets new
// memory. It is served first, because a bank has spent a long time on this piece.
func (l *Lease) WithoutMemory(ctx context.Context, read func() error) error {
	l.spilled.Store(true)
	l.endArriving()
	l.Release()
	if err := read(); err != nil {
		return err
	}
	giveBack, err := l.pool.take(ctx, l.bytes, math.MinInt64)
	if err == nil {
		l.giveBack = giveBack
	}
	return err
}
