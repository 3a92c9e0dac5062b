package clock

import (
	"sync"
	"time"
)

// awakeSteps is how many timers make up the patience of AfterAwake.
const awakeSteps = 8

// AfterAwake calls f once something is due and then overdue by patience, unless it is stopped first. The patience
// passes only while this process runs on time. One that was paused or starved may have the answer waiting in a socket,
// and its peers on the same machine may not have run either. f is never running once stop has returned.
func AfterAwake(due, patience time.Duration, f func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	step, left := patience/awakeSteps, awakeSteps
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(due+step, func() {
		mu.Lock()
		defer mu.Unlock()
		if left--; left > 0 {
			timer.Reset(step)
		} else if left == 0 {
			f()
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		left = 0
		timer.Stop()
	}
}
