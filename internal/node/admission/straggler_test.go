package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// narrowLink carries one piece at a time, in the order in which they come.
type narrowLink struct {
	perPiece time.Duration
	mu       sync.Mutex
	freeAt   time.Time
}

func (l *narrowLink) carry(ctx context.Context) error {
	l.mu.Lock()
	wait := max(time.Until(l.freeAt), 0) + l.perPiece
	l.freeAt = time.Now().Add(wait)
	l.mu.Unlock()
	clock.Sleep(ctx, wait)
	return ctx.Err()
}

// stragglerIsInTime plays one node, whose link to the other replicas carries three updates before the deadline.
// A straggler needs a third of that time, and begins a second before so many other banks.
func stragglerIsInTime(t *testing.T, others int) (inTime bool) {
	const pieces, window = 14, 4
	r := Round{Number: 1, Deadline: 20 * time.Second, UpdateBytes: 4e6, UploadBytes: 4e6}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), r.Deadline)
		defer cancel()
		a, copies := newNode(), &narrowLink{perPiece: r.Deadline / 3 / pieces}
		upload := func(bank round.Bank, uplink *narrowLink) bool {
			ticket := awaitTicket(ctx, a, visit(bank, r, ""))
			send := func(i int) error {
				request := piece(bank, ticket.Token, byte(i))
				request.Round, request.Bytes = r, r.UploadBytes/pieces
				lease, err := a.Acquire(ctx, request)
				if err != nil {
					return err
				}
				defer lease.Release()
				if err = uplink.carry(ctx); err == nil {
					err = lease.Work(ctx, "peer")
				}
				if err == nil {
					err = copies.carry(ctx)
				}
				lease.Done(err)
				return err
			}
			var senders sync.WaitGroup
			for first := range window {
				senders.Go(func() {
					for i := first; i < pieces && ctx.Err() == nil; {
						if send(i) == nil {
							i += window
						} else {
							clock.Sleep(ctx, 100*time.Millisecond)
						}
					}
				})
			}
			senders.Wait()
			return ctx.Err() == nil
		}
		var banks sync.WaitGroup
		banks.Go(func() { inTime = upload("straggler", &narrowLink{perPiece: r.Deadline / 3 / pieces}) })
		time.Sleep(time.Second)
		for i := range others {
			banks.Go(func() { upload(bankName(i), &narrowLink{perPiece: time.Millisecond}) })
		}
		banks.Wait()
	})
	return inTime
}

func TestARushAtASlowNodeDoesNotHoldBackAStragglerThatBeganFirst(t *testing.T) {
	t.Parallel()
	if !stragglerIsInTime(t, 0) {
		t.Fatal("the straggler is late even by itself")
	}
	if !stragglerIsInTime(t, 20) {
		t.Fatal("banks that began later made the straggler miss the deadline")
	}
}
