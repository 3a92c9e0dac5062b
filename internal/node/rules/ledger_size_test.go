package rules_test

import (
	"maps"
	"slices"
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

func TestARoundRetiresOnTwoDisksOnlyIfNoThirdNodeWorksAndTheLedgerWouldFill(t *testing.T) {
	for _, c := range []struct {
		rounds          round.Number
		isDown, retires bool
	}{{100, true, true}, {100, false, false}, {3, true, false}} {
		s := published(t).Copy()
		r := s.Rounds[1]
		s.Settings.RetainRounds, s.Settings.Manual, r.BanksIn = 1000, true, manyBanks
		s.Nodes = slices.Clone(s.Nodes[:3])
		r.ResultReplicas = slices.Repeat([]round.ReplicaSet{{s.Nodes[0].Name, s.Nodes[1].Name, s.Nodes[2].Name}}, r.Shards())
		r.Groups = [][]round.ReplicaSet{r.ResultReplicas}
		s.Nodes[2].Down = c.isDown
		s.Reports[1] = map[round.NodeName]*rules.Report{}
		for _, n := range s.Nodes[:2] {
			s.Reports[1][n.Name] = &rules.Report{
				Incarnation: n.Incarnation, HasManifest: true, Results: maps.Collect(slices.All(r.Results)), Consents: []int{0},
			}
		}
		for ; s.Latest < c.rounds; s.Newest = s.Latest {
			s.Latest++
			s.Rounds[s.Latest] = new(*r)
			s.Rounds[s.Latest].Number = s.Latest
		}
		change, _ := s.Next(rules.Clock{})
		if retires := change != nil && slices.Contains(change.Retire, 1); retires != c.retires {
			t.Errorf("%+v: the next step is %+v", c, change)
		}
	}
}
