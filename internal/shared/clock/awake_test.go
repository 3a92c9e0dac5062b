package clock

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAfterAwakeCallsOnceAndNotAfterItsStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls, stoppedCalls atomic.Int64
		defer AfterAwake(time.Second, 8*time.Second, func() { calls.Add(1) })()
		stop := AfterAwake(time.Second, 8*time.Second, func() { stoppedCalls.Add(1) })
		time.Sleep(9*time.Second - time.Millisecond)
		stop()
		early := calls.Load()
		time.Sleep(time.Minute)
		if early != 0 || calls.Load() != 1 || stoppedCalls.Load() != 0 {
			t.Errorf("%d calls came early, %d in all, and %d after a stop", early, calls.Load(), stoppedCalls.Load())
		}
	})
}
