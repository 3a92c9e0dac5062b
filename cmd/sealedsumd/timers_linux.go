package main

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a thread's sleep. The default is 50 µs.
const timerSlack = time.Millisecond

// relaxTimers lets the node's threads oversleep a little. While any goroutine runs, Go's monitor
// thread sleeps for 20 µs at a time, which took a seventh of a node's processor time in a
// virtual machine. No timeout of ours is that fine, and a thread that is woken is not delayed.
func relaxTimers() {
	// New threads inherit the setting. The call fails in a build with cgo, which then only uses more time.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
