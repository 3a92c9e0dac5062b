package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Proposed is the error of an order that takes two operators, and that has only been proposed so far.
type Proposed struct {
	// Model is empty for the first.
	Model   string `json:"model,omitempty"`
	Subject string `json:"subject"`
}

func (p *Proposed) Error() string { return "a second operator must approve the order to " + p.What() }

// What names the order and its model.
func (p *Proposed) What() string {
	if p.Model == "" {
		return p.Subject
	}
	return fmt.Sprintf("%s, in model %s", p.Subject, p.Model)
}

// OnlyProposed returns the proposals in an error, or nil if anything else has gone wrong too.
func OnlyProposed(err error) (all []*Proposed) {
	switch e := err.(type) {
	case *Proposed:
		return []*Proposed{e}
	case interface{ Unwrap() error }:
		return OnlyProposed(e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, part := range e.Unwrap() {
			its := OnlyProposed(part)
			if its == nil {
				return nil
			}
			all = append(all, its...)
		}
	}
	return all
}

// withApproval adds another operator's proposal to an instruction that may need it, if there is one.
func withApproval(ctx context.Context, c *remote.Cluster, what policy.Instruction) (policy.Instruction, error) {
	subject := what.Subject()
	what.Approval, what.Permit = nil, nil
	mayTakeTwo := c.Revoked().Has(round.ActingAlone) || what.Revoke != nil && *what.Revoke == round.ActingAlone
	if subject == "" || !mayTakeTwo {
		return what, nil
	}
	// One node could hide the proposal.
	err := c.OnTwoNodes(ctx, func(conn *api.Conn) error {
		ledger, err := conn.Snapshot(ctx)
		if err != nil {
			return err
		}
		for _, p := range ledger.Standing {
			o, by, err := p.Order.Read(c.Credentials(), policy.SetOf(ledger.Revoked))
			if err == nil && cmp.Or(o.Propose, o.Subject()) == subject && by.Name != c.Credentials().Self().Name &&
				!p.HasLapsed(time.Now()) && (what.Approval == nil || o.Sequence() > what.Approval.Peek().Sequence()) {
				what.Approval = p.Order
			}
		}
		return nil
	})
	return what, err
}

// orProposal returns err, unless that says that an instruction takes a second operator. It then proposes it.
func orProposal(ctx context.Context, c *remote.Cluster, what policy.Instruction, err error) error {
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || !refused.NeedsApproval || what.Subject() == "" {
		return err
	}
	return Propose(ctx, c, what)
}

// Propose files this operator's consent to an instruction. It returns a [*Proposed] if that has worked.
func Propose(ctx context.Context, c *remote.Cluster, what policy.Instruction) error {
	if _, err := Order(ctx, c, policy.Instruction{Propose: what.Subject()}); err != nil {
		return err
	}
	return &Proposed{c.Model(), what.Subject()}
}

// InEveryAddedModel is [InAddedModels] for a caller who has no outcome.
func InEveryAddedModel(ctx context.Context, first *remote.Cluster, do func(model *remote.Cluster) error) error {
	orders, err := first.Orders(ctx)
	if err != nil {
		return err
	}
	return InAddedModels(ctx, first, &api.Outcome{Models: policy.ModelsIn(orders)}, do)
}

// alsoInModels returns err. If that is the first model's proposal of an order that is followed by a revocation in each
// added model, it proposes those too, so that one command of the second operator does it all.
func alsoInModels(ctx context.Context, first *remote.Cluster, r round.Revocation, err error) error {
	if OnlyProposed(err) == nil {
		return err
	}
	return errors.Join(err, InEveryAddedModel(ctx, first, func(model *remote.Cluster) error {
		return Propose(ctx, model, policy.Instruction{Revoke: new(r.Canonical())})
	}))
}
