package rules_test

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func atoi(word string) int {
	n, _ := strconv.Atoi(word)
	return n
}

// sumInGroups has the commands about groups, checkpoints and partial sums. They concern the newest round.
func (f *federation) sumInGroups(command string, args []string) string {
	group := round.GroupID{Round: f.Newest, Group: atoi(args[0])}
	switch command {
	case "found": // NODES BANKS GROUP_BANKS starts afresh, with nodes from a on, and banks x, y, z, u, v and w
		g := testGenesis()
		g.Nodes, g.Members, g.Settings.GroupBanks = nil, nil, atoi(args[2])
		for _, name := range "abcdefgh"[:atoi(args[0])] {
			g.Nodes = append(g.Nodes, round.Node{Name: round.NodeName(name)})
		}
		for _, name := range "xyzuvw"[:atoi(args[1])] {
			g.Members = append(g.Members, policy.Member{Bank: round.Bank(name), Cap: 10})
		}
		*f = *newFederation(g)
	case "groups":
		return fmt.Sprint(f.Rounds[f.Newest].Groups, " of ", f.Rounds[f.Newest].GroupBanks, " banks")
	case "group": // BANK
		return fmt.Sprint(f.GroupOf(f.Rounds[f.Newest], round.Bank(args[0])).Group)
	case "follows": // NODE
		return fmt.Sprint(f.view().GroupsFor(round.NodeName(args[0])))
	case "in": // GROUP, and a command for a node that reads only that group's receipts
		f.following = []int{group.Group}
		defer func() { f.following = nil }()
		return f.do(args[1], args[2:])
	case "knows": // BANK: whether the node would have seen its receipt
		_, known := f.view().ReceiptOf(f.Newest, round.Bank(args[0]))
		return fmt.Sprint(known)
	case "stage": // ROUND
		return f.view().Stage(f.Rounds[round.Number(atoi(args[0]))]).String()
	case "count":
		return fmt.Sprint(f.view().ReceiptCount(f.Rounds[f.Newest]))
	case "summarize": // GROUP, and perhaps: overdue
		return f.apply(f.view().Summarize(group, args[1] == "overdue"), nil)
	case "checkpoint": // GROUP
		return f.apply(f.view().Checkpoint(group), nil)
	case "due": // GROUP
		due, known := f.view().DueSum(group)
		if !known {
			return fmt.Sprint("unknown, agreed ", f.view().IsCheckpointAgreed(group))
		}
		return fmt.Sprint(due, " agreed ", f.IsCheckpointAgreed(group))
	case "sum": // GROUP RECEIPTS SIGNER, and any of: different, first-shard, miscounted
		return f.apply(f.reportPartials(group, atoi(args[1]), args[2], args[3:]))
	case "sum-again": // GROUP RECEIPTS NODE: it writes its report a second time, which no honest node does
		g, _ := f.Group(group)
		for _, h := range g.Sums[0] {
			if h.Report.Node == round.NodeName(args[2]) && h.Receipts == atoi(args[1]) {
				f.AddPartialReport(h.Report, h.Signer)
			}
		}
	case "tamper": // GROUP WHAT: somebody changes the last report, and every node checks it as it reads it
		return f.tamperWithReport(group, args[1])
	case "agreed": // GROUP LEAST_RECEIPTS lists the agreed sums of the first shard
		var sums []string
		for _, sum := range f.AgreedSums(round.GroupShard{GroupID: group}, atoi(args[1])) {
			sums = append(sums, fmt.Sprint(sum.Receipts, " by ", f.SignersOf(round.GroupShard{GroupID: group}, sum)))
		}
		return fmt.Sprint(sums)
	case "reported": // GROUP RECEIPTS
		return fmt.Sprint(f.IsReported(round.GroupShard{GroupID: group}, atoi(args[1])))
	default:
		return noSuchCommand
	}
	return "ok"
}

// view returns the state as the node that runs a rule has it.
func (f *federation) view() *rules.State {
	if f.following == nil {
		return f.State
	}
	s := f.Copy()
	s.Followed = f.following
	for id := range f.GroupsInView() {
		s.ForgetGroups(id.Round)
	}
	for id, was := range f.GroupsInView() {
		s.EditGroup(id, func(g *rules.Group) { g.Summary, g.Checkpoint, g.Sums = was.Summary, was.Checkpoint, was.Sums })
		receipts, _ := f.ReceiptsOf(id)
		for _, receipt := range receipts {
			if slices.Contains(f.following, id.Group) {
				s.AddReceipt(receipt)
			}
			if slices.Contains(f.following, id.Group) && !f.IsPending(receipt) {
				s.ApplyMark(id, receipt.Bank, 0)
			}
		}
	}
	return s
}

func (f *federation) reportPartials(
	group round.GroupID, receipts int, signer string, flags []string,
) (*rules.Change, error) {
	var sums []record.PartialSum
	for shard := range f.Rounds[group.Round].Shards() {
		sum := record.PartialSum{Shard: shard, Receipts: receipts, Hash: round.Hash{byte(receipts), byte(shard)}}
		if slices.Contains(flags, "different") {
			sum.Hash[2]++
		}
		params := f.Rounds[group.Round].Params
		entries, _ := f.ReceiptsOf(group)
		for _, e := range entries[:min(receipts, len(entries))] {
			sum.Fingerprint = params.AddScaled(sum.Fingerprint, fingerprintOf(e.Bank, shard), e.Weight)
		}
		if slices.Contains(flags, "miscounted") && shard == 0 {
			sum.Fingerprint = params.AddScaled(sum.Fingerprint, fingerprintOf("x", shard), 1)
		}
		if shard == 0 || !slices.Contains(flags, "first-shard") {
			sums = append(sums, sum)
		}
	}
	return f.view().ReportPartials(group, round.NodeName(signer[:1]), sums, f.signer(signer), time.Now())
}

func (f *federation) tamperWithReport(group round.GroupID, what string) string {
	g, _ := f.Group(group)
	holders := g.Sums[0]
	report, s := *holders[len(holders)-1].Report, *f.State
	r := *s.Rounds[group.Round]
	s.Rounds = map[round.Number]*round.Round{r.Number: &r}
	switch what {
	case "node":
		report.Node = "d"
	case "sums":
		report.Sums = report.Sums[:1]
	case "federation":
		s.Genesis[0]++
	case "key":
		r.Key.ID[0]++
	case "quorum":
		r.Quorum--
	}
	_, err := s.SignerOf(&report)
	return answer(err)
}

// applyToGroups does what the ledger does with the records of groups.
func (f *federation) applyToGroups(c *rules.Change) (did []string) {
	if id := c.Checkpoint; id != nil {
		receipts, _ := f.ReceiptsOf(*id)
		f.EditGroup(*id, func(g *rules.Group) { g.Checkpoint = len(receipts) })
		did = append(did, fmt.Sprint("checkpoint at ", len(receipts)))
	}
	if c.Summary != nil {
		summary := must.Get(record.ParseGroupSummary(c.Summary.Bytes()))
		did = append(did, fmt.Sprintf("%d banks of weight %d", summary.Banks, summary.Total))
		if summary.Final {
			did = append(did, fmt.Sprint(len(summary.Entries), " listed"))
		}
		f.Revision++
		summary.Revision = f.Revision
		f.EditGroup(summary.GroupID, func(g *rules.Group) { g.Summary = summary })
	}
	if c.Partial != nil {
		f.AddPartialReport(c.Partial, must.Get(f.SignerOf(c.Partial)))
		if c.Partial.Final {
			did = append(did, "final")
		}
	}
	return did
}
