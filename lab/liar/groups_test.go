package liar

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// twoGroups has banks 1 and 3 on three of its nodes, and banks 2 and 4 on the others.
func twoGroups(s *devcluster.Spec) { s.Nodes, s.Federation.GroupBanks = 6, 1 }

// Most nodes know a group's banks only from a summary, which any node can write.
func TestNodeCannotAddABankToAGroupsSummary(t *testing.T) {
	v := newVictim(t, twoGroups)
	f := v.forger()
	clustertest.Submit(t, v.Cluster, 1, 0, 1)
	if groups := len(f.state().Rounds[1].Groups); groups != 2 {
		t.Fatalf("the round has %d groups", groups)
	}
	f.write(func(s *round.State, c *round.Change) {
		id := round.GroupID{Round: 1, Group: 1}
		entries := append(round.EntriesOf(s.Groups[id].Receipts), round.Entry{Bank: "bank-0004", Weight: 1})
		c.Summary = &round.GroupSummary{GroupID: id, Weights: round.Weights{Banks: 2, Heaviest: 1, Total: 2}, Final: true, Entries: entries, Revision: s.Groups[id].Summary.Revision}
		c.Rounds = []*round.Round{new(*s.Rounds[1])}
		c.Rounds[0].Phase = round.Closed
	})
	// The group's own replicas see that the quorum is missing. The others see a
	// quorum, but find no sum that two nodes have signed for that list.
	for _, name := range f.state().Rounds[1].Groups[1][0] {
		v.until(slices.IndexFunc(v.Nodes(), func(n devcluster.Node) bool { return n.Name == string(name) }), "fewer banks than the quorum")
	}
	for name, report := range f.state().Reports[1] {
		if report.Signature.Value != nil {
			t.Errorf("%s vouched for the round", name)
		}
	}
}

func TestLargestShareHoldsAcrossGroups(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) {
		twoGroups(s)
		s.Federation.LargestShare, s.Federation.Deadline = 50, time.Millisecond
	})
	must.Do(v.submit(1, 1, 1000))
	clustertest.Submit(t, v.Cluster, 1, 0, 2)
	// The round has its quorum and is past its deadline, but waits for a counterweight.
	must.Do(v.submit(3, 1, 1000))
	if a := must.Get(v.bank(1).Fetch(v.ctx, 1, clustertest.Patience)); len(a.Manifest.Banks) != 4 {
		t.Errorf("the round has %v", a.Manifest.Banks)
	}
	for m := must.Get(v.operator.Await(v.ctx, 1, 0)).Manifest; v.operator.AuditSignatures(v.ctx, m) != nil; time.Sleep(20 * time.Millisecond) {
		if v.ctx.Err() != nil {
			t.Fatal("the groups' nodes do not have every bank's signature")
		}
	}
}
