package rules

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func TestABankIsToldWhichRosterLacksIt(t *testing.T) {
	for want, p := range map[string]policy.Policy{
		"this federation": {}, "model cards": {Model: "cards"}, "the first model": {Models: []*policy.AddedModel{{}}},
	} {
		if err := (&State{Policy: p}).CheckEnrolled("north"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
