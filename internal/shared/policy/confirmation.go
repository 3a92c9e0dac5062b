package policy

import (
	"encoding/json"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	purposeConfirmation = "confirmation"
	// maxReplacedKeys keeps an order to resume short.
	maxReplacedKeys = 64
)

// Confirmation is the authority's word on which key is the banks' newest, for one restore or override.
//
// Those can lose the orders that expelled a bank and replaced its key. Then no node knows of the new key, nor
// does a bank that was away. Only the authority does, so no round opens without its word.
type Confirmation struct {
	// FirstRound and Restore name the restore. Two ledgers may have been given one round, but only one of them goes on.
	FirstRound round.Number    `json:"first_round"`
	Restore    round.RestoreID `json:"restore,omitempty"`
	Key        round.KeyID     `json:"key"`
	// Replaced has the keys before it, the oldest first.
	Replaced []round.KeyID `json:"replaced,omitempty"`
	// StruckOff must all be revoked first, since the restore may have lost their revocations too.
	StruckOff []round.Revocation `json:"struck_off,omitempty"`
	// LostModels are names that banks may remember, and that no operator should use again.
	LostModels []string `json:"lost_models,omitempty"`
	Signature  []byte   `json:"signature,omitempty"`
}

// Confirm adds to c that the last of some keys has replaced the others, and signs it as a [Warrant] is signed.
func Confirm(a *identity.Authority, c Confirmation, keys ...round.KeyID) (_ *Confirmation, err error) {
	last := len(keys) - 1
	c.Key, c.Replaced = keys[last], keys[max(0, last-maxReplacedKeys):last]
	c.Signature, err = a.AsFormer().Sign(purposeConfirmation, c.message())
	return &c, err
}

// CommandToConfirm quotes what the authority must run for a restore.
func CommandToConfirm(first round.Number, id round.RestoreID) string {
	return fmt.Sprintf("'sealedsum key confirm --first-round %d --restore %d'", first, id)
}

// CheckRestore refuses a confirmation for another ledger than the one whose first model's head has id.
func (c *Confirmation) CheckRestore(id round.RestoreID) error {
	if c.Restore == id {
		return nil
	}
	return refusal.New(refusal.BadRequest,
		"the authority has confirmed restore %d, and this cluster is from restore %d. "+
			"Only one may go on with round %d: go on with the other, or switch it off and restore or override again with "+
			"a first round far above all that it may have opened", c.Restore, id, c.FirstRound)
}

// IsRetired reports whether an authority that has since been retired signed it. A chain keeps such a
// confirmation, but no operator should give one: that authority's key may have been stolen.
func (c *Confirmation) IsRetired(v *identity.Credentials) bool {
	return v.VerifyAuthority(purposeConfirmation, c.message(), c.Signature) != nil &&
		v.VerifyPastAuthority(purposeConfirmation, c.message(), c.Signature) == nil
}

func (c Confirmation) message() []byte {
	c.Signature = nil
	text, _ := json.Marshal(c) // plain fields, which always encode
	return text
}

func (p *Policy) decideResumption(o *Order) (effect, error) {
	c := o.Confirmation
	if c == nil || c.FirstRound != o.from() ||
		p.Verifier.VerifyPastAuthority(purposeConfirmation, c.message(), c.Signature) != nil {
		return nil, refusal.New(refusal.BadRequest, "the authority has not confirmed the banks' key for round %d; "+
			"have it run 'sealedsum key confirm' as the status says, and give its file as --confirmation", o.from())
	}
	if p.BaseKeyIn(o.from()) != c.Key || p.BaseKeyIn(^round.Number(0)) != c.Key {
		return nil, refusal.New(refusal.BadRequest, "the authority's newest key is %s, and the rounds would go on under "+
			"another; repeat any revocation, and publish the file that 'sealedsum key rotate' wrote for that key. "+
			"Or have a new key made, confirmed and published", c.Key)
	}
	for _, r := range c.StruckOff {
		if p.Model == "" && p.admits(r) {
			return nil, refusal.New(refusal.BadRequest, "the authority has struck off %s; revoke it first", r)
		}
	}
	return func(p *Policy) {
		if bar := p.barKeys(c.Replaced); bar != nil {
			bar(p)
		}
		p.replacedAtResumption = c.Replaced
		p.resume(o.At)
	}, nil
}

// admits reports whether a revocation is still needed. A bank that is not on the roster is out without one.
func (p *Policy) admits(r round.Revocation) bool {
	_, isEnrolled := p.Members[round.Bank(r.Name)]
	return !p.Revoked.Has(r) && (isEnrolled || r.Role != string(identity.Bank))
}
