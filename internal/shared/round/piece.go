package round

import (
	"bytes"
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// HeaderBytes is the size of a piece's header.
const HeaderBytes = 124

var pieceMagic = [4]byte{'S', 'S', 'P', '2'}

// Header is the start of a piece; the ciphertexts follow it. The piece's hash
// covers both, so a piece cannot be moved to another key, round, bank, upload
// or place in the model.
type Header struct {
	Key    KeyID
	Round  Number
	Bank   Bank
	Nonce  Nonce
	Weight uint64
	Shard  int
	Span
	// Fingerprint is the bank's claim, which every replica checks.
	Fingerprint residue.Fingerprint
}

// wireHeader is Header to the byte, big-endian.
type wireHeader struct {
	Magic               [4]byte
	Key                 KeyID
	Round               uint64
	Bank                [MaxNameBytes]byte
	Nonce               Nonce
	Shard, First, Count uint32
	Weight              uint64
	Fingerprint         [2]uint64
}

// Bytes encodes the header.
func (h Header) Bytes() []byte {
	w := wireHeader{
		Magic: pieceMagic, Key: h.Key, Round: uint64(h.Round), Nonce: h.Nonce,
		Shard: uint32(h.Shard), First: uint32(h.First), Count: uint32(h.Count),
		Weight: h.Weight, Fingerprint: h.Fingerprint,
	}
	copy(w.Bank[:], h.Bank)
	// Append fails only for types without a fixed size.
	b, _ := binary.Append(make([]byte, 0, HeaderBytes), binary.BigEndian, &w)
	return b
}

// ParseHeader decodes the start of a piece.
func ParseHeader(piece []byte) (Header, error) {
	var w wireHeader
	if _, err := binary.Decode(piece, binary.BigEndian, &w); err != nil || w.Magic != pieceMagic {
		return Header{}, refusal.New(refusal.BadUpdate, "this is not a piece in format %s; check the client's version", pieceMagic[:])
	}
	return Header{
		Key: w.Key, Round: Number(w.Round), Bank: Bank(bytes.TrimRight(w.Bank[:], "\x00")),
		Nonce: w.Nonce, Weight: w.Weight, Shard: int(w.Shard),
		Span: Span{First: int(w.First), Count: int(w.Count)}, Fingerprint: w.Fingerprint,
	}, nil
}

// CheckHeader refuses a header that does not belong in round r.
func (s *State) CheckHeader(r *Round, h Header) error {
	if err := s.checkKeyAndWeight(r, h.Bank, h.Key, h.Weight); err != nil {
		return err
	}
	if h.Round != r.Number {
		return refusal.New(refusal.BadUpdate, "this piece was made for round %d; encrypt the update again for round %d", h.Round, r.Number)
	}
	if h.Shard < 0 || h.Shard >= len(r.Placement) || h.Span != r.Span(h.Shard) {
		return refusal.New(refusal.BadUpdate, "ciphertexts %d+%d are not shard %d of round %d; cut the update as the round says",
			h.First, h.Count, h.Shard, r.Number)
	}
	return nil
}

// checkKeyAndWeight refuses a bank, key or weight that round r does not allow.
func (s *State) checkKeyAndWeight(r *Round, bank Bank, key KeyID, weight uint64) error {
	least, limit := s.Members[bank].LeastIn(r.Number), s.Members[bank].CapIn(r.Number)
	switch {
	case limit == 0:
		return refusal.New(refusal.Forbidden, "%q is not enrolled for round %d; ask the operator", bank, r.Number)
	case key != r.Key.ID:
		return refusal.New(refusal.WrongKey, "round %d uses key %s, not %s; get the federation's current key", r.Number, r.Key.ID, key)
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
func (s *State) Wants(n Number, h Header, hash Hash) (*Round, error) {
	if receipt := s.Receipts[n].Of(h.Bank); receipt != nil && h.Shard >= 0 && h.Shard < len(receipt.Pieces) && receipt.Pieces[h.Shard] == hash {
		return s.Rounds[n], nil
	}
	r, err := s.OpenTo(n, h.Bank)
	if err != nil {
		return nil, err
	}
	return r, s.CheckHeader(r, h)
}
