package fault

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorTimeOf reads a process's clock, which is far finer than what /proc shows.
func processorTimeOf(pid int) (time.Duration, error) {
	const schedulersClock = 2 // as clock_getcpuclockid makes the number
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulersClock), &t)
	return time.Duration(t.Nano()), err
}
