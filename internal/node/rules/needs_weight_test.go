package rules_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// No bank may have over 40% of the weight. Beside x's 10, that takes both y and z, though the quorum is two.
func TestARoundNeedsABankWhoseWeightNoOtherCanMakeUp(t *testing.T) {
	const terms = "propose 2 40\nas otto\npropose 2 40\nnext -> 1 open\n"
	z := round.Revocation{Role: "bank", Name: "z"}
	for script, want := range map[string]bool{
		"": false,
		"upload x 10\ncommit x 1 -> 1 knows of weight 10": true,
	} {
		if got := play(t, terms+script).Needs(z); got != want {
			t.Errorf("after %q, the round needs z: %t", script, got)
		}
	}
}
