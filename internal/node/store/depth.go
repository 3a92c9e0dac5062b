package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// journal/slow-disks.md has the measurements.
const (
	// A disk is slow if none of its last writesInRate has shown slowRate, in bytes a second. So neither a stall nor
	// a short processor passes for that.
	slowRate, writesInRate = 20e6, 8
	// A slow disk gets the pieces that it writes in leastQueue, or in loneTimes the quickest of the last loneWrites
	// that it had to itself. So one that is only slow to answer gets twice as many each time.
	leastQueue, loneTimes, loneWrites = 100 * time.Millisecond, 2.2, 16
	// wholeQueue is the weight of a write that fills the queue.
	wholeQueue = 1 << 20
)

// depth keeps pieces waiting in the process, and not at a slow disk. A receipt needs dozens of small writes in a row,
// by the ledger and for the sums, and each of those would wait behind all the pieces there.
//
// It covers the transfer and not the fsync, since fsyncs that are slow may still cost little more together than alone.
type depth struct {
	queue *semaphore.Weighted
	// front is held by the next write to go, so that each is weighed by the rate as it is by then.
	front chan struct{}

	mu    sync.Mutex
	bytes int // under way
	begun uint64
	// Both have the latest last.
	rates []float64
	lone  []time.Duration
}

func newDepth() *depth {
	return &depth{
		queue: semaphore.NewWeighted(wholeQueue), front: make(chan struct{}, 1),
		rates: slices.Repeat([]float64{slowRate}, writesInRate), lone: make([]time.Duration, loneWrites),
	}
}

// limit returns a write that waits for its turn.
func (d *depth) limit(write blockCall) blockCall {
	return func(fd int, blocks [][]byte, offset int64) (int, error) {
		bytes := 0
		for _, b := range blocks {
			bytes += len(b)
		}
		defer d.begin(bytes)()
		return write(fd, blocks, offset)
	}
}

// begin waits until so many bytes may go to the disk.
func (d *depth) begin(bytes int) (end func()) {
	d.front <- struct{}{}
	weight := d.weightOf(bytes)
	_ = d.queue.Acquire(context.Background(), weight) // only a context could fail it
	<-d.front
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bytes, d.begun = d.bytes+bytes, d.begun+1
	began, before, number := time.Now(), d.bytes, d.begun
	return func() {
		defer d.queue.Release(weight)
		took := max(time.Since(began), time.Nanosecond)
		d.mu.Lock()
		defer d.mu.Unlock()
		// The disk has written about all that was under way, in the time that this write took.
		d.rates = append(d.rates[1:], float64(max(before, d.bytes))/took.Seconds())
		if before == bytes && d.begun == number {
			d.lone = append(d.lone[1:], took)
		}
		d.bytes -= bytes
	}
}

// weightOf is how much of the queue a write takes, which is none unless the disk is slow.
func (d *depth) weightOf(bytes int) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	rate := slices.Max(d.rates)
	if rate >= slowRate {
		return 0
	}
	fitting := rate * max(leastQueue.Seconds(), loneTimes*slices.Min(d.lone).Seconds())
	return int64(min(float64(bytes)/max(fitting, 1), 1) * wholeQueue)
}
