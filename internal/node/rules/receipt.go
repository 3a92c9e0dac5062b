package rules

import (
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Receipts is a round's receipts in the order of their commits. It is an
// immutable value: later snapshots share its memory and only append.
type Receipts struct {
	list  []*record.Receipt
	index *sync.Map // Bank to position in list; may run ahead of this snapshot
}

// With returns rs and one more receipt. Only the newest snapshot may be extended.
func (rs Receipts) With(r *record.Receipt) Receipts {
	if rs.index == nil {
		rs.index = new(sync.Map)
	}
	rs.index.Store(r.Bank, len(rs.list))
	rs.list = append(rs.list, r)
	return rs
}

// All returns the receipts, which the caller must not change.
func (rs Receipts) All() []*record.Receipt { return rs.list }

// Of returns the receipt of a bank, or nil.
func (rs Receipts) Of(bank round.Bank) *record.Receipt {
	if rs.index == nil {
		return nil
	}
	if i, ok := rs.index.Load(bank); ok && i.(int) < len(rs.list) {
		return rs.list[i.(int)]
	}
	return nil
}

// OpenTo returns round n if the bank could still get a receipt in it.
func (s *State) OpenTo(n round.Number, bank round.Bank) (*round.Round, error) {
	r := s.Rounds[n]
	switch {
	case n > s.Newest || n == 0:
		return nil, refusal.New(refusal.RoundNotOpen,
			"round %d is not open, and the newest round is %d; ask the status for the open round", n, s.Newest)
	case s.receipts[n].Of(bank) != nil:
		return nil, record.Duplicate(n, bank)
	case r == nil || r.Phase != round.Open:
		return nil, refusal.New(refusal.RoundClosed, "round %d is closed; submit to the next round", n)
	}
	return r, nil
}

// Admit returns round n if the bank may start an upload with this key and weight.
func (s *State) Admit(n round.Number, bank round.Bank, key round.KeyID, weight uint64) (*round.Round, error) {
	r, err := s.OpenTo(n, bank)
	if err != nil {
		return nil, err
	}
	return r, s.checkKeyAndWeight(r, bank, key, weight)
}

// Commit is the rule for an entry: the round is open, the bank has none yet, enough current replicas
// of every shard have acked its piece, and the bank has signed it. With three acks for each it needs no mark.
func (s *State) Commit(n round.Number, bank round.Bank, c record.Claim) (*Change, error) {
	r, err := s.Admit(n, bank, c.Key, c.Weight)
	if err != nil {
		return nil, err
	}
	if r.IsClosing { // It is not closed, since a strike would open it again.
		return nil, refusal.New(refusal.Unavailable,
			"round %d is past its deadline, and closes once the updates in it are saved; ask again how it stands", n)
	}
	if len(c.Pieces) != r.Shards() {
		return nil, refusal.New(refusal.BadUpdate,
			"round %d has %d shards, not %d; send one piece for each", n, r.Shards(), len(c.Pieces))
	}
	group := s.GroupOf(r, bank).Group
	if !s.Follows(group) {
		return nil, refusal.New(refusal.Unavailable,
			"this node does not serve the group of %s; ask one of the replicas that took its pieces", bank)
	}
	entry := record.Entry{Bank: bank, Weight: c.Weight, Nonce: c.Nonce, Base: c.Base, Note: c.Note}
	receipt := &record.Receipt{Round: n, Group: group, Entry: entry}
	acks := ackChecker{state: s, outlook: s.Outlook(r), isValid: map[string]bool{}, isSafe: true}
	for shard, p := range c.Pieces {
		h := record.Header{
			Key: c.Key, Round: n, Bank: bank, Nonce: c.Nonce, Weight: c.Weight,
			Shard: shard, Span: r.Span(shard), Fingerprint: p.Fingerprint,
		}
		acks.claimed = append(acks.claimed, record.Acked{Header: h, Hash: p.Hash})
	}
	var lacking []int
	for shard, p := range c.Pieces {
		if !acks.isAcked(r, shard, r.Groups[group][shard], p.Acks) {
			lacking = append(lacking, shard)
		}
		receipt.Pieces = append(receipt.Pieces, p.Hash)
		receipt.Fingerprint = r.Params.AddScaled(receipt.Fingerprint, p.Fingerprint, 1)
	}
	if lacking != nil {
		e := refusal.New(refusal.MissingAcks,
			"%d pieces lack acks from %d current replicas; ask for their acks again", len(lacking), round.AcksNeeded)
		e.Shards = lacking
		return nil, e
	}
	receipt.Digest = record.Digest(receipt.Pieces)
	receipt.Consent, receipt.NeedsMark = c.Consent, !acks.isSafe
	// Judge the receipt as every node will read it back. A number that does not survive
	// the encoding would otherwise pass here, and look like a forgery in the ledger.
	receipt, err = record.ParseReceipt(receipt.Bytes())
	if err != nil {
		return nil, refusal.New(refusal.BadUpdate, "the claim cannot be stored (%v); check the client's version", err)
	}
	if err := s.CheckReceipt(r, receipt); err != nil {
		return nil, err
	}
	return s.changeForReceipt(r, receipt), nil
}
