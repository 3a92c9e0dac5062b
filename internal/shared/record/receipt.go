package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Entry is what a manifest keeps of a receipt.
type Entry struct {
	Bank   round.Bank `json:"bank"`
	Weight uint64     `json:"weight"`
	// Nonce is needed, with the name and the weight, to decrypt a compact round.
	Nonce round.Nonce `json:"nonce"`
	// Digest is the hash of the update's piece hashes, in shard order.
	Digest round.Hash `json:"digest"`
	// Fingerprint is the sum of the pieces' fingerprints.
	Fingerprint residue.Fingerprint `json:"fingerprint"`
	// Base, unless it is zero, is the tag of the weights that the update was trained from. Banks that have the same
	// weights sign the same tag. It is keyed with their secret, so a node cannot test a guess at the weights.
	Base round.Hash `json:"base,omitzero"`
	// Note is the bank's own word on the update, such as which data and code made it. Every member can read it.
	Note string `json:"note,omitempty"`
}

// hasBase is added to the length of a bank's name, which is below it, if the entry ends with a base.
const hasBase = 128

// appendBase adds nothing if the entry names no base.
func (e Entry) appendBase(b []byte) []byte {
	if e.Base == (round.Hash{}) {
		return b
	}
	return append(b, e.Base[:]...)
}

// ReceiptMessage is the message that a node signs to give a bank its receipt.
func (e Entry) ReceiptMessage(n round.Number) []byte {
	return e.appendTo(binary.BigEndian.AppendUint64(nil, uint64(n)))
}

func (e Entry) appendTo(b []byte) []byte {
	length := byte(len(e.Bank))
	if e.Base != (round.Hash{}) {
		length |= hasBase
	}
	if e.Note != "" {
		length |= hasNote
	}
	b = append(append(b, length), e.Bank...)
	b = append(binary.BigEndian.AppendUint64(b, e.Weight), e.Nonce[:]...)
	b = e.appendBase(appendFingerprint(append(b, e.Digest[:]...), e.Fingerprint))
	if e.Note == "" {
		return b
	}
	return appendSection(b, []byte(e.Note))
}

func (d *decoder) entry() Entry {
	length := d.take(1)[0]
	e := Entry{
		Bank: round.Bank(d.take(int(length &^ (hasBase | hasNote)))), Weight: d.uint64(),
		Nonce: round.Nonce(d.take(len(round.Nonce{}))), Digest: d.hash(), Fingerprint: d.fingerprint(),
	}
	if length&hasBase != 0 {
		e.Base = d.hash()
		d.short = d.short || e.Base == round.Hash{} // An entry has only one encoding.
	}
	if length&hasNote != 0 {
		e.Note = d.note("")
	}
	return e
}

// Receipt is the ledger's record of an update. Its bank is given it once it is saved.
type Receipt struct {
	Round round.Number
	Group int
	Entry
	// Pieces has the hash of the bank's piece for each shard.
	Pieces []round.Hash
	Consent
	// NeedsMark says that it is pending until its group's mark has reached it. Any other is saved with those before it.
	NeedsMark bool
	// Revision is that of its commit.
	Revision int64
}

// GroupID names the group in whose list it stands.
func (r *Receipt) GroupID() round.GroupID { return round.GroupID{Round: r.Round, Group: r.Group} }

// Digest returns the digest of an update with these pieces.
func Digest(pieces []round.Hash) round.Hash {
	buf := make([]byte, 0, len(pieces)*len(round.Hash{}))
	for i := range pieces {
		buf = append(buf, pieces[i][:]...)
	}
	return round.HashOf(buf)
}

// The two kinds of record differ only in how they begin.
const receiptMagic, pendingMagic = "SSR4", "SSE1"

// Bytes encodes the receipt for the ledger.
func (r *Receipt) Bytes() []byte {
	magic := receiptMagic
	if r.NeedsMark {
		magic = pendingMagic
	}
	b := append([]byte(magic), r.ReceiptMessage(r.Round)...)
	b = binary.BigEndian.AppendUint64(b, uint64(r.Group))
	b = binary.BigEndian.AppendUint32(b, uint32(len(r.Pieces)))
	for i := range r.Pieces {
		b = append(b, r.Pieces[i][:]...)
	}
	return r.Consent.appendTo(b)
}

// ParseReceipt decodes what Bytes wrote.
func ParseReceipt(b []byte) (*Receipt, error) {
	d := &decoder{rest: b}
	magic := string(d.take(len(receiptMagic)))
	if magic != receiptMagic && magic != pendingMagic {
		return nil, errors.New("receipt: unknown format")
	}
	r := &Receipt{Round: round.Number(d.uint64()), Entry: d.entry(), Group: int(d.uint64()), NeedsMark: magic == pendingMagic}
	r.Pieces = make([]round.Hash, d.count(len(round.Hash{})))
	for i := range r.Pieces {
		r.Pieces[i] = d.hash()
	}
	r.Consent = d.consent()
	return r, d.finish("receipt")
}

// Claim is what a bank presents to get its receipt.
type Claim struct {
	Key    round.KeyID  `json:"key"`
	Nonce  round.Nonce  `json:"nonce"`
	Weight uint64       `json:"weight"`
	Pieces []PieceClaim `json:"pieces"`
	// Base and Note are as in [Entry].
	Base round.Hash `json:"base,omitzero"`
	Note string     `json:"note,omitempty"`
	// Envelope has the shares of the upload's key, if the round has key holders. The nonce is made from it.
	Envelope json.RawMessage `json:"envelope,omitempty"`
	// Challenge, if set, asks for the replicas' word for their disks. The bank does not sign it.
	Challenge round.Nonce `json:"challenge,omitzero"`
	Consent
}

// PieceClaim is one shard's part of a Claim.
type PieceClaim struct {
	Hash        round.Hash          `json:"hash"`
	Fingerprint residue.Fingerprint `json:"fingerprint"`
	Acks        []Ack               `json:"acks"`
}

// Duplicate is the refusal for a bank that has its receipt.
func Duplicate(n round.Number, bank round.Bank) *refusal.Error {
	return refusal.New(refusal.Duplicate, "%s already has a receipt for round %d; nothing more is needed", bank, n)
}

// EntriesOf returns the entries of some receipts.
func EntriesOf(receipts []*Receipt) []Entry {
	entries := make([]Entry, len(receipts))
	for i, receipt := range receipts {
		entries[i] = receipt.Entry
	}
	return entries
}
