package dealer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A backup has no letters, so the authority keeps the last file that it has written, and the last with a new key.
const (
	lastLettersFile  = "last.mail"
	lastRotationFile = "last-key.mail"
)

func (d *Dealer) keepLetters(bundle *mail.Bundle, hasNewKey bool) error {
	err := writeBundle(filepath.Join(d.dir, lastLettersFile), bundle)
	if err == nil && hasNewKey {
		err = writeBundle(filepath.Join(d.dir, lastRotationFile), bundle)
	}
	return err
}

// keptLetters returns nil if there is no such file.
func (d *Dealer) keptLetters(name string) (*mail.Bundle, error) {
	path := filepath.Join(d.dir, name)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	bundle, malformed := mail.ParseBundle(text)
	if err = cmp.Or(err, malformed); err != nil {
		return nil, fmt.Errorf("%s cannot be read, so restore it from a backup, or delete it: %w", path, err)
	}
	return bundle, nil
}

// Permit is all that the authority gives an operator for a restore, besides the confirmation.
type Permit struct {
	Warrant *policy.Warrant `json:"warrant,omitempty"`
	// Shunned is as in the plan. See [policy.Warrant.TakeShunned].
	Shunned []round.Revocation `json:"shunned,omitempty"`
	// Unpublished is the authority's newest key, if that awaits the banks' consent and the rounds go on without it.
	Unpublished round.KeyID `json:"unpublished_key,omitzero"`
	inUse       round.KeyID
	// Rotation has the key for the rounds, if the backup lacks that. Letters are the newest of all.
	Rotation *mail.Bundle `json:"rotation,omitempty"`
	Letters  *mail.Bundle `json:"letters,omitempty"`
	// Rewritten stands in for Letters if the authority has kept none. It has each member's present certificate and keys.
	Rewritten *mail.Bundle `json:"rewritten_letters,omitempty"`
}

// Permit answers an operator's plan. It refuses now whatever would keep the restored cluster from resuming.
// The permit must not leave the authority unless Confirm has noted its first round.
func (d *Dealer) Permit(plan policy.RestorePlan) (p Permit, err error) {
	// Only credentials can verify. These never leave the memory.
	v, err := d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: DefaultOperator})
	if err != nil {
		return p, err
	}
	var last policy.Confirmation
	struckOff := d.revocations()
	err = cmp.Or(checkPlan(plan, v, struckOff), policy.CheckStrangers(plan.Strangers, struckOff, d.MayHoldKey()),
		d.readNote(confirmedFile, &last))
	out := policy.SetOf(plan.Out, struckOff)
	p.inUse = d.keyInUse(plan, out)
	err = cmp.Or(err, d.checkIsCurrent(p.inUse, plan))
	isNewest := p.inUse == d.Key().ID()
	if !isNewest {
		p.Unpublished = d.Key().ID()
	}
	if err == nil { // Nodes resume under no older key than their letters have.
		p.Letters, err = d.keptLetters(d.fileAsOf(p.inUse, lastLettersFile))
	}
	if err == nil && plan.Key != p.inUse {
		p.Rotation, err = d.lostRotation(v, p.inUse, out)
	} else if err == nil && p.Letters == nil && isNewest {
		p.Rewritten, err = d.rewriteLetters(out)
	}
	for _, letters := range []*mail.Bundle{p.Rotation, p.Letters, p.Rewritten} {
		if err == nil && letters != nil && d.awaitsRenewal() {
			err = letters.SignAgain(v, d.authority.AsFormer())
		}
	}
	if err != nil {
		return p, err
	}
	p.Warrant, p.Shunned = policy.NewWarrant(plan, last.FirstRound, time.Now()), plan.Shunned
	p.Warrant.StruckOff = struckOff
	by, _ := plan.Signer(v) // checkPlan has verified it.
	return p, cmp.Or(d.notePermitted(by.Name, p.Warrant), p.Warrant.Sign(d.authority))
}

// OnOperatorsWord checks who has signed a plan. It returns that operator, and those whom a permit would put out for
// good although the authority has not struck them off.
func (d *Dealer) OnOperatorsWord(plan policy.RestorePlan) (operator string, out []round.Revocation, err error) {
	v, err := d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: DefaultOperator})
	if err == nil {
		err = checkPlan(plan, v, d.revocations())
	}
	federation, unread := kit.ReadFederation(d.dir)
	if err = cmp.Or(err, unread); err != nil {
		return "", nil, err
	}
	by, _ := plan.Signer(v) // checkPlan has verified it.
	known := policy.SetOf(d.revocations(), policy.RevokedAtFounding(federation.TwoOperators).Sorted())
	return by.Name, slices.DeleteFunc(policy.SetOf(plan.Out).Sorted(), known.Has), nil
}

// PermitRecovery answers the plan of a recovery that gives up rounds. Its resume needs a confirmation too, since only
// then has the ledger the id that tells it from any other.
func (d *Dealer) PermitRecovery(plan policy.RestorePlan) (*policy.Warrant, error) {
	v, err := d.authority.Credentials(identity.Subject{Role: identity.Operator, Name: DefaultOperator})
	if err != nil {
		return nil, err
	}
	w := &policy.Warrant{Plan: plan, FirstRound: plan.RecoverWith, StruckOff: d.revocations()}
	if err := checkPlan(plan, v, w.StruckOff); err != nil {
		return nil, err
	}
	if len(plan.Founders) > 0 || time.Until(plan.Time) > time.Hour {
		return nil, errors.New("that plan is also for a restore, or is dated ahead: check the clocks, and ask for another")
	}
	by, _ := plan.Signer(v) // checkPlan has verified it.
	if err := d.notePermitted(by.Name, w); err != nil {
		return nil, err
	}
	return w, w.Sign(d.authority)
}

// checkIsCurrent refuses a key that the operator has seen replaced, by one that this copy of the folder lacks.
func (d *Dealer) checkIsCurrent(key round.KeyID, plan policy.RestorePlan) error {
	seen := append([]round.KeyID{plan.Key}, plan.LaterKeys...)
	last := seen[len(seen)-1]
	if !slices.Contains(seen, key) || slices.ContainsFunc(d.keys, func(g generation) bool { return g.ID() == last }) {
		return nil
	}
	return fmt.Errorf("the operator has seen key %s published, so this copy of the authority's folder is old, and may "+
		"have forgotten whom it struck off: use the newest copy. Or copy that key from a bank's kit into its keys "+
		"folder, and run 'sealedsum key rotate' without every bank that has been revoked", last)
}

func checkPlan(plan policy.RestorePlan, v *identity.Credentials, struckOff []round.Revocation) error {
	by, err := plan.Signer(v)
	if err != nil {
		return fmt.Errorf("no operator of this federation has signed the plan as it is, so ask for it again: %w", err)
	}
	out := policy.SetOf(plan.Out, struckOff)
	if out.Bars(by.Identity) || v.IsFromRetiredAuthority(plan.Signature) {
		return fmt.Errorf("the plan is from %s, who has been revoked or struck off", by.Identity)
	}
	for _, f := range plan.Founders {
		if out.Has(round.RevocationOfNode(f.Name)) {
			return fmt.Errorf("%s has been struck off: have the operator plan again, with --revoke %[1]s", f.Name)
		}
	}
	return nil
}

func (d *Dealer) lostRotation(v *identity.Credentials, key round.KeyID, out round.Revocations) (*mail.Bundle, error) {
	bundle, err := d.keptLetters(d.fileAsOf(key, lastRotationFile))
	if bundle == nil { // The operator then has to publish that file.
		return nil, err
	}
	cover, err := bundle.OpenAll(v, d.federation)
	if err != nil || cover.NewKey == nil || cover.NewKey.ID != key {
		return nil, errors.New("the backup lacks the newest key, whose letters are out of date: " +
			"run 'sealedsum key rotate', and confirm again")
	}
	if reached := cover.MayReach(out); reached != nil {
		return nil, fmt.Errorf("the backup lacks the newest key, which a revoked bank may hold: "+
			"run 'sealedsum key rotate --strike-off %s', and confirm again", strings.Join(reached, ","))
	}
	return bundle, nil
}

// MayHoldKey names the banks and serial numbers that are struck off, unless the newest key was made without them.
func (d *Dealer) MayHoldKey() []string { return d.mayHold(d.Key().ID(), policy.SetOf(d.revocations())) }

func (d *Dealer) mayHold(key round.KeyID, out round.Revocations) []string {
	newest := new(mail.Cover)
	if bundle, _ := d.keptLetters(d.fileAsOf(key, lastRotationFile)); bundle != nil && bundle.Cover != nil {
		// It is the authority's own file, whose signature may be a retired authority's.
		err := json.Unmarshal([]byte(bundle.Cover.Text), newest)
		if err != nil || newest.NewKey == nil || newest.NewKey.ID != key {
			newest = new(mail.Cover)
		}
	}
	return newest.MayReach(out)
}

// rewriteLetters writes the present edition again, for all who are not revoked.
func (d *Dealer) rewriteLetters(out round.Revocations) (*mail.Bundle, error) {
	bundle, _, err := d.lettersToAll((&kit.Kit{Dir: d.dir}).Edition(), nil, func(_ string, m *member, _ uint64) error {
		if out.Bars(m.identity()) {
			return errNoLetter
		}
		return nil
	})
	return bundle, err
}
