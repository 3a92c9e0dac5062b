package rules

import (
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CheckHeader refuses a header that does not belong in round r.
func (s *State) CheckHeader(r *round.Round, h record.Header) error {
	if err := s.checkKeyAndWeight(r, h.Bank, h.Key, h.Weight); err != nil {
		return err
	}
	if h.Round != r.Number {
		return refusal.New(refusal.BadUpdate,
			"this piece was made for round %d; encrypt the update again for round %d", h.Round, r.Number)
	}
	if h.Shard < 0 || h.Shard >= r.Shards() || h.Span != r.Span(h.Shard) {
		return refusal.New(refusal.BadUpdate,
			"ciphertexts %d+%d are not shard %d of round %d; cut the update as the round says",
			h.First, h.Count, h.Shard, r.Number)
	}
	return nil
}

// checkKeyAndWeight refuses a bank, key or weight that round r does not allow.
func (s *State) checkKeyAndWeight(r *round.Round, bank round.Bank, key round.KeyID, weight uint64) error {
	least, limit := s.Members[bank].LeastIn(r.Number), s.Members[bank].CapIn(r.Number)
	switch {
	case limit == 0:
		return refusal.New(refusal.Forbidden, "%q is not enrolled for round %d; ask the operator", bank, r.Number)
	case key != r.Key.ID:
		return refusal.New(refusal.WrongKey,
			"round %d uses key %s, not %s; get the federation's current key", r.Number, r.Key.ID, key)
	case weight < least || weight > limit:
		return refusal.New(refusal.BadUpdate, "weight %d is outside %d to %d, the least weight and the cap of %s; "+
			"declare a weight in that range, or have an operator change it with 'sealedsum bank cap "+
			"--cap C --min-weight W %[4]s'",
			weight, least, limit, bank)
	}
	return nil
}

// Wants returns round n if its replicas should store this piece: because the
// piece may yet get a receipt, or because it has one and is a repair.
func (s *State) Wants(n round.Number, h record.Header, hash round.Hash) (*round.Round, error) {
	// A forger can spoil the round's record, or change its number of shards, and leave the receipts.
	r, receipt := s.Rounds[n], s.receipts[n].Of(h.Bank)
	if r != nil && receipt != nil && h.Shard >= 0 && h.Shard < min(r.Shards(), len(receipt.Pieces)) &&
		receipt.Pieces[h.Shard] == hash {
		return r, nil
	}
	r, err := s.OpenTo(n, h.Bank)
	if err != nil {
		return nil, err
	}
	return r, s.CheckHeader(r, h)
}
