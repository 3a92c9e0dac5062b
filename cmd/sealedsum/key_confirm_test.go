package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Nodes take such a confirmation, since the chain outlasts an authority. Its thief could confirm a replaced key.
func TestAnOperatorTakesNoConfirmationFromARetiredAuthority(t *testing.T) {
	t.Parallel()
	dir, authority := t.TempDir(), must.Get(identity.NewAuthority("test"))
	old := must.Get(policy.Confirm(authority, policy.Confirmation{FirstRound: 100}, round.KeyID{1}))
	must.Do(authority.Rotate(dir))
	must.Do(authority.Retire(dir))
	present := must.Get(policy.Confirm(authority, policy.Confirmation{FirstRound: 100}, round.KeyID{2}))
	operator := must.Get(authority.Credentials(identity.Subject{Role: identity.Operator, Name: "olga"}))
	for c, isGood := range map[*policy.Confirmation]bool{old: false, present: true} {
		file := filepath.Join(dir, "confirmation.json")
		must.Do(os.WriteFile(file, must.Get(json.Marshal(c)), 0o600))
		if _, err := readConfirmation(file, operator); (err == nil) != isGood {
			t.Errorf("the confirmation of key %s: %v", c.Key, err)
		}
	}
}
