package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
)

func TestAHolderThatIsDownloadingItsCallsIsNotAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{Mailboxes: new(Mailboxes)})
		go func() {
			calls := r.Poll(t.Context(), "holder", time.Minute)
			if clock.Sleep(t.Context(), 3*awayAfter) {
				r.Deliver("holder", holders.Answer{ID: calls[0].ID})
			}
		}()
		synctest.Wait()
		keep := &holders.Keep{Shares: []holders.Share{{Sealed: make([]byte, 500_000)}}}
		if _, err := r.mailbox("holder").ask(t.Context(), holders.Call{Keep: keep}); err != nil {
			t.Error(err)
		}
	})
}
