package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestQueueServesLowestPlaceFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(1)
		release, _ := q.take(t.Context(), 1, 9)
		var order []int64
		for _, ticket := range []int64{3, 1, 2} {
			go func() {
				release, _ := q.take(t.Context(), 1, ticket)
				order = append(order, ticket)
				release()
			}()
		}
		synctest.Wait()
		release()
		release()
		synctest.Wait()
		if !slices.Equal(order, []int64{1, 2, 3}) || q.lent != 0 {
			t.Errorf("served %v, with %d still lent", order, q.lent)
		}
	})
}

func TestQueueRefusesInsteadOfWaitingForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(1)
		if _, err := q.take(t.Context(), 5, 0); err != nil {
			t.Fatalf("an empty queue refused a large request: %v", err)
		}
		if _, err := q.take(context.Background(), 1, 0); !refusal.Is(err, refusal.Overloaded) || q.wanted() {
			t.Errorf("got %v, contended %v", err, q.wanted())
		}
	})
}
