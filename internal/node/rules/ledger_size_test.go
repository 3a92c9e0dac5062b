package rules_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A ledger at its quota refuses even the writes that would empty it.
func TestNoRoundOpensWhileUnretiredRoundsWouldFillTheLedger(t *testing.T) {
	const smallestQuota, leastReceiptBytes = 2 << 30, 1 << 10
	s := published(t).Copy()
	model := *s.Rounds[1]
	model.BanksIn = manyBanks
	s.Settings.RetainRounds, s.Settings.Manual = 1000, false
	clear(s.Rounds)
	opens := func() bool {
		c, _ := s.Next(rules.Clock{SinceOpening: time.Hour})
		return c != nil && c.Head.Newest > s.Newest
	}
	for s.Newest, s.Latest = 0, 0; opens(); {
		s.Newest, s.Latest = s.Newest+1, s.Latest+1
		s.Rounds[s.Latest] = new(model)
		s.Rounds[s.Latest].Number = s.Latest
		if len(s.Rounds)*manyBanks*leastReceiptBytes > smallestQuota/2 {
			t.Fatalf("rounds still open, with the receipts of %d in the ledger", len(s.Rounds))
		}
	}
	if len(s.Rounds) < 3 || !strings.Contains(s.Shortfall(), "would fill the ledger") {
		t.Errorf("after %d rounds, the status says %q", len(s.Rounds), s.Shortfall())
	}
	s.Rounds[1].Phase = round.Retired
	if !opens() {
		t.Error("a round has retired, and still no round opens")
	}
}
