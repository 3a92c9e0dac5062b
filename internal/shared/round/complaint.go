package round

import (
	"encoding/binary"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const (
	purposeComplaint = "complaint"
	// MaxComplaints bounds what the ledger keeps about one round. If a round is spoilt,
	// every bank complains, and a few names are enough.
	MaxComplaints = 16
)

// Fault is why a bank refused a round.
type Fault string

const (
	// Undecryptable means that the bank got the very aggregate that two nodes vouch
	// for, and that it does not decrypt. Most likely a bank uploaded garbage.
	Undecryptable Fault = "undecryptable"
	// Forged means that what nodes gave the bank was not vouched for, or contradicts
	// its receipt or an earlier round.
	Forged Fault = "forged"
)

// Complaint is a bank's signed word that its fetch of a round failed verification.
// It says no more than that: where decryption failed, or by how much, would tell
// the nodes something about the values.
type Complaint struct {
	Round     Number             `json:"round"`
	Bank      Bank               `json:"bank"`
	Fault     Fault              `json:"fault"`
	Signature identity.Signature `json:"signature"`
}

func (c *Complaint) message(federation Hash) []byte {
	return append(binary.BigEndian.AppendUint64(federation[:], uint64(c.Round)), c.Fault...)
}

// Complain signs a bank's complaint about round n.
func Complain(bank Signer, federation Hash, n Number, fault Fault) (c Complaint, err error) {
	c = Complaint{Round: n, Bank: Bank(bank.Self().Name), Fault: fault}
	c.Signature, err = bank.Sign(purposeComplaint, c.message(federation))
	return c, err
}

func (p *Policy) checkComplaint(c *Complaint) error {
	by, err := p.verifier.Verify(identity.Bank, purposeComplaint, c.message(p.Genesis), c.Signature)
	if err != nil || by.Name != string(c.Bank) || c.Fault != Undecryptable && c.Fault != Forged {
		return refusal.New(refusal.BadRequest, "this is not a complaint that %q signed; check the client's version", c.Bank)
	}
	return p.Revoked.check(by.Identity, always)
}

// ComplaintsAbout returns the complaints about round n whose banks really signed
// them and have not been revoked since.
func (s *State) ComplaintsAbout(n Number) []*Complaint {
	return slices.DeleteFunc(slices.Clone(s.Complaints[n]), func(c *Complaint) bool { return c.Round != n || s.checkComplaint(c) != nil })
}

// FileComplaint records a bank's first complaint about a round that is retained.
func (s *State) FileComplaint(c *Complaint) (*Change, error) {
	if err := s.checkComplaint(c); err != nil {
		return nil, err
	}
	filed := s.ComplaintsAbout(c.Round)
	if s.Rounds[c.Round] == nil || len(filed) >= MaxComplaints || slices.ContainsFunc(filed, func(other *Complaint) bool { return other.Bank == c.Bank }) {
		return nil, nil
	}
	// Rewriting the head makes complaints take turns, so that each has counted those before it.
	change := s.edit()
	change.Complaint = c
	return change, nil
}
