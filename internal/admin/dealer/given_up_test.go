package dealer

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func permitFor(d *Dealer, operator string, plan policy.RestorePlan) error {
	must.Do(plan.Sign(must.Get(d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: operator}))))
	_, err := d.Permit(plan)
	return err
}

// Bug 225.
func TestNoOtherOperatorGoesOnFromARoundThatWasGivenUp(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	for i, step := range []struct {
		operator, disk  string
		latest          round.Number
		despite, isGood bool
	}{
		{"olga", "a", 1, false, true},
		{"oscar", "a", 2, false, true}, // The first plan was never carried out.
		{"oscar", "b", 2, false, true},
		{"olga", "c", 3, false, false},
		{"olga", "c", 3, true, true},
		{"oscar", "d", 3, false, true},
		{"oscar", "e", 4, false, false},
	} {
		d := must.Get(Open(AuthorityDir(out)))
		err := permitFor(d, step.operator, policy.RestorePlan{
			Key: d.Key().ID(), Founders: []policy.Founder{{Vacancy: step.disk}}, Newest: 10,
			Latest: map[string]round.Number{"": 1, "cards": step.latest}, DespiteLostRounds: step.despite,
		})
		if (err == nil) != step.isGood {
			t.Errorf("step %d gives %v", i, err)
		}
	}
}

// Bug 218.
func TestAnOldAuthorityConfirmsNoKeyThatTheOperatorHasSeenReplaced(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	d := must.Get(Open(AuthorityDir(out)))
	plan := policy.RestorePlan{Key: d.Key().ID(), LaterKeys: []round.KeyID{{1}}}
	if err := permitFor(d, "olga", plan); err == nil || !strings.Contains(err.Error(), "folder is old") {
		t.Errorf("the old copy answers %v", err)
	}
	must.Get(d.Rotate(out+"/key.mail", must.Get(ckks.GenerateKey(d.Key().Plan()))))
	if err := permitFor(d, "olga", plan); err != nil {
		t.Errorf("a new key is refused: %v", err)
	}
}

func TestAnOldAuthoritySealsNoKeyToABankThatWasStruckOff(t *testing.T) {
	if knownbug.Stands(t, "bug 218", "the old copy seals a new key to") {
		return
	}
	out, _, err := dealExample(t)
	must.Do(err)
	old := t.TempDir()
	must.Do(os.CopyFS(old, os.DirFS(AuthorityDir(out))))
	bank := must.Get(os.ReadDir(BankDir(out, "")))[0].Name()
	must.Do(must.Get(Open(AuthorityDir(out))).StrikeOff(bank))
	d := must.Get(Open(old))
	cover := must.Get(d.Rotate(out+"/key.mail", must.Get(ckks.GenerateKey(d.Key().Plan()))))
	if slices.ContainsFunc(cover.To, func(to identity.Identity) bool { return to.Name == bank }) {
		t.Fatal("the old copy seals a new key to", bank)
	}
}

func TestNoOtherOperatorGoesOnFromARoundThatARecoveryGaveUp(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	d := must.Get(Open(AuthorityDir(out)))
	olga := must.Get(d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: "olga"}))
	plan := policy.RestorePlan{RecoverWith: 100, Latest: map[string]round.Number{"": 1}, Time: time.Now()}
	must.Do(plan.Sign(olga))
	permit := must.Get(d.PermitRecovery(plan))
	now := time.Now()
	if permit.CheckRecovery(olga, 100, now) != nil || permit.CheckRecovery(olga, 100, now.AddDate(0, 0, 8)) == nil {
		t.Error("the permit does not last for seven days")
	}
	for _, latest := range []round.Number{2, 1} {
		err := permitFor(d, "oscar", policy.RestorePlan{
			Key: d.Key().ID(), Founders: []policy.Founder{{Vacancy: "a"}}, Latest: map[string]round.Number{"": latest},
		})
		if (err == nil) != (latest == 1) {
			t.Errorf("a backup of round %d gives %v", latest, err)
		}
	}
}

func TestAPlanThatNamesNoLatestRoundMayHaveGivenUpAny(t *testing.T) {
	out, _, err := dealExample(t)
	must.Do(err)
	d := must.Get(Open(AuthorityDir(out)))
	recoverBy := func(operator string, latest map[string]round.Number) {
		plan := policy.RestorePlan{RecoverWith: 100, Latest: latest, Time: time.Now()}
		must.Do(plan.Sign(must.Get(d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: operator}))))
		must.Get(d.PermitRecovery(plan))
	}
	restore := func(latest round.Number) error {
		return permitFor(d, "oscar", policy.RestorePlan{
			Key: d.Key().ID(), Founders: []policy.Founder{{Vacancy: "a"}}, Latest: map[string]round.Number{"": latest},
		})
	}
	recoverBy("olga", nil)
	if err := restore(2); err == nil || !strings.Contains(err.Error(), "may have given up round 2") {
		t.Errorf("a backup from before the recovery gives %v", err)
	}
	if err := restore(100); err != nil {
		t.Errorf("a backup from after it gives %v", err)
	}
	recoverBy("otto", map[string]round.Number{"": 2})
	if err := restore(2); err != nil {
		t.Errorf("the backup from which it is now known to have gone on gives %v", err)
	}
}
