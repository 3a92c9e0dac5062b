package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOneVerySlowTurnLeavesFewTurns(t *testing.T) {
	s := turnSupply{supply: supply{size: mostTurns}}
	if s.adjust(time.Now(), 8*time.Second, time.Second, 1, mostTurns); s.size > mostTurns/8 {
		t.Errorf("after a turn that took eight times too long, there are %d", s.size)
	}
}

func TestAFullLinkTakesNoTurnsFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		work := func(bank int, peer round.NodeName) {
			request := piece(bankName(bank), "", 0)
			request.Bytes = 300e3
			lease := must.Get(a.Acquire(t.Context(), request))
			must.Do(lease.Work(t.Context(), peer))
			time.Sleep(100 * time.Millisecond)
			lease.Done(nil)
		}
		var all sync.WaitGroup
		defer all.Wait()
		for bank := range 40 {
			all.Go(func() { work(bank, "full") })
		}
		synctest.Wait()
		began := time.Now()
		if work(40, "idle"); time.Since(began) > 100*time.Millisecond {
			t.Errorf("a piece for an idle link took %s", time.Since(began))
		}
	})
}

func TestTheDoorShutsOnceEnoughBytesWaitHoweverYoungTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		ctx, cancel := context.WithCancel(t.Context())
		for bank := range 2 + mostQueuedBytes/round.MaxPieceBytes {
			if strain := a.measure().strain; strain > 1 {
				t.Fatalf("%d pieces have shut the door", bank)
			}
			request := piece(bankName(bank), "", 0)
			request.Bytes = round.MaxPieceBytes
			lease := must.Get(a.Acquire(ctx, request))
			go func() {
				err := lease.Work(ctx, "peer")
				<-ctx.Done()
				lease.Done(err)
			}()
			synctest.Wait()
		}
		if a.measure().strain <= 1 {
			t.Error("the door is open")
		}
		cancel()
		if synctest.Wait(); a.measure().strain > 0 {
			t.Error("pieces that have left still count")
		}
	})
}
