package record

import (
	"cmp"
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const purposeClaim = "claim"

// Consent is a bank's signed word that an update is its own, and says
// which sums the update may enter.
type Consent struct {
	// Terms are the weakest under which the update may be published.
	Terms round.Terms `json:"terms"`
	// Unpublished is how many of the rounds just before this one the bank believes not to have
	// published. It would not have sent these values had it known otherwise.
	Unpublished round.Number `json:"unpublished,omitempty"`
	// Among, unless it is zero, is the [round.Among] of the banks that a sum of this update must have, and no others.
	Among     round.Hash         `json:"among,omitzero"`
	Signature identity.Signature `json:"signature"`
}

// claimMessage is what a bank signs. The digest covers the hash of every piece,
// and through their headers the fingerprints and the way the update was cut.
func claimMessage(federation round.Hash, key round.KeyID, n round.Number, agreed Consent, e Entry) []byte {
	b := append(append([]byte{}, federation[:]...), key[:]...)
	b = agreed.appendConditions(binary.BigEndian.AppendUint64(b, uint64(n)))
	b = append(append(b, byte(len(e.Bank))), e.Bank...)
	b = append(binary.BigEndian.AppendUint64(b, e.Weight), e.Nonce[:]...)
	b = append(b, e.Digest[:]...)
	if e.Note == "" {
		return e.appendBase(b)
	}
	return append(append(b, e.Base[:]...), e.Note...) // Even a base of zero is written, or a note could pass for one.
}

// Digest returns the digest of the claimed update.
func (c *Claim) Digest() round.Hash {
	hashes := make([]round.Hash, len(c.Pieces))
	for i, p := range c.Pieces {
		hashes[i] = p.Hash
	}
	return Digest(hashes)
}

// Sign adds the bank's consent to a claim for round n whose pieces are all there.
// The caller sets Base, Note, Unpublished and Among first.
func (c *Claim) Sign(bank round.Signer, federation round.Hash, n round.Number, agreed round.Terms) (err error) {
	e := Entry{
		Bank: round.Bank(bank.Self().Name), Weight: c.Weight, Nonce: c.Nonce, Digest: c.Digest(), Base: c.Base, Note: c.Note,
	}
	c.Terms = agreed
	c.Signature, err = bank.Sign(purposeClaim, claimMessage(federation, c.Key, n, c.Consent, e))
	return err
}

// SignedFor is all that a consent is checked against, of a round's record or of its manifest.
type SignedFor struct {
	Federation      round.Hash
	Key             round.KeyID
	Round, Previous round.Number
	// RevertedTo is as in [Manifest].
	RevertedTo round.Number
	Terms      round.Terms
}

// Verify checks that the bank of an entry signed it for a round, and agreed to that
// round's terms and to its place in the chain.
func (c Consent) Verify(v round.Verifier, r SignedFor, e Entry) (identity.Signer, error) {
	n := r.Round
	by, err := v.Verify(identity.Bank, purposeClaim, claimMessage(r.Federation, r.Key, n, c, e), c.Signature)
	if err != nil || by.Name != string(e.Bank) {
		return by, refusal.New(refusal.BadUpdate,
			"%s did not sign this update for round %d; check the client's version and its kit", e.Bank, n)
	}
	return by, cmp.Or(r.Terms.CheckAgreed(n, c.Terms), c.CheckFollows(n, r.Previous, r.RevertedTo))
}

// CheckFollows refuses an update to round n if its bank believed that round published, which
// is an earlier one or 0, had not published. The same values may be in that round's sum, or
// the other banks may know them, and either would expose a bank that was not deceived.
//
// If a revert has taken the model back from that round to an earlier one, the update must follow just that earlier one.
func (c Consent) CheckFollows(n, published, revertedTo round.Number) error {
	if revertedTo != 0 {
		return CheckReverted(n, max(n, 1)-1-c.Unpublished, revertedTo)
	}
	if published == 0 || published < n && n-published > c.Unpublished {
		return nil
	}
	return refusal.New(refusal.Stale, "the update for round %d was signed in the belief that round %d had not "+
		"published, and it has; fetch the latest round, and train from that", n, published)
}

// CheckReverted refuses an update to round n, which a revert has given a base, if it was trained from another.
func CheckReverted(n, trainedFrom, revertedTo round.Number) error {
	if trainedFrom == revertedTo {
		return nil
	}
	refused := refusal.New(refusal.Stale, "the operators have reverted the model, so an update for round %d must be "+
		"trained from round %d; fetch that round, train from it, and name it as the base", n, revertedTo)
	refused.BaseRound = uint64(revertedTo)
	return refused
}

func appendTerms(t round.Terms, b []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(t.Quorum)), byte(t.LargestPortion))
}

func (d *decoder) terms() round.Terms {
	return round.Terms{Quorum: d.uint32(), LargestPortion: int(d.take(1)[0])}
}

// hasAmong is added to the largest portion, which is below 100, if Among follows. Most receipts have none.
const hasAmong = 128

func (c Consent) appendConditions(b []byte) []byte {
	var among []byte
	if c.Among != (round.Hash{}) {
		c.Terms.LargestPortion, among = c.Terms.LargestPortion|hasAmong, c.Among[:]
	}
	return append(binary.BigEndian.AppendUint64(appendTerms(c.Terms, b), uint64(c.Unpublished)), among...)
}

func (c Consent) appendTo(b []byte) []byte {
	return appendSignature(c.appendConditions(b), c.Signature)
}

func (d *decoder) consent() Consent {
	c := Consent{Terms: d.terms(), Unpublished: round.Number(d.uint64())}
	if c.Terms.LargestPortion&hasAmong != 0 {
		c.Terms.LargestPortion, c.Among = c.Terms.LargestPortion&^hasAmong, d.hash()
	}
	c.Signature = d.signature()
	return c
}

func appendSignature(b []byte, s identity.Signature) []byte {
	return appendSection(appendSection(b, s.Certificate), s.Value)
}

func (d *decoder) signature() identity.Signature {
	return identity.Signature{Certificate: d.section(), Value: d.section()}
}
