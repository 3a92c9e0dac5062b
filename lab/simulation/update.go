package simulation

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// update is one upload of a bank, with the numbers that are packed in it.
type update struct {
	header record.Header // without a shard
	// rows has each ciphertext's residues: the body's rows, then the mask's.
	rows   [][][]uint64
	pieces []ingest.Piece
	claim  record.Claim
	// lie says why the update must not get a receipt, or is empty.
	lie string
	// hasSlack is set once it is promised to survive the loss of two disks.
	hasSlack bool
	// isSaved is set once a mark has reached its entry.
	isSaved bool
	// checkedAt is the revision of its entry, once the oracle has seen that.
	checkedAt int64
	// sealed is nil without key holders.
	*sealed
}

// newUpdate makes random ciphertexts. To a server they are as good as real ones.
func newUpdate(r *round.Round, bank round.Bank, weight uint64, d dice) *update {
	return buildUpdate(r, bank, weight, round.Nonce(d.bytes(len(round.Nonce{}))), func(int) [][]uint64 {
		return randomRows(r.Key.Residue, d)
	})
}

// buildUpdate packs the rows of each ciphertext into pieces, and makes their claim.
func buildUpdate(
	r *round.Round, bank round.Bank, weight uint64, nonce round.Nonce, rowsOf func(index int) [][]uint64,
) *update {
	u := &update{header: record.Header{Key: r.Key.ID, Round: r.Number, Bank: bank, Weight: weight, Nonce: nonce}}
	u.claim = record.Claim{
		Key: r.Key.ID, Nonce: u.header.Nonce, Weight: weight, Pieces: make([]record.PieceClaim, r.Shards()),
	}
	u.pieces = make([]ingest.Piece, r.Shards())
	for shard := range r.Shards() {
		h := u.header
		h.Shard, h.Span = shard, r.Span(shard)
		var body []byte
		for i := range h.Count {
			rows := rowsOf(h.First + i)
			packed := make([]byte, r.Params.UploadBytes())
			r.Params.PackUpload(packed, rows)
			u.rows, body = append(u.rows, rows), append(body, packed...)
		}
		h.Fingerprint, _ = r.Params.Check(h.First, body) // the rows are reduced
		u.setPiece(shard, h, body)
	}
	return u
}

// rowPrimes has the prime of each row of a ciphertext. A common mask is not sent.
func rowPrimes(format residue.Literal) []uint64 {
	if format.CommonMask {
		return format.Primes
	}
	return slices.Repeat(format.Primes, 2)
}

func randomRows(format residue.Literal, d dice) [][]uint64 {
	var rows [][]uint64
	for _, q := range rowPrimes(format) {
		row := make([]uint64, format.Degree)
		for i := range row {
			row[i] = pick(d, d.Uint64N(q), d.Uint64N(q), q-1)
		}
		rows = append(rows, row)
	}
	return rows
}

func (u *update) setPiece(shard int, h record.Header, body []byte) {
	data := append(h.Bytes(), body...)
	u.pieces[shard] = ingest.Piece{Hash: round.HashOf(data), Data: data}
	u.claim.Pieces[shard] = record.PieceClaim{Hash: u.pieces[shard].Hash, Fingerprint: h.Fingerprint}
}

func (u *update) forRemote() remote.Upload {
	return remote.Upload{
		Round:    u.header.Round,
		Key:      u.header.Key,
		Nonce:    u.header.Nonce,
		Weight:   u.header.Weight,
		Source:   u,
		Envelope: u.claim.Envelope,
	}
}

// Ciphertexts implements remote.Source.
func (u *update) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	for _, piece := range u.pieces {
		if h, err := record.ParseHeader(piece.Data); err == nil && h.Span == span {
			return piece.Data[round.HeaderBytes:], h.Fingerprint, nil
		}
	}
	return nil, residue.Fingerprint{}, fmt.Errorf("no shard has the ciphertexts %v", span)
}

func (u *update) digest() round.Hash {
	var hashes []round.Hash
	for _, p := range u.pieces {
		hashes = append(hashes, p.Hash)
	}
	return record.Digest(hashes)
}

// exactSum works out one shard's weighted sum by long division, from the
// numbers that the banks drew. It shares no arithmetic with the fold.
func exactSum(format residue.Literal, span round.Span, updates []*update) []byte {
	// In the simulation's formats, a sum is laid out like an upload.
	layout, err := residue.New(format)
	if err != nil {
		panic(err)
	}
	var sum []byte
	for index := span.First; index < span.First+span.Count; index++ {
		var rows [][]uint64
		for i, q := range rowPrimes(format) {
			row := make([]uint64, format.Degree)
			for j := range row {
				for _, u := range updates {
					multiplier := u.header.Weight
					if format.CommonMask {
						multiplier = 1 // The bank has applied its weight.
					}
					hi, lo := bits.Mul64(u.rows[index][i][j], multiplier)
					row[j] = (row[j] + bits.Rem64(hi, lo, q)) % q
				}
			}
			rows = append(rows, row)
		}
		packed := make([]byte, layout.UploadBytes())
		layout.PackUpload(packed, rows)
		sum = append(sum, packed...)
	}
	return sum
}
