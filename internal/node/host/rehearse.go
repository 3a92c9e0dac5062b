package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// With more than mostThreads, a node's link or disk is the likelier limit.
const mostThreads = 4

// Rehearse keeps the process's threads busy for some time, and returns how many steps of a plain loop they ran in a
// second. That shows the processors' speed, and what a host, a quota or other programs withhold of them. The loop has
// no vector instructions, since most of a node's time goes to the kernel's carrying of packets.
func Rehearse(span time.Duration) int64 {
	const stepsAtOnce = 1 << 16
	var steps atomic.Int64
	var threads sync.WaitGroup
	began := time.Now()
	for range min(runtime.GOMAXPROCS(0), mostThreads) {
		threads.Go(func() {
			for x := uint64(1); x != 0 && time.Since(began) < span; steps.Add(stepsAtOnce) {
				for range stepsAtOnce { // Xorshift never reaches 0, but the compiler must work that out step by step.
					x ^= x << 13
					x ^= x >> 7
					x ^= x << 17
				}
			}
		})
	}
	threads.Wait()
	return int64(float64(steps.Load()) / time.Since(began).Seconds())
}
