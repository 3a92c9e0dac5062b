package policy

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A restore goes from an operator to the authority and back. The operator signs a RestorePlan, with all that its kit
// knows. The authority adds what it knows, and signs a Warrant. Nodes with empty disks take a backup only with that.
// A recovery that gives up rounds goes the same way, with no backup and no founders.

const (
	purposePlan    = "restore plan"
	purposeWarrant = "restore warrant"
)

// Founder is a node that waits for a backup.
type Founder struct {
	round.Node
	// Vacancy is a random text on its empty disk, which the restore uses up. So a warrant founds only one cluster.
	Vacancy string `json:"vacancy"`
}

// RestorePlan asks the authority for a warrant.
type RestorePlan struct {
	// RecoverWith is the first round, if the plan is for a recovery.
	RecoverWith round.Number `json:"recover_with,omitempty"`
	// Backup is the hash of the ledgers in the backup, and Key the banks' newest key there.
	Backup   round.Hash  `json:"backup"`
	Key      round.KeyID `json:"key"`
	Founders []Founder   `json:"founders"`
	// LaterKeys are those that the operator's kit has seen published since.
	LaterKeys []round.KeyID `json:"later_keys,omitempty"`
	// Out must be revoked from the restored ledger's first moment.
	Out []round.Revocation `json:"out,omitempty"`
	// Shunned are nodes that only this operator has asked to revoke, where that takes two. No round opens until the
	// second has agreed.
	Shunned []round.Revocation `json:"shunned,omitempty"`
	// Strangers are the banks in Out that the backup has not even enrolled.
	Strangers []round.Revocation `json:"strangers,omitempty"`
	// Latest has each model's last round in the backup, and LostModels those that the kit has seen and the backup lacks.
	Latest     map[string]round.Number `json:"latest,omitempty"`
	LostModels []string                `json:"lost_models,omitempty"`
	// DespiteLostRounds is the operator's word to go on from a round that an earlier restore gave up.
	DespiteLostRounds bool `json:"despite_lost_rounds,omitempty"`
	// At the time Since, no model had gone beyond round Newest.
	Newest    round.Number       `json:"newest_round"`
	Since     time.Time          `json:"since"`
	Time      time.Time          `json:"time"`
	Signature identity.Signature `json:"signature"`
}

func (p RestorePlan) message() []byte {
	p.Signature = identity.Signature{}
	text, _ := json.Marshal(p) // plain fields, which always encode
	return text
}

// Sign signs the plan.
func (p *RestorePlan) Sign(operator round.Signer) (err error) {
	p.Signature, err = operator.Sign(purposePlan, p.message())
	return err
}

// Signer returns the operator who has signed the plan.
func (p *RestorePlan) Signer(v round.Verifier) (identity.Signer, error) {
	return v.Verify(identity.Operator, purposePlan, p.message(), p.Signature)
}

// Nodes returns the founders' entries in the ledger.
func (p *RestorePlan) Nodes() (nodes []round.Node) {
	for _, f := range p.Founders {
		nodes = append(nodes, f.Node)
	}
	return nodes
}

// Warrant is the authority's word that some empty nodes may carry on from one backup.
type Warrant struct {
	Plan       RestorePlan        `json:"plan"`
	FirstRound round.Number       `json:"first_round"`
	Restore    round.RestoreID    `json:"restore"`
	StruckOff  []round.Revocation `json:"struck_off,omitempty"`
	// Permits stand in for the second operator of each revocation that the restore repeats, by its subject.
	Permits   map[string][]byte `json:"permits,omitempty"`
	Signature []byte            `json:"signature,omitempty"`
	// Shunned is the plan's. It is no business of the nodes, and an operator takes it from the signed plan itself.
	Shunned []round.Revocation `json:"-"`
}

// NewWarrant chooses a first round above any that can have opened. An earlier restore may have been given round last.
func NewWarrant(p RestorePlan, last round.Number, now time.Time) *Warrant {
	elapsed := max(now.Sub(p.Since), p.Time.Sub(p.Since))
	w := &Warrant{Plan: p, FirstRound: round.FirstAfter(max(p.Newest, last), elapsed), Restore: round.NewRestoreID()}
	w.Shunned, w.Plan.Shunned = p.Shunned, nil
	return w
}

// TakeShunned notes whom the operator has asked to revoke. It fails unless the plan's signature covers just those.
func (w *Warrant) TakeShunned(v round.Verifier, shunned []round.Revocation) error {
	plan := w.Plan
	plan.Shunned = shunned
	if _, err := plan.Signer(v); err != nil {
		return refusal.New(refusal.BadRequest, "the confirmation does not have the plan as its operator signed it: "+
			"ask the authority for it again")
	}
	w.Shunned = shunned
	return nil
}

func (w Warrant) message() []byte {
	w.Signature = nil
	text, _ := json.Marshal(w) // plain fields, which always encode
	return text
}

// Sign signs the warrant. While the authorities are being replaced it takes the former key, since a cluster that is
// lost or stopped cannot bring anybody the new one.
func (w *Warrant) Sign(a *identity.Authority) (err error) {
	a = a.AsFormer()
	if out := w.Out(); w.Plan.RecoverWith == 0 && slices.Contains(out, round.ActingAlone) {
		w.Permits = map[string][]byte{}
		for _, r := range out {
			subject := Instruction{Revoke: &r}.Subject()
			if w.Permits[subject], err = a.Sign(purposePermit, permitMessage(w.FirstRound, subject)); err != nil {
				return err
			}
		}
	}
	w.Signature, err = a.Sign(purposeWarrant, w.message())
	return err
}

// Verify refuses a warrant that the present authority has not signed.
func (w *Warrant) Verify(own *identity.Credentials) error {
	if w == nil || own.VerifyAuthority(purposeWarrant, w.message(), w.Signature) != nil {
		return refusal.New(refusal.BadRequest,
			"the authority has not confirmed this restore; have it run 'sealedsum key confirm --plan FILE'")
	}
	return nil
}

// permitLife keeps an operator from using, after its revocation, a warrant for a recovery that it got long before.
const permitLife = 7 * 24 * time.Hour

// CheckRecovery refuses a warrant, which may be nil, unless it lets a recovery give up the rounds before first.
func (w *Warrant) CheckRecovery(own *identity.Credentials, first round.Number, now time.Time) error {
	const remedy = "make a plan with 'sealedsum recover --first-round %d --out plan.json', have the authority answer " +
		"it with 'sealedsum key confirm --plan plan.json', and give its file as --permit"
	switch {
	case w.Verify(own) != nil || w.Plan.RecoverWith == 0:
		return refusal.New(refusal.BadRequest, "rounds are given up only if the authority permits it: "+remedy, first)
	case w.FirstRound != first:
		return refusal.New(refusal.BadRequest, "the authority has permitted --first-round %d: give that, or "+remedy,
			w.FirstRound, first)
	case now.Sub(w.Plan.Time).Abs() > permitLife:
		return refusal.New(refusal.BadRequest, "that plan is not from the last seven days: "+remedy, first)
	}
	return nil
}

// Out lists everybody whom the operator's kit or the authority knows to be revoked.
func (w *Warrant) Out() []round.Revocation { return SetOf(w.Plan.Out, w.StruckOff).Sorted() }

// OutBeforeResuming adds those who must be revoked before a round opens.
func (w *Warrant) OutBeforeResuming() []round.Revocation {
	return SetOf(w.Out(), w.Shunned).Sorted()
}

// SetOf joins lists of revocations.
func SetOf(lists ...[]round.Revocation) round.Revocations {
	set := round.Revocations{}
	for _, r := range slices.Concat(lists...) {
		set[r.Canonical()] = round.Moment{}
	}
	return set
}

// CheckOut refuses a policy that would let in somebody who must stay out.
func (w *Warrant) CheckOut(p *Policy) error {
	if i := slices.IndexFunc(w.Out(), p.admits); i >= 0 {
		return refusal.New(refusal.BadRequest, "the restore must begin by revoking %s", w.Out()[i])
	}
	return nil
}

// CheckStrangers is for revoked banks whose enrolment is lost too. The authority must have struck each of them off,
// and have made its newest key after that.
func CheckStrangers(strangers, struckOff []round.Revocation, mayHoldKey []string) error {
	for _, out := range strangers {
		if !slices.Contains(struckOff, out) || slices.Contains(mayHoldKey, out.Name) {
			return refusal.New(refusal.BadRequest, "%s was revoked after the backup, and may hold the key; have the "+
				"authority run 'sealedsum key rotate --without %s' and confirm again, and publish that key", out, out.Name)
		}
	}
	return nil
}
