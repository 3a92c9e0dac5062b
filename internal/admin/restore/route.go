package restore

import (
	"context"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

const (
	undoesNewer  = "it would undo an order that was given since the restore"
	roundsWentOn = "rounds have gone on, so it could undo a later order"
)

// followRoute takes the steps in their sequence, but for those that an earlier run has taken in it.
// It fails only before it has come to any.
func (j *job) followRoute(ctx context.Context, route []intent.Order) error {
	now, err := j.model.AgreedPolicy(ctx)
	if err != nil {
		return err
	}
	given := j.given
	newer := slices.DeleteFunc(slices.Clone(given), func(other *policy.Order) bool {
		return slices.ContainsFunc(route, func(o intent.Order) bool { return o.IsRepeatedBy(other) })
	})
	held := -1 // is the last order that was in force without being given again
	for i, o := range route {
		at := slices.IndexFunc(given, o.IsRepeatedBy)
		isOutdated := slices.ContainsFunc(route[i+1:], o.IsOutdatedBy)
		switch obstacle := j.obstacleTo(o); {
		case o.IsImplied && (held != i-1 || isOutdated || j.isResumed):
			continue
		case at >= 0:
			given = given[at+1:]
		case (obstacle != "" || j.isResumed) && isOutdated:
			j.report.leaveOut(o, "a later order has taken its place")
			continue
		case obstacle != "" && j.holds(o, now):
			held = i
		case o.Reshape != nil && o.Reshape.BaseKey != j.Key && j.LacksNewerKey:
			j.report.NotRehearsed = append(j.report.NotRehearsed, o.String())
			continue
		case obstacle != "":
			j.report.Leave(o, obstacle, !j.isResumed && (o.IsAgreed || o.Reshape != nil))
			continue
		case slices.ContainsFunc(newer, o.WouldUndo):
			j.report.Leave(o, undoesNewer, false)
			continue
		case j.isResumed:
			j.report.Leave(o, roundsWentOn, false)
			continue
		default:
			given = nil // Those that follow this one must follow it again.
			if !j.takeStep(ctx, o, isOutdated) {
				continue
			}
		}
		j.report.Repeated = append(j.report.Repeated, o.String())
	}
	return nil
}

// takeStep reports whether the order is in force.
func (j *job) takeStep(ctx context.Context, o intent.Order, isOutdated bool) bool {
	err := j.give(ctx, o.Again())
	switch {
	case err == nil || operate.OnlyProposed(err) != nil:
	case j.LacksNewerKey:
		j.report.NotRehearsed = append(j.report.NotRehearsed, o.String())
	case isOutdated:
		j.report.leaveOut(o, "a later order has taken its place")
	default:
		j.report.refuse(o, err)
	}
	return err == nil
}

// obstacleTo says why an order cannot be given as it was, or is empty.
func (j *job) obstacleTo(o intent.Order) string {
	switch shape := o.Reshape; {
	case o.Terms != nil:
		return "it takes two operators"
	case o.AddModel != nil:
		return "it needs another name, since banks remember what this one meant"
	case shape != nil && shape.BaseKey != j.Key:
		return "it was planned for another key"
	}
	return ""
}

// holds reports whether the model has the order's terms or shape already, under whatever key.
func (j *job) holds(o intent.Order, now *policy.Snapshot) bool {
	if o.Reshape == nil {
		return o.IsAgreed && *o.Terms == now.Terms
	}
	layout, limits := j.model.Federation().Model, j.model.Federation().Plan.Limits()
	if now.Shape != nil {
		layout, limits = now.Shape.Layout, now.Shape.Plan.Limits()
	}
	return reflect.DeepEqual(layout, o.Reshape.Layout) && limits == o.Reshape.Plan.Limits()
}
