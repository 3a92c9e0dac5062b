package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAFullProcessorShutsTheDoorOfAModelWhosePiecesWaitInMemory(t *testing.T) {
	for _, reopens := range []string{"processor", "memory"} {
		synctest.Test(t, func(t *testing.T) {
			var isFull atomic.Bool
			isFull.Store(true)
			a := newNode()
			a.Supplies.ProcessorIsFull = isFull.Load
			otherModel := New(a.Config)
			lease := must.Get(a.Acquire(t.Context(), Request{Use: BankPiece, Bytes: a.Supplies.bufferBytes/2 + 1}))
			lease.Buffer()
			fold := sync.OnceFunc(lease.Retain(0))
			defer fold()
			lease.Done(nil)
			lease.Release()

			began := time.Now()
			if awaitTicket(t.Context(), otherModel, visit("alder", large, "")); time.Since(began) > 0 {
				t.Errorf("another model's bank waited %s", time.Since(began))
			}
			time.AfterFunc(time.Second, map[string]func(){"processor": func() { isFull.Store(false) }, "memory": fold}[reopens])
			awaitTicket(t.Context(), a, visit("alder", large, ""))
			if waited := time.Since(began); waited < time.Second || waited > time.Second+2*doorPoll {
				t.Errorf("the %s had room after 1 s, and the bank waited %s", reopens, waited)
			}
			time.Sleep(time.Minute) // for the door's last look
		})
	}
}

// A processor that never gave the right answer would have this test run out of time.
func TestTheProcessorIsFullOnlyWhileGoroutinesWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var p Processor
	var isOver atomic.Bool
	var busy sync.WaitGroup
	for range 2 {
		busy.Go(func() {
			for !isOver.Load() {
				runtime.Gosched()
			}
		})
	}
	for !p.IsFull() {
		time.Sleep(lookEvery)
	}
	isOver.Store(true)
	busy.Wait()
	for p.IsFull() {
		time.Sleep(lookEvery)
	}
}
