package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// GroupFaults are aimed at groups of banks and their partial sums.
var GroupFaults = []Fault{
	{"regroup", (*world).regroup},
	{"replica replaced twice", (*world).replaceTwice},
	{"forged partial sum", (*world).forgePartialSum},
}

// regroup has the operator change how many groups the next rounds have.
func (w *world) regroup(m *machine, d dice, _ time.Duration) {
	c, banks := w.newClient("operator"), pick(d, 1, 2, 3, 100)
	w.spawn(func() {
		// It need not work.
		_ = c.order(m, fmt.Sprint("regroup ", banks),
			policy.Instruction{Amend: &policy.Amendment{GroupBanks: &banks}}, rules.Handover{})
	})
}

// changeSpeeds records any speeds, as a node does that has asked the others, so that shards move.
func (w *world) changeSpeeds(m *machine, d dice, _ time.Duration) {
	c, speeds := w.newClient("surveyor"), map[round.NodeName]float64{}
	for _, other := range w.machines {
		speeds[other.record.Name] = pick(d, 1.0, 2, 4, 1e9)
	}
	w.spawn(func() {
		change, _ := ask(c, m, "speeds", func(ctx context.Context, n *aggregator.Node) (*rules.Change, error) {
			return n.View.Update(ctx, func(s *rules.State) (*rules.Change, error) { return s.NoteSpeeds(speeds), nil })
		})
		if change != nil && len(change.Rounds) > 0 {
			w.note("shards moved by speed", m.name, "")
		}
	})
}

// replaceTwice silences a replica of the current round until another has taken its seat, and
// soon afterwards that one too. A node that is lost for good takes its files with it.
func (w *world) replaceTwice(_ *machine, d dice, _ time.Duration) {
	r := w.oracle.state.Current()
	if r == nil {
		return
	}
	group, shard, seat := d.IntN(len(r.Groups)), d.IntN(r.Shards()), d.IntN(round.Replicas)
	seated := func() round.NodeName {
		if now := w.oracle.state.Rounds[r.Number]; now != nil {
			return now.Groups[group][shard][seat]
		}
		return ""
	}
	w.spawn(func() {
		for range 2 {
			name, length := seated(), w.Settings.ReplaceAfter+2*callTimeout
			if name == "" || !w.stormy {
				return
			}
			if m := w.machine(name); !m.lost && d.chance(0.3) {
				w.loseNode(m, d, 0)
			} else {
				cutFrom(func(string) bool { return true })(w, m, d, length)
			}
			if !w.await(length, func() bool { return seated() != name }) || !w.sleep(w.ctx, d.upTo(time.Second)) {
				return
			}
		}
		w.note("replaced twice", "oracle", "")
	})
}

// forgePartialSum has one node store, sign and report a sum of updates that nobody sent.
func (w *world) forgePartialSum(m *machine, d dice, _ time.Duration) {
	r := w.oracle.state.Current()
	if r == nil || len(r.GroupShardsOf(m.record.Name)) == 0 {
		return
	}
	id := pick(d, r.GroupShardsOf(m.record.Name)...)
	receipts, _ := w.oracle.state.ReceiptsOf(id.GroupID)
	if len(receipts) == 0 {
		return
	}
	span := r.Span(id.Shard)
	data := exactSum(r.Key.Residue, span, []*update{newUpdate(r, "nobody", 1, d)})
	sum := record.PartialSum{
		Shard:    id.Shard,
		Receipts: len(receipts),
		Entries:  record.HashEntries(record.ConditionsOf(r), record.EntriesOf(receipts)),
		Hash:     round.HashOf(data),
	}
	sum.Fingerprint, _ = r.Params.SumFingerprint(span.First, data) // the sum is well formed
	w.oracle.forged[sum.Hash] = m
	m.drive.visible[fmt.Sprintf("rounds/%d/partials/%d/%s", r.Number, id.Shard, sum.Hash)] = &content{data: data}
	c, signer := w.newClient("forger"), w.federation.Node(m.record.Name)
	w.spawn(func() {
		_, _ = ask(c, m, "forge", func(ctx context.Context, n *aggregator.Node) (*rules.Change, error) { // it need not work
			return n.View.Update(ctx, func(s *rules.State) (*rules.Change, error) {
				return s.ReportPartials(id.GroupID, m.record.Name, []record.PartialSum{sum}, signer, time.Now())
			})
		})
	})
}

// checkNotForged checks a file that a node is about to store.
func (o *oracle) checkNotForged(m *machine, data []byte) {
	if forger := o.forged[round.HashOf(data)]; forger != nil {
		o.w.violate("believed one node: %s copied a partial sum that only %s has signed", m.name, forger.name)
	}
}

// checkView checks that a node which sees a round closed has all the receipts of its groups.
func (o *oracle) checkView(p *process) {
	if p.node == nil {
		return
	}
	view, _ := p.node.View.State()
	for _, r := range view.SortedRounds() {
		for group := range r.Groups {
			receipts, known := view.ReceiptsOf(round.GroupID{Round: r.Number, Group: group})
			has, want := len(receipts), len(o.history(r.Number).groups[group])
			if (r.Phase == round.Closed || r.Phase == round.Published) && known && has != want {
				o.w.violate("torn view: %s sees round %d %s, with %d of the %d receipts of group %d",
					p.name, r.Number, r.Phase, has, want, group)
			}
		}
	}
}

// noteCoverage counts the events of a transaction that a campaign should be seen to reach.
func (o *oracle) noteCoverage(before *rules.State) {
	r := o.state.Current()
	if r == nil {
		return
	}
	if before.Rounds[r.Number] == nil {
		o.w.Counts[fmt.Sprintf("round with %d groups", len(r.Groups))]++
		if last := before.Rounds[r.Number-1]; last != nil && len(last.Groups) != len(r.Groups) {
			o.w.Counts["number of groups changed"]++
		}
	}
	for group, placement := range r.Groups {
		id := round.GroupID{Round: r.Number, Group: group}
		was, _ := before.Group(id) // the oracle follows every group
		is, _ := o.state.Group(id)
		if was.Checkpoint > 0 && is.Checkpoint > was.Checkpoint {
			o.w.Counts["further checkpoint"]++
		}
		for shard, replicas := range placement {
			for _, h := range is.Sums[shard][min(len(was.Sums[shard]), len(is.Sums[shard])):] { // A strike voids some.
				signers := before.SignersOf(round.GroupShard{GroupID: id, Shard: shard}, h.PartialSum)
				if h.Report.Node == replicas.Standby() && len(signers) < round.VouchersNeeded && o.forged[h.Hash] == nil {
					o.w.Counts["standby made a sum"]++
				}
			}
		}
	}
}

// stray offers a sound update to the nodes of another group, as if the bank belonged there.
// They may take it only if they serve its own group too. The oracle sees any second receipt.
func (u *upload) stray(r *round.Round) {
	own := u.w.oracle.state.GroupOf(r, u.header.Bank).Group
	others := slices.Delete(slices.Clone(r.Groups), own, own+1)
	placement := pick(u.dice, others...)
	if u.sendPiecesOnce(r, placement) != nil {
		u.w.note("stray pieces refused", u.name, "")
		return
	}
	u.w.note("stray claim: "+string(codeOf(u.commitOnce(r, pick(u.dice, placement[0][:]...)))), u.name, "")
}
