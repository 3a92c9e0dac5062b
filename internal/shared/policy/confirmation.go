package policy

import (
	"encoding/json"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	purposeConfirmation = "confirmation"
	// maxReplacedKeys keeps an order to resume within maxOrderBytes.
	maxReplacedKeys = 64
)

// Confirmation is the authority's word on which key is the banks' newest, for one restore or override.
//
// Those can lose the orders that expelled a bank and replaced its key. Then no node knows of the new key, nor
// does a bank that was away. Only the authority does, so no round opens without its word.
type Confirmation struct {
	// FirstRound names the restore, since each has a higher one.
	FirstRound round.Number `json:"first_round"`
	Key        round.KeyID  `json:"key"`
	// Replaced has the keys before it, the oldest first.
	Replaced  []round.KeyID `json:"replaced,omitempty"`
	Signature []byte        `json:"signature,omitempty"`
}

// Confirm signs that the last of some keys has replaced the others.
func Confirm(a *identity.Authority, first round.Number, keys ...round.KeyID) (c *Confirmation, err error) {
	last := len(keys) - 1
	c = &Confirmation{FirstRound: first, Key: keys[last], Replaced: keys[max(0, last-maxReplacedKeys):last]}
	c.Signature, err = a.Sign(purposeConfirmation, c.message())
	return c, err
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
			"have it run 'sealedsum key confirm --first-round %[1]d', and give its file as --confirmation", o.from())
	}
	if p.BaseKeyIn(o.from()) != c.Key || p.BaseKeyIn(^round.Number(0)) != c.Key {
		return nil, refusal.New(refusal.BadRequest, "the authority's newest key is %s, and the rounds would go on under "+
			"another; repeat any revocation, and publish the file that 'sealedsum key rotate' wrote for that key. "+
			"Or have a new key made, confirmed and published", c.Key)
	}
	return func(p *Policy) {
		if bar := p.barKeys(c.Replaced); bar != nil {
			bar(p)
		}
		p.replacedAtResumption = c.Replaced
		p.resume(o.At)
	}, nil
}
