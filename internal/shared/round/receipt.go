package round

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Entry is what a manifest keeps of a receipt.
type Entry struct {
	Bank   Bank   `json:"bank"`
	Weight uint64 `json:"weight"`
	// Nonce is needed, with the name and the weight, to decrypt a compact round.
	Nonce Nonce `json:"nonce"`
	// Digest is the hash of the update's piece hashes, in shard order.
	Digest Hash `json:"digest"`
	// Fingerprint is the sum of the pieces' fingerprints.
	Fingerprint residue.Fingerprint `json:"fingerprint"`
}

// Statement is the message that a node signs to give a bank its receipt.
func (e Entry) Statement(n Number) []byte {
	return e.appendTo(binary.BigEndian.AppendUint64(nil, uint64(n)))
}

func (e Entry) appendTo(b []byte) []byte {
	b = append(append(b, byte(len(e.Bank))), e.Bank...)
	b = append(binary.BigEndian.AppendUint64(b, e.Weight), e.Nonce[:]...)
	return appendFingerprint(append(b, e.Digest[:]...), e.Fingerprint)
}

func (d *decoder) entry() Entry {
	return Entry{
		Bank: Bank(d.take(int(d.take(1)[0]))), Weight: d.uint64(), Nonce: Nonce(d.take(len(Nonce{}))),
		Digest: d.hash(), Fingerprint: d.fingerprint(),
	}
}

// Receipt is the ledger's record that an update is saved.
type Receipt struct {
	Round Number
	Group int
	Entry
	// Pieces has the hash of the bank's piece for each shard.
	Pieces []Hash
	Consent
	// Revision is that of its commit.
	Revision int64
}

// Digest returns the digest of an update with these pieces.
func Digest(pieces []Hash) Hash {
	buf := make([]byte, 0, len(pieces)*len(Hash{}))
	for i := range pieces {
		buf = append(buf, pieces[i][:]...)
	}
	return HashOf(buf)
}

const receiptMagic = "SSR4"

// Bytes encodes the receipt for the ledger.
func (r *Receipt) Bytes() []byte {
	b := append([]byte(receiptMagic), r.Statement(r.Round)...)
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
	if string(d.take(len(receiptMagic))) != receiptMagic {
		return nil, errors.New("receipt: unknown format")
	}
	r := &Receipt{Round: Number(d.uint64()), Entry: d.entry(), Group: int(d.uint64())}
	r.Pieces = make([]Hash, d.count(len(Hash{})))
	for i := range r.Pieces {
		r.Pieces[i] = d.hash()
	}
	r.Consent = d.consent()
	return r, d.finish("receipt")
}

// Receipts is a round's receipts in the order of their commits. It is an
// immutable value: later snapshots share its memory and only append.
type Receipts struct {
	list  []*Receipt
	index *sync.Map // Bank to position in list; may run ahead of this snapshot
}

// With returns rs and one more receipt. Only the newest snapshot may be extended.
func (rs Receipts) With(r *Receipt) Receipts {
	if rs.index == nil {
		rs.index = new(sync.Map)
	}
	rs.index.Store(r.Bank, len(rs.list))
	rs.list = append(rs.list, r)
	return rs
}

// All returns the receipts, which the caller must not change.
func (rs Receipts) All() []*Receipt { return rs.list }

// Of returns the receipt of a bank, or nil.
func (rs Receipts) Of(bank Bank) *Receipt {
	if rs.index == nil {
		return nil
	}
	if i, ok := rs.index.Load(bank); ok && i.(int) < len(rs.list) {
		return rs.list[i.(int)]
	}
	return nil
}

// Claim is what a bank presents to get its receipt.
type Claim struct {
	Key    KeyID        `json:"key"`
	Nonce  Nonce        `json:"nonce"`
	Weight uint64       `json:"weight"`
	Pieces []PieceClaim `json:"pieces"`
	// Envelope has the shares of the upload's key, if the round has key holders. The nonce is made from it.
	Envelope json.RawMessage `json:"envelope,omitempty"`
	Consent
}

// PieceClaim is one shard's part of a Claim.
type PieceClaim struct {
	Hash        Hash                `json:"hash"`
	Fingerprint residue.Fingerprint `json:"fingerprint"`
	Acks        []Ack               `json:"acks"`
}

// OpenTo returns round n if the bank could still get a receipt in it.
func (s *State) OpenTo(n Number, bank Bank) (*Round, error) {
	r := s.Rounds[n]
	switch {
	case n > s.Newest || n == 0:
		return nil, refusal.New(refusal.RoundNotOpen, "round %d is not open, and the newest round is %d; ask the status for the open round", n, s.Newest)
	case s.Receipts[n].Of(bank) != nil:
		return nil, Duplicate(n, bank)
	case r == nil || r.Phase != Open:
		return nil, refusal.New(refusal.RoundClosed, "round %d is closed; submit to the next round", n)
	}
	return r, nil
}

// Duplicate is the refusal for a bank that has its receipt.
func Duplicate(n Number, bank Bank) *refusal.Error {
	return refusal.New(refusal.Duplicate, "%s already has a receipt for round %d; nothing more is needed", bank, n)
}

// Admit returns round n if the bank may start an upload with this key and weight.
func (s *State) Admit(n Number, bank Bank, key KeyID, weight uint64) (*Round, error) {
	r, err := s.OpenTo(n, bank)
	if err != nil {
		return nil, err
	}
	return r, s.checkKeyAndWeight(r, bank, key, weight)
}

// Commit is the rule for a receipt: the round is open, the bank has none yet,
// enough current replicas of every shard have acked its piece, and the bank has signed it.
func (s *State) Commit(n Number, bank Bank, c Claim) (*Change, error) {
	r, err := s.Admit(n, bank, c.Key, c.Weight)
	if err != nil {
		return nil, err
	}
	if len(c.Pieces) != len(r.Placement) {
		return nil, refusal.New(refusal.BadUpdate, "round %d has %d shards, not %d; send one piece for each", n, len(r.Placement), len(c.Pieces))
	}
	group := s.GroupOf(r, bank).Group
	if !s.Follows(group) {
		return nil, refusal.New(refusal.Unavailable, "this node does not serve the group of %s; ask one of the replicas that took its pieces", bank)
	}
	receipt := &Receipt{Round: n, Group: group, Entry: Entry{Bank: bank, Weight: c.Weight, Nonce: c.Nonce}}
	acks := ackChecker{head: &s.Head, isValid: map[string]bool{}}
	for shard, p := range c.Pieces {
		h := Header{
			Key: c.Key, Round: n, Bank: bank, Nonce: c.Nonce, Weight: c.Weight,
			Shard: shard, Span: r.Span(shard), Fingerprint: p.Fingerprint,
		}
		acks.claimed = append(acks.claimed, Acked{h, p.Hash})
	}
	var lacking []int
	for shard, p := range c.Pieces {
		if !acks.isAcked(shard, r.Groups[group][shard], p.Acks) {
			lacking = append(lacking, shard)
		}
		receipt.Pieces = append(receipt.Pieces, p.Hash)
		receipt.Fingerprint = r.Params.AddScaled(receipt.Fingerprint, p.Fingerprint, 1)
	}
	if lacking != nil {
		e := refusal.New(refusal.MissingAcks, "%d pieces lack acks from %d current replicas; ask for their acks again", len(lacking), AcksNeeded)
		e.Shards = lacking
		return nil, e
	}
	receipt.Digest = Digest(receipt.Pieces)
	receipt.Consent = c.Consent
	// Judge the receipt as every node will read it back. A number that does not survive
	// the encoding would otherwise pass here, and look like a forgery in the ledger.
	if receipt, err = ParseReceipt(receipt.Bytes()); err != nil {
		return nil, refusal.New(refusal.BadUpdate, "the claim cannot be stored (%v); check the client's version", err)
	}
	if err := s.CheckReceipt(r, receipt); err != nil {
		return nil, err
	}
	return s.changeForReceipt(r, receipt), nil
}
