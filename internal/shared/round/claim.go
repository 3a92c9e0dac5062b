package round

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const purposeClaim = "claim"

// Consent is a bank's signed word that an update is its own, and says
// which sums the update may enter.
type Consent struct {
	// Terms are the weakest under which the update may be published.
	Terms Terms `json:"terms"`
	// Unpublished is how many of the rounds just before this one the bank believes not to have
	// published. It would not have sent these values had it known otherwise.
	Unpublished Number             `json:"unpublished,omitempty"`
	Signature   identity.Signature `json:"signature"`
}

// claimMessage is what a bank signs. The digest covers the hash of every piece,
// and through their headers the fingerprints and the way the update was cut.
func claimMessage(federation Hash, key KeyID, n Number, agreed Consent, e Entry) []byte {
	b := append(append([]byte{}, federation[:]...), key[:]...)
	b = agreed.appendConditions(binary.BigEndian.AppendUint64(b, uint64(n)))
	b = append(append(b, byte(len(e.Bank))), e.Bank...)
	b = append(binary.BigEndian.AppendUint64(b, e.Weight), e.Nonce[:]...)
	return append(b, e.Digest[:]...)
}

// Digest returns the digest of the claimed update.
func (c *Claim) Digest() Hash {
	hashes := make([]Hash, len(c.Pieces))
	for i, p := range c.Pieces {
		hashes[i] = p.Hash
	}
	return Digest(hashes)
}

// Sign adds the bank's consent to a claim for round n whose pieces are all there.
// The caller sets Unpublished first.
func (c *Claim) Sign(bank Signer, federation Hash, n Number, agreed Terms) (err error) {
	e := Entry{Bank: Bank(bank.Self().Name), Weight: c.Weight, Nonce: c.Nonce, Digest: c.Digest()}
	c.Terms = agreed
	c.Signature, err = bank.Sign(purposeClaim, claimMessage(federation, c.Key, n, c.Consent, e))
	return err
}

// signedFor is all that a consent is checked against, of a round's record or of its manifest.
type signedFor struct {
	federation      Hash
	key             KeyID
	round, previous Number
	terms           Terms
}

// verify checks that the bank of an entry signed it for a round, and agreed to that
// round's terms and to its place in the chain.
func (c Consent) verify(v Verifier, r signedFor, e Entry) (identity.Signer, error) {
	n := r.round
	by, err := v.Verify(identity.Bank, purposeClaim, claimMessage(r.federation, r.key, n, c, e), c.Signature)
	if err != nil || by.Name != string(e.Bank) {
		return by, refusal.New(refusal.BadUpdate, "%s did not sign this update for round %d; check the client's version and its kit", e.Bank, n)
	}
	return by, cmp.Or(r.terms.CheckAgreed(n, c.Terms), c.CheckFollows(n, r.previous))
}

// CheckFollows refuses an update to round n if its bank believed that round published, which
// is an earlier one or 0, had not published. The same values may be in that round's sum, or
// the other banks may know them, and either would expose a bank that was not deceived.
func (c Consent) CheckFollows(n, published Number) error {
	if published == 0 || published < n && n-published > c.Unpublished {
		return nil
	}
	return refusal.New(refusal.Stale, "the update for round %d was signed in the belief that round %d had not "+
		"published, and it has; fetch the latest round, and train from that", n, published)
}

// CheckReceipt returns nil only if a receipt may be folded into round r. A node
// calls it first, because any other node could have written the receipt, or the
// record of the round. Repeating it is cheap, since the verifier remembers.
//
// The answer depends only on the signed orders up to the round's opening, so a
// receipt that has once passed always will.
func (p *Policy) CheckReceipt(r *Round, receipt *Receipt) error {
	if err := p.CheckRound(r); err != nil {
		return err
	}
	if receipt.Round != r.Number || len(receipt.Pieces) != len(r.Placement) || receipt.Digest != Digest(receipt.Pieces) {
		return fmt.Errorf("the receipt of %s does not fit round %d", receipt.Bank, r.Number)
	}
	by, err := receipt.verify(p.verifier, signedFor{p.Genesis, r.Key.ID, r.Number, r.Previous, r.Terms()}, receipt.Entry)
	if err != nil {
		return err
	}
	if m := p.Members[receipt.Bank].In(r.Number); receipt.Weight < max(m.Least, 1) || receipt.Weight > m.Cap {
		return refusal.New(refusal.Forbidden, "%s may not take part in round %d with weight %d", receipt.Bank, r.Number, receipt.Weight)
	}
	if r.OpenedAt.After(by.NotAfter) {
		return refusal.New(refusal.Forbidden, "the certificate of %s expired before round %d opened; renew it", receipt.Bank, r.Number)
	}
	// A receipt from before its bank's revocation stands, and only the round tells which came first.
	return p.Revoked.check(by.Identity, func(at Moment) bool { return r.Number > at.Newest })
}

// CheckRound refuses a round's record unless it has the key and the terms that the
// operators' orders give that round.
func (p *Policy) CheckRound(r *Round) error {
	if era := p.eraOf(r.Number); !r.Key.Equal(era.key) || r.Terms() != era.terms || r.LowBits != era.lowBits {
		return fmt.Errorf("the ledger's record of round %d does not have the key and the terms that the operators signed", r.Number)
	}
	if _, abandoned := p.Gaps.Of(r.Number); abandoned {
		return fmt.Errorf("the ledger has a record of round %d, which an operator gave up", r.Number)
	}
	// Banks send an abandoned round's updates again, so the two sums must never lie on one chain.
	for _, link := range append([]Link{{Round: r.Previous}}, r.Shortcuts...) {
		if _, abandoned := p.Gaps.Of(link.Round); abandoned {
			return fmt.Errorf("the ledger's record of round %d follows round %d, which an operator gave up", r.Number, link.Round)
		}
	}
	return nil
}

func (t Terms) appendTo(b []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(t.Quorum)), byte(t.LargestShare))
}

func (d *decoder) terms() Terms { return Terms{Quorum: d.uint32(), LargestShare: int(d.take(1)[0])} }

func (c Consent) appendConditions(b []byte) []byte {
	return binary.BigEndian.AppendUint64(c.Terms.appendTo(b), uint64(c.Unpublished))
}

func (c Consent) appendTo(b []byte) []byte {
	return appendSignature(c.appendConditions(b), c.Signature)
}

func (d *decoder) consent() Consent { return Consent{d.terms(), Number(d.uint64()), d.signature()} }

func appendSignature(b []byte, s identity.Signature) []byte {
	return appendSection(appendSection(b, s.Certificate), s.Value)
}

func (d *decoder) signature() identity.Signature {
	return identity.Signature{Certificate: d.section(), Value: d.section()}
}
