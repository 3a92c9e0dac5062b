package dealer

import (
	"os"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAConfirmationListsWhoMustStayOut(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	d := must.Get(Open(AuthorityDir(out)))
	names := map[identity.Role][]string{}
	serials := map[string]string{}
	for serial, name := range d.owners() {
		role := must.Get(d.readMember(name)).identity().Role
		names[role], serials[name] = append(names[role], name), serial
	}
	bank, leaky, node := names[identity.Bank][0], names[identity.Bank][1], names[identity.Node][0]
	const unknownSerial, replacedSerial = "123456789abcdef123456789abcdef", "fedcba987654321fedcba987654321"
	must.Do(d.StrikeOff(bank, node, serials[leaky], "cafe", unknownSerial))
	must.Do(d.noteStruckOff(replacedSerial, false))
	dealtAgain := names[identity.Node][1]
	must.Do(os.Link(d.memberFile(dealtAgain), d.struckOffFile(dealtAgain)))

	want := round.Revocations{
		{Role: "bank", Name: bank}: {}, {Role: "node", Name: node}: {}, {Serial: serials[leaky]}: {},
		{Role: "bank", Name: "cafe"}: {}, {Serial: unknownSerial}: {},
	}
	got := must.Get(d.Confirm(100, 97)).StruckOff
	if len(got) != len(want) || slices.ContainsFunc(got, func(r round.Revocation) bool { return !want.Has(r) }) {
		t.Errorf("it lists %v, and not %v", got, want.Sorted())
	}
}

func TestTheAuthorityGivesARoundToOneRestoreOnly(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	for i, step := range []struct {
		first  round.Number
		id     round.RestoreID
		isGood bool
	}{
		{100, 98, false}, {100, 97, true}, {100, 97, true}, {100, 194, false}, {50, 194, false},
		{200, 194, true}, {100, 97, false}, {20, 194, true}, {200, 97, false},
		{150, 291, false}, // Bug 458: the lower number has not replaced the higher.
	} {
		if _, err := must.Get(Open(AuthorityDir(out))).Confirm(step.first, step.id); (err == nil) != step.isGood {
			t.Errorf("step %d, round %d of restore %d: %v", i, step.first, step.id, err)
		}
	}
}

// Bug 356.
func TestAnAuthorityThatHasKeptNoLettersWritesThemAgain(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	d := must.Get(Open(AuthorityDir(out)))
	operator := must.Get(d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: DefaultOperator}))
	plan := policy.RestorePlan{Key: d.Key().ID()}
	for serial := range d.owners() {
		plan.Out = []round.Revocation{{Serial: serial}}
	}
	must.Do(plan.Sign(operator))
	if got := must.Get(d.Permit(plan)).Rewritten.Letters; len(got) != len(d.owners())-1 {
		t.Errorf("it writes %d letters for %d members, of whom one is revoked", len(got), len(d.owners()))
	}
}
