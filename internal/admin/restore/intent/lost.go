package intent

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Order is one that an operator's kit has seen, and that a backup lacks.
type Order struct {
	// Model is empty for the first.
	Model string
	*policy.Order
	// IsAgreed marks the second proposal of some terms, with which they came into force.
	IsAgreed bool
	// IsImplied marks the change of the quorum that came with the terms before it. Terms that were changed and
	// changed back need not be given again, but their quorum must.
	IsImplied bool
}

// OrderOf returns an instruction as it is listed among the lost orders.
func OrderOf(model string, what policy.Instruction) Order {
	return Order{Model: model, Order: &policy.Order{Instruction: what}}
}

func (o Order) String() string {
	what, _, _ := strings.Cut(o.Order.String(), " from round ")
	if o.Model != "" {
		what += ", in model " + o.Model
	}
	return what
}

// OutlastsRounds reports whether a restore needs to know of an order. The authority's warrant brings revocations back.
func OutlastsRounds(o *policy.Order) bool {
	return o.Amend != nil || o.Cap != nil || o.Terms != nil || o.AddModel != nil || o.Reshape != nil ||
		o.RemoveModel != "" || o.Revert != 0 || o.Pin != nil || o.Unpin != 0
}

// KeyOf returns the key in the banks' kits that an order moves its model to or keeps it under, or zero.
func KeyOf(o *policy.Order) (key round.KeyID) {
	if o.Amend != nil && o.Amend.Key != nil {
		return o.Amend.Key.ID
	} else if o.Reshape != nil {
		return o.Reshape.BaseKey
	}
	return key
}

// Lost takes the texts of all of a model's orders that outlast rounds, and returns those that a backup's chain lacks.
// The terms are the backup's.
func Lost(model string, texts []string, chain []*policy.SignedOrder, terms round.Terms) (lost []Order) {
	proposals := map[string]round.Terms{} // by operator
	for _, text := range texts {
		o := Order{Model: model, Order: (&policy.SignedOrder{Text: text}).Peek()}
		isLost := o.Sequence() > uint64(len(chain)) || chain[o.Sequence()-1].Text != text
		if o.Terms != nil {
			delete(proposals, o.Operator)
		}
		if o.Terms != nil && (!isLost || *o.Terms != terms) { // To propose the present terms only withdraws a proposal.
			o.IsAgreed = slices.Contains(slices.Collect(maps.Values(proposals)), *o.Terms)
			proposals[o.Operator] = *o.Terms
		}
		if o.IsAgreed {
			clear(proposals)
		}
		if o.IsAgreed && isLost {
			terms = *o.Terms
		}
		if isLost {
			lost = append(lost, o)
		}
	}
	return lost
}

// Again is the order's instruction, except that it deletes nothing that the restore has brought back.
func (o Order) Again() policy.Instruction {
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

// IsRepeatedBy reports whether another order is this one, given again.
func (o Order) IsRepeatedBy(other *policy.Order) bool {
	return reflect.DeepEqual(withoutApproval(other.Instruction), o.Again())
}

// WouldUndo reports whether this order sets anything that another has set.
func (o Order) WouldUndo(newer *policy.Order) bool {
	if o.Amend != nil && newer.Terms != nil {
		return o.Amend.Quorum != nil
	}
	if o.Amend == nil || newer.Amend == nil {
		return o.Cap != nil && newer.Cap != nil && o.Cap.Bank == newer.Cap.Bank
	}
	own, other := reflect.ValueOf(*o.Again().Amend), reflect.ValueOf(*newer.Amend)
	for i := range own.NumField() {
		if !own.Field(i).IsZero() && !other.Field(i).IsZero() {
			return true
		}
	}
	return false
}

// IsOutdatedBy reports whether a later order sets all that this one did.
func (o Order) IsOutdatedBy(later Order) bool {
	switch {
	case o.Cap != nil && later.Cap != nil:
		return o.Cap.Bank == later.Cap.Bank && (o.Cap.Least == 0 || later.Cap.Least != 0)
	case o.Amend != nil && later.Amend != nil:
		own, other := reflect.ValueOf(*o.Again().Amend), reflect.ValueOf(*later.Amend)
		for i := range own.NumField() {
			if !own.Field(i).IsZero() && other.Field(i).IsZero() {
				return false
			}
		}
		return true
	}
	return o.Terms != nil && later.IsAgreed || o.Reshape != nil && later.Reshape != nil
}
