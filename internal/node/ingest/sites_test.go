package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Nodes a and b come to share a zone, and c is in a second. The third zone is down.
func TestTwoCopiesInOneSiteGetNoReceipt(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u := x.upload(0)
		acks := must.Get(u.sendTo(x.a))
		must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
			change := s.Join(round.Node{Name: "d", Zone: "third", Down: true, AckKey: make([]byte, 32)})
			i, _ := s.IndexOf(x.c.self)
			change.Head.Nodes[i].Zone = "second"
			return change, nil
		}))
		synctest.Wait()
		_, err := u.commitAt(x.a, acks)
		x.expectRefusal("with both copies in one site", err, refusal.MissingAcks)

		x.c.copies = fails
		_, err = u.sendTo(x.a)
		x.expectRefusal("without the second site", err, refusal.Unavailable)

		x.c.copies, x.c.delay = succeeds, 20*time.Second
		acks = must.Get(u.sendTo(x.a))
		if _, err := u.commitAt(x.a, acks); err != nil {
			x.Errorf("the node did not wait for the second site's late copy: %v", err)
		}
	})
}
