package admission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// crowd keeps many banks of one model sending pieces, each of which holds its memory for a while.
func crowd(ctx context.Context, a *Controller, banks int, holds time.Duration) (served *atomic.Int64) {
	served = new(atomic.Int64)
	r := large
	r.UploadBytes = 1e12 // so that no meter slows the crowd
	for i := range banks {
		go func() {
			ticket, _ := a.issue(bankName(i), r.Number, 1, true) // the front of the queue
			for n := 0; ctx.Err() == nil; n++ {
				request := piece(bankName(i), ticket.Token, 0)
				request.Round, request.Pieces = r, []round.Hash{{byte(n), byte(n >> 8)}}
				if lease, err := a.Acquire(ctx, request); err == nil {
					if holds < time.Second {
						_ = lease.Work(ctx, "peer")
					}
					time.Sleep(holds)
					served.Add(1)
					lease.Done(nil)
					lease.Release()
				}
			}
		}()
	}
	return served
}

func TestBusyModelCannotStarveAnother(t *testing.T) {
	// Short pieces compete for turns, and long ones for memory.
	for _, holds := range []time.Duration{50 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			busy := newNode()
			quiet := New(busy.Config)
			ctx, stop := context.WithCancel(t.Context())
			crowd(ctx, busy, 2000, holds)
			open := keepShut(busy)
			time.Sleep(3 * time.Second)

			began := time.Now()
			ticket := awaitTicket(ctx, quiet, visit("latecomer", large, ""))
			lease, err := quiet.Acquire(ctx, piece("latecomer", ticket.Token, 1))
			if err == nil {
				err = lease.Work(ctx, "peer")
			}
			if waited := time.Since(began); err != nil || waited > 2*holds {
				t.Errorf("behind 2,000 banks of another model, a piece waited %s: %v", waited, err)
			} else {
				lease.Done(nil)
				lease.Release()
			}
			open()
			stop()
			time.Sleep(time.Minute)
		})
	}
}

func TestBusyModelsShareEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		big := newNode()
		small := New(big.Config)
		ctx, stop := context.WithCancel(t.Context())
		servedBig, servedSmall := crowd(ctx, big, 2000, time.Second), crowd(ctx, small, 100, time.Second)
		time.Sleep(30 * time.Second)
		stop()
		time.Sleep(time.Minute)
		ofBig, ofSmall := servedBig.Load(), servedSmall.Load()
		t.Logf("2,000 banks were served %d pieces, and 100 banks of another model %d", ofBig, ofSmall)
		if ofSmall < ofBig*8/10 || ofBig < ofSmall*8/10 {
			t.Error("the shares are not equal")
		}
		// The memory holds 80 pieces, and each takes a second.
		if ofBig+ofSmall < 30*80*9/10 {
			t.Error("memory stood idle while pieces waited")
		}
	})
}
