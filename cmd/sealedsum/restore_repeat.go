package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// repetition says what has become of the lost orders.
type repetition struct {
	Repeated []string `json:"repeated"`
	ByHand   []string `json:"by_hand"`
	// Awaited are those of ByHand without which no round should open, and refused those that were tried in vain.
	Awaited []string `json:"awaited,omitempty"`
	refused []string
	// proposed has those that wait for a second operator.
	proposed error
	// NotRehearsed may need a key that only the real authority can give.
	NotRehearsed []string `json:"not_rehearsed,omitempty"`
}

func (r repetition) print(w io.Writer) {
	for _, what := range r.Repeated {
		fmt.Fprintf(w, "Repeated: %s.\n", what)
	}
	for _, what := range r.NotRehearsed {
		fmt.Fprintf(w, "Not rehearsed, since a rehearsal cannot publish the newer key: %s.\n", what)
	}
	for _, what := range r.ByHand {
		if slices.Contains(r.Awaited, what) {
			fmt.Fprintf(w, "NOT repeated, and a restore opens no round without it: %s.\n", what)
		} else {
			fmt.Fprintf(w, "NOT repeated, so give it again if it is still wanted: %s.\n", what)
		}
	}
}

func (r *repetition) leave(o lostOrder, why any, isAwaited bool) string {
	what := fmt.Sprintf("%s (%v)", o, why)
	r.ByHand = append(r.ByHand, what)
	if isAwaited {
		r.Awaited = append(r.Awaited, what)
	}
	return what
}

// awaitOthersProposals is for lost orders that only another operator's kit has seen. Its restore has proposed them again,
// and would wait for this operator for ever, while this one waited for it to approve the resume.
func (r *repetition) awaitOthersProposals(ctx context.Context, first *remote.Cluster, of *policy.Confirmation) error {
	if !first.Revoked().Has(round.ActingAlone) {
		return nil
	}
	resume := policy.Instruction{Resume: true, Confirmation: of}.Subject()
	return inEveryModel(ctx, first, func(c *remote.Cluster) error {
		ledger, err := operate.Snapshot(ctx, c)
		if err != nil || ledger.Head.Newest >= of.FirstRound {
			return err
		}
		for _, p := range ledger.Standing {
			isSince := p.Order.Peek().At.Newest+1 == of.FirstRound
			if isSince && p.Subject != resume && p.Operator.Name != c.Credentials().Self().Name {
				what := fmt.Sprintf("%s (%s has proposed that, and your kit has not seen the order: give it if you agree)",
					(&operate.Proposed{Model: c.Model(), Subject: p.Subject}).What(), p.Operator.Name)
				r.ByHand, r.Awaited = append(r.ByHand, what), append(r.Awaited, what)
			}
		}
		return nil
	})
}

// repeater gives lost orders again, in a restored cluster whose banks have one key.
type repeater struct {
	first   *remote.Cluster
	warrant *policy.Warrant
	key     round.KeyID
	// lacksNewerKey is set in a rehearsal of a backup from before the newest key.
	lacksNewerKey bool
	// second is set in a rehearsal, whose other operator approves whatever takes two.
	second *remote.Cluster
}

// repeat goes on past any order or model that fails, and accounts for every order.
func (r repeater) repeat(ctx context.Context, lost []lostOrder) repetition {
	done := repetition{Repeated: []string{}, ByHand: []string{}}
	for _, orders := range byModel(lost) {
		if err := r.repeatInModel(ctx, orders, &done); err != nil {
			for _, o := range orders {
				done.refused = append(done.refused, done.leave(o, err, true))
			}
		}
	}
	return done
}

// byModel splits orders that are sorted by their model.
func byModel(lost []lostOrder) (models [][]lostOrder) {
	for i, o := range lost {
		if i == 0 || o.model != lost[i-1].model {
			models = append(models, nil)
		}
		models[len(models)-1] = append(models[len(models)-1], o)
	}
	return models
}

// ordersUpToKey leaves out each model's orders from the one on that moved it to a key.
func ordersUpToKey(lost []lostOrder, key round.KeyID) (before []lostOrder) {
	for _, orders := range byModel(lost) {
		if i := slices.IndexFunc(orders, func(o lostOrder) bool { return keyOfOrder(o.Order) == key }); i >= 0 {
			orders = orders[:i]
		}
		before = append(before, orders...)
	}
	return before
}

// repeatInModel gives one model's orders in their sequence, but for those that an earlier pass has given in it.
// It fails only before it has come to any.
func (r repeater) repeatInModel(ctx context.Context, orders []lostOrder, done *repetition) error {
	c, given, err := ordersSince(ctx, r.first, orders[0].model, r.warrant.FirstRound)
	if err != nil {
		return err
	}
	if c == nil {
		for _, o := range orders {
			done.leave(o, "there is no such model now", false)
		}
		return nil
	}
	now, err := c.AgreedPolicy(ctx)
	if err != nil {
		return err
	}
	out, isResumed := policy.SetOf(r.warrant.Out()), resumedAt(given) != 0
	orders = withQuorums(orders)
	newer := slices.DeleteFunc(slices.Clone(given), func(s *policy.SignedOrder) bool {
		return slices.ContainsFunc(orders, func(o lostOrder) bool { return o.isRepeatedBy(s) })
	})
	ledger, err := agreedLedger(ctx, c)
	if err != nil {
		return err
	}
	held := -1 // is the last order that was in force without being given again
	for i, o := range orders {
		at := slices.IndexFunc(given, o.isRepeatedBy)
		isOutdated := slices.ContainsFunc(orders[i+1:], o.isOutdatedBy)
		switch obstacle := o.obstacle(r.key); {
		case o.Cap != nil && out.Has(round.Revocation{Role: string(identity.Bank), Name: string(o.Cap.Bank)}):
			continue
		case o.Amend != nil && o.Amend.Key != nil: // The authority's letters bring the newest key back.
			continue
		case o.Revert > ledger.Head.Latest, o.Pin != nil && ledger.Round(o.Pin.Round) == nil: // Its round is lost too.
			continue
		case o.isImplied && (held != i-1 || isOutdated || isResumed):
			continue
		case at >= 0:
			given = given[at+1:]
		case obstacle != "" && isOutdated:
			continue
		case obstacle != "" && o.holdsIn(c, now):
			held = i
		case o.Reshape != nil && o.Reshape.BaseKey != r.key && r.lacksNewerKey:
			done.NotRehearsed = append(done.NotRehearsed, o.String())
			continue
		case obstacle != "":
			done.leave(o, obstacle, !isResumed && (o.isAgreed || o.Reshape != nil))
			continue
		case slices.ContainsFunc(newer, o.wouldUndo):
			done.leave(o, "it would undo an order that was given since the restore", false)
			continue
		case isResumed:
			if !isOutdated {
				done.leave(o, "rounds have gone on, so it could undo a later order", false)
			}
			continue
		default:
			err := withSecond(ctx, c, r.second, func(c *remote.Cluster) error {
				_, err := operate.Order(ctx, c, o.again())
				return err
			})
			given = nil // Those that follow this one must follow it again.
			if operate.OnlyProposed(err) != nil {
				done.proposed = errors.Join(done.proposed, err)
			} else if err != nil && r.lacksNewerKey {
				done.NotRehearsed = append(done.NotRehearsed, o.String())
			} else if err != nil && !isOutdated {
				done.refused = append(done.refused, done.leave(o, err, true))
			}
			if err != nil {
				continue
			}
		}
		done.Repeated = append(done.Repeated, o.String())
	}
	return nil
}

// withSecond gives an order and, if that is only proposed and there is a second operator at hand, has it approve.
func withSecond(ctx context.Context, c, second *remote.Cluster, give func(*remote.Cluster) error) error {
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

// withQuorums spells out that new terms also set the quorum. Terms that were changed and changed back need not be
// given again, but their quorum must.
func withQuorums(orders []lostOrder) (all []lostOrder) {
	for _, o := range orders {
		all = append(all, o)
		if o.isAgreed {
			quorum := policy.Instruction{Amend: &policy.Amendment{Quorum: &o.Terms.Quorum}}
			all = append(all, lostOrder{model: o.model, Order: &policy.Order{Instruction: quorum}, isImplied: true})
		}
	}
	return all
}

// obstacle says why an order cannot be repeated as it was, under the banks' present key, or is empty.
func (o lostOrder) obstacle(key round.KeyID) string {
	switch shape := o.Reshape; {
	case o.Terms != nil:
		return "it takes two operators"
	case o.AddModel != nil:
		return "it needs another name, since banks remember what this one meant"
	case shape != nil && shape.BaseKey != key:
		return "it was planned for another key"
	}
	return ""
}

func (o lostOrder) isRepeatedBy(s *policy.SignedOrder) bool {
	return reflect.DeepEqual(withoutApproval(s.Peek().Instruction), o.again())
}

// wouldUndo reports whether this order sets anything that another has set.
func (o lostOrder) wouldUndo(s *policy.SignedOrder) bool {
	newer := s.Peek()
	if o.Amend != nil && newer.Terms != nil {
		return o.Amend.Quorum != nil
	}
	if o.Amend == nil || newer.Amend == nil {
		return o.Cap != nil && newer.Cap != nil && o.Cap.Bank == newer.Cap.Bank
	}
	own, other := reflect.ValueOf(*o.again().Amend), reflect.ValueOf(*newer.Amend)
	for i := range own.NumField() {
		if !own.Field(i).IsZero() && !other.Field(i).IsZero() {
			return true
		}
	}
	return false
}

// isOutdatedBy reports whether a later order sets all that this one did.
func (o lostOrder) isOutdatedBy(later lostOrder) bool {
	switch {
	case o.Cap != nil && later.Cap != nil:
		return o.Cap.Bank == later.Cap.Bank && (o.Cap.Least == 0 || later.Cap.Least != 0)
	case o.Amend != nil && later.Amend != nil:
		own, other := reflect.ValueOf(*o.again().Amend), reflect.ValueOf(*later.Amend)
		for i := range own.NumField() {
			if !own.Field(i).IsZero() && other.Field(i).IsZero() {
				return false
			}
		}
		return true
	}
	return o.Terms != nil && later.isAgreed || o.Reshape != nil && later.Reshape != nil
}

// holdsIn reports whether a model has the order's terms or shape already, under whatever key.
func (o lostOrder) holdsIn(c *remote.Cluster, now *policy.Snapshot) bool {
	if o.Reshape == nil {
		return o.isAgreed && *o.Terms == now.Terms
	}
	layout, limits := c.Federation().Model, c.Federation().Plan.Limits()
	if now.Shape != nil {
		layout, limits = now.Shape.Layout, now.Shape.Plan.Limits()
	}
	return reflect.DeepEqual(layout, o.Reshape.Layout) && limits == o.Reshape.Plan.Limits()
}

// again is the order's instruction, except that it deletes nothing that the restore has brought back.
func (o lostOrder) again() policy.Instruction {
	what := withoutApproval(o.Instruction)
	if what.Amend != nil {
		what.Amend = new(*what.Amend)
		what.Amend.ExpireNow = false
	}
	return what
}

func withoutApproval(what policy.Instruction) policy.Instruction {
	what.Approval, what.Permit = nil, nil
	return what
}

// ordersSince returns a model's cluster, or nil if there is no such model, and its orders since a restore.
func ordersSince(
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
