package simulation

// patchedRuntime has what testdata/runtime.txtar adds to Go's runtime.
type patchedRuntime struct {
	// seed hands the order of the bubble's goroutines, timers, selects and maps to a seed.
	seed func(uint64)
	// state changes with each of those choices.
	state func() uint64
	// skew gives a goroutine, and those that it starts, a wall clock that is off
	// by some nanoseconds. The monotonic clock stays everyone's.
	skew func(*int64)
}

// patched is nil in an ordinary build, which cannot run a scenario.
var patched *patchedRuntime
