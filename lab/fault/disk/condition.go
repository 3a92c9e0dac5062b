package disk

import "time"

// Condition is something that is wrong with a disk for a while.
type Condition int

const (
	// Full fails every write that needs a new block, and reports no free space.
	// The ledger may still use space that it has reserved, or that it frees.
	Full Condition = iota
	// Slow takes SlowBytesPerSecond, shared fairly between writers.
	Slow
	// FailingSync fails every fsync, and loses what the store had not synced.
	FailingSync
	// Hung answers no write and no fsync until it is mended.
	Hung
	// LateStore takes LateSync over each fsync of the store's, and is as quick as
	// ever for the ledger. A receipt can so overtake a write that was not waited for.
	LateStore
	conditions
)

// SlowBytesPerSecond is the speed of a slow disk.
const SlowBytesPerSecond = 5_000_000

// LateSync is how long a late fsync takes.
const LateSync = time.Second
