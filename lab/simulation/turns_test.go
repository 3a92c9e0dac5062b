package simulation

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// A busy machine preempts a goroutine at any point. If that could end its turn, seeds would not replay there.
// Whoever receives from a timer that is already due runs that timer, which the runtime counts as a goroutine.
func TestRunningATimerEndsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		patched.seed(1)
		due := time.NewTimer(time.Second)
		time.Sleep(2 * time.Second)
		other := make(chan struct{})
		go close(other)
		<-due.C
		runtime.Gosched()
		select {
		case <-other:
			t.Error("another goroutine ran, though this one had not waited")
		default:
		}
	})
}
