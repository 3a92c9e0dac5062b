package aggregator

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 193. Each node's kit runs elsewhere for a moment, in the middle of a round.
func TestRoundsGoOnAfterOtherProcessesHaveJoinedAsTheNodes(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 4, quorum: 4, diskBytes: 240 * updateBytes}, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1)
		for _, name := range x.all() {
			must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
				other, _ := s.Node(name)
				other.AckKey, _, _ = ed25519.GenerateKey(nil)
				return s.Join(other), nil
			}))
		}
		time.Sleep(5 * time.Second)
		x.mustSubmit(1, 2, 3)
		x.mustRead(1)
		x.mustSettle()
	})
}
