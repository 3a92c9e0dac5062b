package record

import (
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// PurposeComplaint keeps the signature of a complaint from passing for any other.
	PurposeComplaint = "complaint"
	// MaxComplaints bounds what the ledger keeps about one round. If a round is spoilt,
	// every bank complains, and a few names are enough.
	MaxComplaints = 16
	// MaxDeclines does the same for the banks that have declined it.
	MaxDeclines = 1000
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
	// Declined means that the result is a true one, and that the bank will not train from it. Nodes only count those.
	Declined Fault = "declined"
)

// Complaint is a bank's signed word that its fetch of a round failed verification, or that it declines the result.
// It says no more than that: where decryption failed, or by how much, would tell
// the nodes something about the values.
type Complaint struct {
	Round     round.Number       `json:"round"`
	Bank      round.Bank         `json:"bank"`
	Fault     Fault              `json:"fault"`
	Signature identity.Signature `json:"signature"`
	// Proof comes from a bank that doubts whether the ledger still has all its writes. Such a complaint is not filed.
	Proof *Proof `json:"proof,omitempty"`
	// Revocation is an order that has revoked a node which the cluster lists. Such a complaint is not filed either.
	Revocation *round.LostOrder `json:"revocation,omitempty"`
}

// Proof has what nodes have signed for a bank. It shows nothing that they did not know then.
type Proof struct {
	// Manifest is the newest that the bank has fetched, bare. For a node that has lost the manifest of the
	// complaint's round, it is that one, short.
	Manifest []byte `json:"manifest,omitempty"`
	// Receipt is the signature of the bank's receipt for the complaint's round, and Entry is what that says.
	Receipt identity.Signature `json:"receipt,omitzero"`
	Entry   Entry              `json:"entry,omitzero"`
	// Confirmations are two nodes' signatures of that receipt, for a node that has asked for it.
	Confirmations []identity.Signature `json:"confirmations,omitempty"`
	// KeySums are those of the complaint's round, for such a node.
	KeySums []round.KeySum `json:"key_sums,omitempty"`
}

// Message is what the bank signs.
func (c *Complaint) Message(federation round.Hash) []byte {
	return append(binary.BigEndian.AppendUint64(federation[:], uint64(c.Round)), c.Fault...)
}

// Complain signs a bank's complaint about round n.
func Complain(bank round.Signer, federation round.Hash, n round.Number, fault Fault) (c Complaint, err error) {
	c = Complaint{Round: n, Bank: round.Bank(bank.Self().Name), Fault: fault}
	c.Signature, err = bank.Sign(PurposeComplaint, c.Message(federation))
	return c, err
}
