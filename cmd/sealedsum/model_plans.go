package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A model's plan changes with a new shape, and with a new key. Each keeps what the other has set.

// keyPlanOf returns what the banks' key was planned for, when the first model last used that key itself.
func keyPlanOf(ctx context.Context, c *remote.Cluster) (plan.Request, error) {
	c = cmp.Or(c.First, c)
	orders, err := c.Orders(ctx)
	for _, signed := range slices.Backward(orders) {
		if amend := signed.Peek().Amend; amend != nil && amend.Key != nil && amend.KeyPlan != nil {
			return *amend.KeyPlan, err
		}
	}
	return c.Federation().Plan, err
}

// shapePlanner plans for the tensors of a file, with the limits that a command was given.
type shapePlanner struct {
	cmd    *cobra.Command
	survey *model.Survey
	limits *limitFlags
	// isNew lets the bound grow to fit the file. A model that is under way keeps its own.
	isNew bool
	said  []string // the warnings, none of which is printed twice
	// trialKits are the banks' kits, if this is a trial cluster. They consent to a bound that the file needs,
	// and to a model of differences.
	trialKits []string
}

func (p *shapePlanner) warn(warning string) {
	if warning != "" && !slices.Contains(p.said, warning) {
		p.said = append(p.said, warning)
		p.cmd.PrintErrln(warning)
	}
}

// plan takes what the limits leave out from the model that c and its ledger are about, and so the room for more banks.
func (p *shapePlanner) plan(c *remote.Cluster, ledger *policy.Snapshot, quorum int) (policy.Shape, error) {
	cmd, shape := p.cmd, policy.Shape{Layout: p.survey.Layout.Sealed(c.Federation().LayoutSecret)}
	present, err := keyPlanOf(cmd.Context(), c)
	if err != nil {
		return shape, err
	}
	dealt := present.Limits()
	shape.BaseKey = ledger.Settings.Key.ID
	if ledger.Shape != nil {
		present, shape.BaseKey = ledger.Shape.Plan.Request, ledger.Shape.BaseKey
	}
	// The holders are the same whatever the shape, so they are named apart from any one key.
	shape.Holders = ledger.Settings.Key.Holders.For(round.KeyID{}, plan.Plan{})
	request, err := p.request(present, rosterOf(ledger), quorum)
	if err != nil {
		return shape, err
	}
	note := ""
	if !request.Differences {
		note = p.survey.BoundWarning(request.Bound)
	}
	if !request.Differences && dealt.ForKind(false).Admit(plan.Plan{Request: request}) != nil {
		p.trialKits = nil // What the operator has asked for is still each bank's to accept.
	}
	if p.isNew {
		request, note, err = fitBound(cmd, request, p.survey)
	}
	if err == nil {
		shape.Plan, err = plan.New(request)
	}
	if err != nil {
		return shape, err
	}
	p.warn(note)
	changed := dealt.Admit(shape.Plan)
	if changed == nil {
		p.trialKits = nil
	} else if p.trialKits == nil {
		p.warn(fmt.Sprintf("Warning: this plan is not the one that the banks were dealt: %v. A bank that has not agreed "+
			"to these limits must first run\n"+
			"  sealedsum model accept --kit KIT NAME %s", changed, flagsFor(request.Limits())))
	}
	return shape, nil
}

// request returns what the new shape needs, given the plan of the model that it follows.
func (p *shapePlanner) request(present plan.Request, roster residue.Roster, quorum int) (plan.Request, error) {
	isDifferences := p.limits.orKind(present.Differences && !p.isNew)
	if !p.isNew && isDifferences != present.Differences {
		return present, refusal.New(refusal.BadRequest,
			"a model cannot change between whole weights and differences: add another model")
	}
	for i, bank := range roster {
		least := policy.LeastInNewModel(isDifferences, bank.Least, bank.Cap)
		if p.isNew && least > max(bank.Least, 1) {
			roster[i].Least = least
			p.warn("note: differences need least weights, so in this model a bank that had none has a quarter of its cap")
		}
	}
	request := plan.Request{Profile: present.Profile, Differences: isDifferences, Bits: p.limits.bits}
	request = request.ForLayout(p.survey.Layout).ForZeros(p.survey.HasZeros).ForRoster(roster, quorum)
	if !p.isNew && !p.cmd.Flags().Changed("bits") {
		request.Bits = present.Bits
	}
	usual := present.Limits()
	if present.Summed == request.Summed {
		request = request.WithRoomOf(present)
	} else {
		usual.NormLimit = 0 // The weights and the screen of an average mean nothing for a sum, and the other way round.
	}
	limits, err := p.limits.over(usual, isDifferences)
	return request.WithLimits(limits), err
}

// newKey is a key that the authority has sent, with what it and the keys before it were planned for.
type newKey struct {
	round.Key
	plans map[round.KeyID]plan.Request
}

func newKeyIn(bundle *mail.Bundle, key round.Key) newKey {
	plans := map[round.KeyID]plan.Request{}
	for _, signed := range bundle.Letters {
		letter, _ := signed.Peek() // OpenAll has read it
		for _, named := range letter.Keys {
			var request plan.Request
			if _, isKnown := plans[named.ID]; !isKnown && json.Unmarshal(bundle.Plans[named.Plan], &request) == nil {
				plans[named.ID] = request
			}
		}
	}
	return newKey{key, plans}
}

// requestFor returns what a model whose key is derived is to be planned for under k. Every model takes the key's
// profile, and any new room for weights. Only the first takes the limits in which the key differs from the last.
func (k newKey) requestFor(shape *policy.Shape, isFirstModel bool) plan.Request {
	request, next := shape.Plan.Request, k.plans[k.ID]
	request.Profile = next.Profile
	before, isKnown := k.plans[shape.BaseKey]
	if !isKnown || request.Summed != next.Summed {
		return request
	}
	if before.WithRoomOf(next) != before {
		request = request.WithRoomOf(next)
	}
	if isFirstModel && !request.Summed {
		request = request.WithLimits(request.Limits().After(before.Limits(), next.Limits()))
	}
	return request
}

var errCannotFollow = errors.New("cannot be planned like the new key")

// orderFor returns the order that moves one model to the key. A model whose key is derived keeps its layout.
func (k newKey) orderFor(ctx context.Context, c *remote.Cluster) (order policy.Instruction, err error) {
	shape, err := operate.NewestShape(ctx, c)
	if err != nil {
		return order, err
	}
	if shape == nil {
		return policy.Instruction{Amend: &policy.Amendment{Key: &k.Key, KeyPlan: new(k.plans[k.ID])}}, nil
	}
	if request := k.requestFor(shape, c.First == nil); request != shape.Plan.Request {
		ledger, err := c.AgreedPolicy(ctx)
		if err != nil {
			return order, err
		}
		shape.Plan, err = plan.New(request.ForRoster(rosterOf(ledger), ledger.Terms.Quorum).WithRoomOf(request))
		if err != nil {
			return order, fmt.Errorf("model %s %w: %v", cmp.Or(c.Model(), policy.FirstModel), errCannotFollow, err)
		}
	}
	shape.BaseKey, shape.Holders = k.ID, k.Holders.For(round.KeyID{}, plan.Plan{})
	return policy.Instruction{Reshape: shape}, nil
}

// checkModels refuses a key for whose plan some model is unfit. A key with the plan of the last is never refused, and
// nor does any other failure count here, so that one spoilt model cannot keep the others on an expelled bank's key.
func (k newKey) checkModels(ctx context.Context, first *remote.Cluster) error {
	orders, err := first.Orders(ctx)
	if err != nil {
		return err
	}
	for _, name := range append(policy.ModelsIn(orders), policy.FirstModel) {
		c, err := first.ForModel(ctx, name)
		if err == nil {
			_, err = k.orderFor(ctx, c)
		}
		if errors.Is(err, errCannotFollow) {
			return refusal.New(refusal.BadRequest, "nothing was published, because %v; give that model other limits, "+
				"or have the authority rotate to a key with the present plan", err)
		}
	}
	return nil
}
