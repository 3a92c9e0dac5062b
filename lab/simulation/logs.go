package simulation

// Three voters commit with two logs, so a node can see a write that its own log lacks. If the other two disks are then
// lost, the ledger goes on without that write. With [Scenario.LogLag], every node's log is so far behind. At each
// deletion and each statement, the oracle then takes those writes for lost, and looks at what the node would have left.

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// write is the ledger after one transaction, and when the logs have that.
type write struct {
	state    *rules.State
	loggedAt time.Time
}

func (o *oracle) noteWrite() {
	if o.w.LogLag > 0 {
		o.writes = append(o.writes, write{o.state, time.Now().Add(o.w.LogLag)})
	}
}

// afterALoss returns the ledger without the writes that a node's log lacks.
func (o *oracle) afterALoss() *rules.State {
	for _, w := range slices.Backward(o.writes) {
		if !time.Now().Before(w.loggedAt) {
			return w.state
		}
	}
	return new(rules.State)
}

// logsWait returns what the voter does in package daemon, or nil if the logs do not lag.
func (p *process) logsWait() func(context.Context, int64) bool {
	if p.w.LogLag == 0 {
		return nil
	}
	return func(ctx context.Context, revision int64) bool {
		defer p.enter()()
		writes := p.w.oracle.writes
		own := writes[slices.IndexFunc(writes, func(w write) bool { return w.state.Revision >= revision })]
		if time.Now().Before(own.loggedAt) {
			p.w.note("log awaited", p.name, "")
		}
		return p.leg(ctx, opRead, p.w.dice(p.name, "log"), max(time.Until(own.loggedAt), 0)) == nil
	}
}

// checkDeletionOutlivesALoss checks a file that has just been removed.
func (o *oracle) checkDeletionOutlivesALoss(m *machine, name string, old *content) {
	if o.w.LogLag == 0 {
		return
	}
	left := o.afterALoss()
	for _, it := range old.items {
		r := left.Rounds[it.round]
		isRetired := r != nil && r.Phase == round.Retired
		switch {
		case m.drive.visible.holds(it.hash), r == nil && it.round <= left.Newest:
		case it.kind != aPiece && it.kind != aPartial:
			if !isRetired || !slices.Contains(r.Former, m.record.Name) {
				o.w.violate("deleted on a write that may be lost: %s removed %s", m.name, name)
			}
		case it.receipts > 0 && !isRetired && !hasSumIn(left, m, o.sumsCovering(it), left.Saved(it.place.GroupID)):
			o.w.violate("deleted on a write that may be lost: %s removed %s", m.name, name)
		}
	}
}

// checkStatementOutlivesALoss checks one piece that a node has signed for.
func (o *oracle) checkStatementOutlivesALoss(m *machine, piece *item) {
	if o.w.LogLag == 0 {
		return
	}
	left := o.afterALoss()
	entry, _ := left.ReceiptOf(piece.round, piece.update.header.Bank)
	sums := o.sumsCovering(piece)
	if entry == nil || !m.drive.visible.holds(piece.hash) && !hasSumIn(left, m, sums, piece.receipts+len(sums)) {
		o.w.violate("signed on a write that may be lost: %s, for %s", m.name, piece.update.header.Bank)
	}
}

// hasSumIn reports whether a node has one of some sums, of at most so many entries, that a ledger has two signers of.
func hasSumIn(state *rules.State, m *machine, sums []*item, most int) bool {
	return slices.ContainsFunc(sums, func(sum *item) bool {
		return sum.receipts <= most && m.drive.visible.holds(sum.hash) && len(signersIn(state, sum)) >= 2
	})
}
