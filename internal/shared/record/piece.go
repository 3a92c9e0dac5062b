// Package record has what banks and nodes sign, and how it is encoded and checked: pieces, acks,
// claims, receipts, partial sums, manifests, vouchers, forks and complaints.
//
// It is pure, and no check in it needs the ledger, so a bank can make them all by itself.
package record

import (
	"bytes"
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var pieceMagic = [4]byte{'S', 'S', 'P', '2'}

// Header is the start of a piece; the ciphertexts follow it. The piece's hash
// covers both, so a piece cannot be moved to another key, round, bank, upload
// or place in the model.
type Header struct {
	Key    round.KeyID
	Round  round.Number
	Bank   round.Bank
	Nonce  round.Nonce
	Weight uint64
	Shard  int
	round.Span
	// Fingerprint is the bank's claim, which every replica checks.
	Fingerprint residue.Fingerprint
}

// wireHeader is Header to the byte, big-endian.
type wireHeader struct {
	Magic               [4]byte
	Key                 round.KeyID
	Round               uint64
	Bank                [round.MaxNameBytes]byte
	Nonce               round.Nonce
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
	b, _ := binary.Append(make([]byte, 0, round.HeaderBytes), binary.BigEndian, &w)
	return b
}

// ParseHeader decodes the start of a piece.
func ParseHeader(piece []byte) (Header, error) {
	var w wireHeader
	if _, err := binary.Decode(piece, binary.BigEndian, &w); err != nil || w.Magic != pieceMagic {
		return Header{}, refusal.New(refusal.BadUpdate,
			"this is not a piece in format %s; check the client's version", pieceMagic[:])
	}
	return Header{
		Key: w.Key, Round: round.Number(w.Round), Bank: round.Bank(bytes.TrimRight(w.Bank[:], "\x00")),
		Nonce: w.Nonce, Weight: w.Weight, Shard: int(w.Shard),
		Span: round.Span{First: int(w.First), Count: int(w.Count)}, Fingerprint: w.Fingerprint,
	}, nil
}
