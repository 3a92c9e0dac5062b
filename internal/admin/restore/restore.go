// Package restore gives a cluster that has been restored from a backup the state that package intent has worked out,
// and checks it. A rehearsal runs the same code.
//
// It may be run again, and by several operators in turn, whose kits may have seen more or fewer of the lost orders.
// So it does each thing once, and undoes no order that an operator has given by hand since the restore.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Maker acts for one operator in a restored cluster.
type Maker struct {
	First      *remote.Cluster
	FirstRound round.Number
	// Key is the one in the banks' kits that the cluster has now.
	Key round.KeyID
	// LacksNewerKey is set in a rehearsal of a backup from before the newest key.
	LacksNewerKey bool
	// Second is set in a rehearsal, whose other operator approves whatever takes two.
	Second *remote.Cluster
}

// Make goes on past any order or model that fails, and accounts for every lost order.
func (m Maker) Make(ctx context.Context, meant []intent.State) Report {
	return m.inModels(ctx, meant, func(j *job) error {
		err := j.followRoute(ctx, j.meant.Route)
		if err == nil && j.setBase(ctx) {
			j.setPins(ctx)
		}
		if err == nil {
			err = j.check(ctx)
		}
		return err
	})
}

// PrepareForKey follows each model's route as far as it had come when a key was published, since that key was planned
// for those members and settings. It takes all lost orders. Make tries again whatever is refused here.
func (m Maker) PrepareForKey(ctx context.Context, meant []intent.State, lost []intent.Order, key round.KeyID) Report {
	return m.inModels(ctx, meant, func(j *job) error {
		route := j.meant.Route
		return j.followRoute(ctx, route[:len(route)-len(afterKey(j.meant, lost, key))])
	})
}

// afterKey returns the steps of a route from the order on that moved its model to a key.
func afterKey(meant intent.State, lost []intent.Order, key round.KeyID) []intent.Order {
	i := slices.IndexFunc(lost, func(o intent.Order) bool { return o.Model == meant.Model && intent.KeyOf(o.Order) == key })
	for step, o := range meant.Route {
		if i >= 0 && !o.IsImplied && o.Sequence() >= lost[i].Sequence() {
			return meant.Route[step:]
		}
	}
	return nil
}

// AwaitKey lists what PrepareForKey has left for later, if the key cannot be published.
func (r *Report) AwaitKey(meant intent.State, lost []intent.Order, key round.KeyID) {
	later := slices.Clone(afterKey(meant, lost, key))
	if meant.Base != 0 {
		later = append(later, meant.RevertOrder())
	}
	for _, n := range slices.Sorted(maps.Keys(meant.Pins)) {
		later = append(later, meant.PinOrder(n))
	}
	for _, o := range later {
		if !o.IsImplied {
			r.Leave(o, "it needs the newest key", true)
		}
	}
}

// job is the work in one model.
type job struct {
	Maker
	model *remote.Cluster
	meant intent.State
	// given are the orders since the restore, as they were when the job began.
	given     []*policy.Order
	isResumed bool
	report    *Report
}

func (m Maker) inModels(ctx context.Context, meant []intent.State, do func(*job) error) Report {
	all := Report{Repeated: []string{}, ByHand: []string{}}
	for _, state := range meant {
		j := &job{Maker: m, meant: state, report: &Report{LeftOut: slices.Clone(state.LeftOut)}}
		c, given, err := OrdersSince(ctx, m.First, state.Model, m.FirstRound)
		j.model, j.given = c, peek(given)
		j.isResumed = slices.ContainsFunc(j.given, func(o *policy.Order) bool { return o.Resume })
		if err == nil && c != nil {
			err = do(j)
		} else if err == nil {
			for _, o := range state.Route {
				if !o.IsImplied {
					j.report.Leave(o, "there is no such model now", false)
				}
			}
		}
		if err != nil {
			j.report.refuse("bring back the lost orders of model "+cmp.Or(state.Model, policy.FirstModel), err)
		}
		all.add(j.report)
	}
	return all
}

func peek(signed []*policy.SignedOrder) (orders []*policy.Order) {
	for _, s := range signed {
		orders = append(orders, s.Peek())
	}
	return orders
}

// OrdersSince returns a model's cluster, or nil if there is no such model, and its orders since a restore.
func OrdersSince(
	ctx context.Context, first *remote.Cluster, model string, restoredAt round.Number,
) (*remote.Cluster, []*policy.SignedOrder, error) {
	chain, err := first.Orders(ctx)
	if err != nil || model != "" && !slices.Contains(policy.ModelsIn(chain), model) {
		return nil, nil, err
	}
	c, err := first.ForModel(ctx, model)
	if err == nil && model != "" {
		chain, err = c.Orders(ctx)
	}
	return c, slices.DeleteFunc(chain, func(s *policy.SignedOrder) bool { return s.Peek().At.Newest+1 < restoredAt }), err
}

// give gives an order, and notes if it has only been proposed.
func (j *job) give(ctx context.Context, what policy.Instruction) error {
	err := WithSecond(ctx, j.model, j.Second, func(c *remote.Cluster) error {
		_, err := operate.Order(ctx, c, what)
		return err
	})
	if operate.OnlyProposed(err) != nil {
		j.report.Proposed = errors.Join(j.report.Proposed, err)
	}
	return err
}

// WithSecond gives an order and, if that is only proposed and there is a second operator at hand, has it approve.
func WithSecond(ctx context.Context, c, second *remote.Cluster, give func(*remote.Cluster) error) error {
	err := give(c)
	if second == nil || operate.OnlyProposed(err) == nil {
		return err
	}
	second.LearnRevocations(ctx)
	if c, err = second.ForModel(ctx, c.Model()); err != nil {
		return err
	}
	return give(c)
}

// check reads the state back, unless the report already says that it is not there yet.
func (j *job) check(ctx context.Context) error {
	if j.isResumed || j.report.Err() != nil || j.report.NotRehearsed != nil {
		return nil
	}
	ledger, err := operate.Snapshot(ctx, j.model)
	if err != nil {
		return err
	}
	if names := j.unboundNodes(ctx, ledger); names != nil {
		j.report.Repeated = slices.DeleteFunc(j.report.Repeated, func(s string) bool { return s == j.meant.RevertOrder().String() })
		j.report.refuse("upgrade "+strings.Join(names, ", "), fmt.Sprintf("a node with 0.1.0 ignores the order to %s, "+
			"and takes updates from a discarded round", j.meant.RevertOrder()))
		return nil
	}
	_, given, err := OrdersSince(ctx, j.First, j.meant.Model, j.FirstRound)
	if err != nil {
		return err
	}
	for _, o := range j.meant.Unmet(ledger, peek(given)) {
		if !j.report.lists(o) {
			j.report.refuse(o, "the cluster does not have it")
		}
	}
	return nil
}

// AwaitOthers is for lost orders that only another operator's kit has seen. Its restore has proposed them again, and
// would wait for this operator for ever, while this one waited for it to approve the resume.
func (m Maker) AwaitOthers(ctx context.Context, meant []intent.State, resume policy.Instruction, report *Report) error {
	if !m.First.Revoked().Has(round.ActingAlone) {
		return nil
	}
	inModel := func(c *remote.Cluster) error {
		ledger, err := operate.Snapshot(ctx, c)
		if err != nil || ledger.Head.Newest >= m.FirstRound {
			return err
		}
		state := intent.State{Model: c.Model()}
		if i := slices.IndexFunc(meant, func(s intent.State) bool { return s.Model == c.Model() }); i >= 0 {
			state = meant[i]
		}
		for _, p := range ledger.Standing {
			what, name := (&operate.Proposed{Model: c.Model(), Subject: p.Subject}).What(), p.Operator.Name
			isOutdated := slices.ContainsFunc(state.FormerBases, func(n round.Number) bool {
				return n != state.Base && p.Subject == policy.Instruction{Revert: n}.Subject()
			})
			switch {
			case p.Subject == resume.Subject() || name == c.Credentials().Self().Name:
			case isOutdated:
				report.Leave(fmt.Sprintf("have %s %s", name, state.RevertOrder()),
					fmt.Sprintf("it has proposed to %s, and your kit has seen that taken back", what), true)
			default:
				report.Leave(what, name+" has proposed that, and your kit has not seen the order: give it if you agree, "+
					"or have it withdrawn", true)
			}
		}
		return nil
	}
	if err := inModel(m.First); err != nil {
		return err
	}
	return operate.InEveryAddedModel(ctx, m.First, inModel)
}
