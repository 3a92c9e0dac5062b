// Package stack spares short-lived goroutines the cost of growing their stacks by degrees.
package stack

// Grow gives a new goroutine a stack of 16 KB, in one step and while there is little on it to move. Go would
// double it three times, deep inside a handshake or a request (journal/cheaper-receipts.md).
//
//go:noinline
func Grow() {
	var frame [10 << 10]byte
	use(frame[:])
}

//go:noinline
func use([]byte) {}
