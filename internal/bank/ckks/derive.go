package ckks

import (
	"crypto/sha256"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// ForShape derives the key of a model's shape, given the hash of the operator's order
// and the plan in it. The new key's id is the start of that hash, so the operator can
// name the key without knowing it. It refuses a plan that is insecure or could overflow.
func (k *Key) ForShape(order [sha256.Size]byte, p plan.Plan) (*Key, error) {
	// The profile decides who can read an upload, so it is never an operator's to choose.
	if p.Profile != k.plan.Profile {
		return nil, fmt.Errorf("the plan has the %s profile, and the federation's key the %s profile",
			p.Profile, k.plan.Profile)
	}
	derived, err := ImportKey(p, k.expand(append([]byte(shapeLabel), order[:]...)))
	// Without the holders, every bank could read the uploads made under the new key.
	if err == nil && k.panel != nil {
		derived, err = derived.WithHolders(*k.panel)
	}
	if err != nil {
		return nil, err
	}
	derived.id, derived.base = [len(derived.id)]byte(order[:]), k
	return derived, nil
}
