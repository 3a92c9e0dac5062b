package ckks

import (
	"errors"
	"fmt"
)

// NeedsConsent says how a key differs from the present one in what banks have agreed to, or returns nil.
func (k *Key) NeedsConsent(present *Key) error {
	difference := present.Plan().Limits().Admit(k.Plan())
	if present.Plan().Profile != k.Plan().Profile {
		difference = fmt.Errorf("its profile is %s, not %s", k.Plan().Profile, present.Plan().Profile)
	}
	if present.Holders() != nil && k.Holders() == nil {
		difference = errors.New("it has no key holders, so any bank with one node could read this bank's updates")
	} else if !present.Holders().Equal(k.Holders()) {
		difference = errors.New("it has other key holders, whose cards 'sealedsum key show --kit KIT' lists")
	}
	return difference
}
