package restore

// The base and the pins name rounds and snapshots, so their orders are worked out afresh from what the cluster has now.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// setBase reports whether the base is settled, or waits only for a second operator.
func (j *job) setBase(ctx context.Context) bool {
	if j.meant.LacksBase {
		j.report.Leave(fmt.Sprint("have every bank start model ", cmp.Or(j.meant.Model, policy.FirstModel),
			" again from its initial weights, and then resume by hand, or remove that model"),
			"it was reverted, and banks would go on from a discarded round", !j.isResumed)
	}
	if j.meant.Base == 0 {
		return true
	}
	o := j.meant.RevertOrder()
	// One operator's revert to a former base is from the restore of a kit that has seen less.
	isByHand := func(other *policy.Order) bool {
		return other.Revert != 0 && (other.Approval != nil || !slices.Contains(j.meant.FormerBases, other.Revert))
	}
	switch {
	case slices.ContainsFunc(j.given, o.IsRepeatedBy):
	case slices.ContainsFunc(j.given, isByHand):
		j.report.Leave(o, undoesNewer, false)
		return true
	case j.isResumed:
		j.report.Leave(o, roundsWentOn, false)
		return true
	default:
		what, err := operate.Reversion(ctx, j.model, j.meant.Base)
		if err == nil {
			err = j.give(ctx, what)
		}
		if err != nil && operate.OnlyProposed(err) == nil {
			j.report.refuse(o, err)
			return false
		} else if err != nil {
			return true
		}
	}
	j.report.Repeated = append(j.report.Repeated, o.String())
	return true
}

// unboundNodes names the nodes that have all of a ledger's orders, and would still take updates from any base.
func (j *job) unboundNodes(ctx context.Context, ledger *policy.Snapshot) (names []string) {
	if j.meant.Base == 0 {
		return nil
	}
	for _, node := range ledger.Head.Nodes {
		conn := j.model.Conn(node.Name)
		if conn == nil {
			continue
		}
		soon, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
		its, err := conn.Snapshot(soon)
		cancel()
		if err == nil && its.Orders == ledger.Orders && its.Reverts.Between(its.Head.Latest, j.FirstRound).To == 0 {
			names = append(names, string(node.Name))
		}
	}
	return names
}

// setPins pins before it frees, since a round may be retained only for a pin that is to go. A pin that finds no room
// is tried again afterwards.
func (j *job) setPins(ctx context.Context) {
	rounds := slices.Sorted(maps.Keys(j.meant.Pins))
	var refused []round.Number
	for _, n := range rounds {
		if j.meant.Pins[n] && j.setPin(ctx, n) != nil {
			refused = append(refused, n)
		}
	}
	for _, n := range rounds {
		if j.meant.Pins[n] {
			continue
		}
		if err := j.setPin(ctx, n); err != nil && operate.OnlyProposed(err) == nil {
			j.report.refuse(j.meant.PinOrder(n), err)
		}
	}
	for _, n := range refused {
		switch err := j.setPin(ctx, n); {
		case refusal.Is(err, refusal.Expired):
			j.report.leaveOut(j.meant.PinOrder(n), refusal.From(err).Message)
		case err != nil && j.report.Proposed == nil:
			j.report.refuse(j.meant.PinOrder(n), err)
		}
	}
}

func (j *job) setPin(ctx context.Context, n round.Number) (err error) {
	o := j.meant.PinOrder(n)
	isDone := slices.ContainsFunc(j.given, func(other *policy.Order) bool {
		return o.Pin != nil && other.Pin != nil && other.Pin.Round == n || o.Unpin != 0 && other.Unpin == n
	})
	if !isDone && j.isResumed {
		j.report.Leave(o, roundsWentOn, false)
		return nil
	}
	what := o.Instruction
	if !isDone && o.Pin != nil {
		what, err = operate.Pinning(ctx, j.model, n)
	}
	if !isDone && err == nil {
		err = j.give(ctx, what)
	}
	if err == nil {
		j.report.Repeated = append(j.report.Repeated, o.String())
	}
	return err
}
