package liar

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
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
	f.write(func(s *rules.State, c *rules.Change) {
		id := round.GroupID{Round: 1, Group: 1}
		receipts, _ := s.ReceiptsOf(id)
		entries := append(record.EntriesOf(receipts), record.Entry{Bank: "bank-0004", Weight: 1})
		c.Summary = &record.GroupSummary{
			GroupID:  id,
			Weights:  round.Weights{Banks: 2, Heaviest: 1, Total: 2},
			Final:    true,
			Entries:  entries,
			Revision: s.SummaryOf(id).Revision,
		}
		c.Rounds = []*round.Round{new(*s.Rounds[1])}
		c.Rounds[0].Phase, c.Rounds[0].Overdue = round.Closed, f.overdue(s, 1)
	})
	// The group's own replicas see that the quorum is missing. The others see a
	// quorum, but find no sum that two nodes have signed for that list.
	for _, name := range f.state().Rounds[1].Groups[1][0] {
		v.until(slices.IndexFunc(v.Nodes(), func(n devcluster.Node) bool { return n.Name == string(name) }),
			"fewer banks than the quorum")
	}
	for name, report := range f.state().Reports[1] {
		if report.Signature.Value != nil {
			t.Errorf("%s vouched for the round", name)
		}
	}
}

func TestEveryNodeCountsEveryGroupsReceipts(t *testing.T) {
	v := newVictim(t, twoGroups)
	bank := remote.New(must.Get(kit.Open(v.BankKit(0))), nil)
	clustertest.Submit(t, v.Cluster, 1, 0, 1)
	for name := range bank.Nodes() {
		if got := must.Get(bank.Conn(name).Status(v.ctx)).Receipts; got != 2 {
			t.Errorf("%s counts %d receipts, not 2", name, got)
		}
	}
}

func TestLargestPortionHoldsAcrossGroups(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) {
		twoGroups(s)
		s.Federation.LargestPortion, s.Federation.Deadline = 50, time.Millisecond
	})
	must.Do(v.submit(1, 1, 1000))
	clustertest.Submit(t, v.Cluster, 1, 0, 2)
	// The round has its quorum and is past its deadline, but waits for a counterweight.
	must.Do(v.submit(3, 1, 1000))
	if a := must.Get(v.bank(1).Fetch(v.ctx, 1, clustertest.Patience)); len(a.Manifest.Banks) != 4 {
		t.Errorf("the round has %v", a.Manifest.Banks)
	}
	v.awaitAudit(1)
}

// Nodes of another group take a group's receipts on the word of two nodes' partial sums.
// So the forger lets those be made under the banks' own terms, and then slips in orders
// that weaken the terms and are dated before the round.
func TestTermsCannotBeWeakenedAfterTheUpdatesWereAdded(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, func(s *devcluster.Spec) {
		twoGroups(s)
		s.Caps, s.Federation.Quorum, s.Federation.Deadline = append(s.Caps, 1000, 1000), 5, time.Second
	})
	f, id := v.forger(), round.GroupID{Round: 1, Group: 0}
	clustertest.Submit(t, v.Cluster, 1, 0, 2, 4)
	f.await("a partial sum of all three", func(s *rules.State) bool {
		due, _ := s.DueSum(id)
		return due == 3 && s.IsCheckpointAgreed(id)
	})
	f.write(func(s *rules.State, c *rules.Change) {
		tip := policy.Tip{Position: s.Position()}
		for _, operator := range []round.Signer{v.operator.Credentials(), v.member(identity.Operator, "oscar")} {
			order := must.Get(tip.Sign(operator, time.Now(), policy.Instruction{Terms: &round.Terms{Quorum: 3}}))
			c.Orders, tip.Position = append(c.Orders, order), round.Position{Count: tip.Position.Count + 1, Hash: order.Hash()}
		}
		r := new(*s.Rounds[1])
		r.Quorum, r.Phase, r.Orders, r.ResultReplicas = 3, round.Closed, 2, r.Groups[1]
		c.Rounds, c.FirstOrder = []*round.Round{r}, 1
	})
	f.await("the group's last report", func(s *rules.State) bool {
		g, _ := s.Group(id)
		return slices.ContainsFunc(g.Sums[0], func(h rules.SignedSum) bool { return h.Report.Final })
	})
	if _, err := v.operator.Await(v.ctx, 1, 3*time.Second); !refusal.Is(err, refusal.NotPublished) {
		t.Errorf("three banks that asked for a quorum of 5 were published: %v", err)
	}
}

// The forger swaps a receipt that the replicas have added for another, and hopes that
// they store the old sum under the new list's name.
func TestRunningSumCannotBeRelabelled(t *testing.T) {
	v := newVictim(t, nil)
	f, id := v.forger(), round.GroupID{Round: 1}
	clustertest.Submit(t, v.Cluster, 1, 0, 1, 2)
	swapped := append(slices.Clone(f.state().ReceiptsInView(1)[:2]), f.signedUpload(1, 3))
	f.deleteKeys("/receipt/")
	for _, receipt := range swapped {
		f.write(func(_ *rules.State, c *rules.Change) { c.Receipt = receipt })
	}
	f.editRound(1, func(r *round.Round) { r.Phase = round.Closed })
	s := f.await("a sum of three receipts", func(s *rules.State) bool { return s.Latest == 1 || s.IsCheckpointAgreed(id) })
	if s.Latest == 1 {
		return // the replicas began again, and the fingerprints of what they added up are the new list's
	}
	r := s.Rounds[1]
	var want, got residue.Fingerprint
	for _, receipt := range swapped {
		want = r.Params.AddScaled(want, receipt.Fingerprint, receipt.Weight)
	}
	relabelled := true
	for shard := range r.Shards() {
		sum := s.AgreedSums(round.GroupShard{GroupID: id, Shard: shard}, 3)[0]
		got = r.Params.AddScaled(got, sum.Fingerprint, 1)
		relabelled = relabelled && sum.Entries == record.HashEntries(record.ConditionsOf(r), record.EntriesOf(swapped))
	}
	if relabelled && got != want {
		t.Error("two nodes signed the sum of other updates than those that it names")
	}
}

// A bank's own signature is good in any group, so only its place on the roster keeps it from counting twice.
func TestBankCannotCountInTwoGroups(t *testing.T) {
	v := newVictim(t, twoGroups)
	f := v.forger()
	clustertest.Submit(t, v.Cluster, 1, 0, 1)
	receipt, _ := f.state().ReceiptOf(1, "bank-0001")
	again := *receipt
	again.Group = 1
	f.write(func(_ *rules.State, c *rules.Change) { c.Receipt = &again })
	f.editRound(1, func(r *round.Round) { r.Phase = round.Closed })
	for node := range v.Nodes() {
		v.until(node, `"bank-0001" is out of order or listed twice`)
	}
}
