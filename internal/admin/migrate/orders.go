package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// resumption names an order to resume, which now needs the authority's confirmation.
func resumption(model string, o *policy.Order) string { return fmt.Sprint(model, "/", o.At.Newest+1) }

// confirm has the authority confirm each restore of the past, under the key with which the rounds then went on.
// Such a confirmation names no restore's id, so it is of no use for a new one. Everybody checks the orders later.
func (h *history) confirm(authorityDir string) error {
	authority, err := identity.LoadAuthority(authorityDir)
	if err != nil {
		return err
	}
	keys := map[string]round.KeyID{"": h.Genesis.Settings.Key.ID}
	for _, c := range h.Chains {
		for _, signed := range c.Orders {
			switch o := (&policy.SignedOrder{Text: renamedFields.Replace(signed.Text)}).Peek(); {
			case o.AddModel != nil:
				keys[o.AddModel.Name] = o.AddModel.Shape.BaseKey
			case o.Reshape != nil:
				keys[c.Model] = o.Reshape.BaseKey
			case o.Amend != nil && o.Amend.Key != nil:
				keys[c.Model] = o.Amend.Key.ID
			case o.Resume && h.Confirmations[resumption(c.Model, o)] == nil: // Another signature would be another hash.
				confirmation, err := policy.Confirm(authority, policy.Confirmation{FirstRound: o.At.Newest + 1}, keys[c.Model])
				if err != nil {
					return err
				}
				h.Confirmations[resumption(c.Model, o)] = confirmation
			}
		}
	}
	return nil
}

// convertOrder returns an order with today's text, and its old signature.
func (t *translation) convertOrder(model string, old *policy.SignedOrder) (*policy.SignedOrder, error) {
	order := &policy.SignedOrder{Text: string(t.in([]byte(old.Text))), Signature: old.Signature}
	const why = "added or reshaped a model, whose key comes from the order's hash, and that hash changes after a " +
		"restore, or once any terms have had a largest portion: "
	o := order.Peek()
	if o.AddModel != nil {
		model = o.AddModel.Name
	}
	switch {
	case o.Resume:
		confirmation := t.from.Confirmations[resumption(model, o)]
		if confirmation == nil {
			return nil, errors.New("resumed the cluster after a restore, which the authority must now confirm: " +
				"run this with its folder as --kit first")
		}
		text, _ := json.Marshal(confirmation) // plain fields, which always encode
		order.Text = fmt.Sprintf(`%s,"confirmation":%s}`, strings.TrimSuffix(order.Text, "}"), text)
	case o.AddModel == nil && o.Reshape == nil, order.Text == old.Text, slices.Contains(t.from.Without, model):
	case model == "":
		return nil, errors.New(why + "found a new federation, and keep the old programs to read its rounds")
	default:
		return nil, fmt.Errorf(why+"begin again with --without-model %s, and keep the old programs to read its rounds", model)
	}
	return order, nil
}

// addRemovals continues the first model's chain with an order to remove each model that is left out.
// The operator who gave the chain's last order signs those, since no order can have revoked that one.
func (t *translation) addRemovals() error {
	first := t.chains[0]
	for _, name := range t.from.Without {
		if !slices.Contains(policy.ModelsIn(first.orders), name) {
			continue // A restore has lost it, or it is newer than the backup.
		}
		last := first.orders[len(first.orders)-1]
		o := last.Peek()
		o.After, o.Instruction = round.Position{Count: o.Sequence(), Hash: last.Hash()}, policy.Instruction{RemoveModel: name}
		text, _ := json.Marshal(o) // It was decoded, so it encodes.
		first.orders = append(first.orders, &policy.SignedOrder{Text: string(text)})
	}
	return nil
}
