package dealer

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 455.
func TestARestorePassesOverAKeyOnlyIfTheOneBeforeIsSafe(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	d := must.Get(Open(AuthorityDir(out)))
	first, wider := d.Key().ID(), d.Key().Plan().Request
	wider.Bound *= 2
	must.Get(d.Rotate(out+"/key.mail", must.Get(ckks.GenerateKey(must.Get(plan.New(wider))))))
	second := d.Key().ID()
	for name, test := range map[string]struct {
		plan policy.RestorePlan
		want round.KeyID
	}{
		"it is unpublished":  {policy.RestorePlan{Key: first}, first},
		"a node is out":      {policy.RestorePlan{Key: first, Out: []round.Revocation{round.RevocationOfNode("n")}}, first},
		"a bank is out":      {policy.RestorePlan{Key: first, Out: []round.Revocation{{Role: "bank", Name: "elm"}}}, second},
		"the kit has it":     {policy.RestorePlan{Key: first, LaterKeys: []round.KeyID{second}}, second},
		"the backup has it":  {policy.RestorePlan{Key: second}, second},
		"the key is unknown": {policy.RestorePlan{}, second},
	} {
		if got := d.keyInUse(test.plan, policy.SetOf(test.plan.Out)); got != test.want {
			t.Errorf("if %s, the rounds go on under %s, want %s", name, got, test.want)
		}
	}
}
