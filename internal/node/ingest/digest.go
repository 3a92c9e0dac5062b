package ingest

import (
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// digestStep fits the processor's cache, and is a multiple of the hasher's own buffer, which then copies nothing.
const digestStep = 64 << 10

// Digest works out a piece's hash and fingerprint while it arrives, and its bytes are still in the processor's cache.
type Digest struct {
	params *residue.Params
	first  int

	hasher      round.Hasher
	hashed      int        // bytes
	hash        round.Hash // once the piece is whole
	fingerprint residue.Fingerprint
	checked     int // ciphertexts
	malformed   error
}

// NewDigest is for the piece of a round that has this header.
func NewDigest(r *round.Round, h record.Header) *Digest {
	return &Digest{params: r.Params, first: h.First}
}

// Advance is told how many bytes of the piece have arrived, header included. Those must not change afterwards.
func (d *Digest) Advance(piece []byte, arrived int) {
	if arrived < len(piece) {
		arrived -= arrived % digestStep
	}
	if arrived <= d.hashed {
		return
	}
	if d.hashed == 0 {
		d.hasher = round.NewHasher()
	}
	d.cover(piece[:arrived])
	if arrived == len(piece) {
		d.hash = d.hasher.Finish()
	}
}

func (d *Digest) cover(arrived []byte) {
	d.hasher.Add(arrived[d.hashed:])
	d.hashed = len(arrived)
	size := d.params.UploadBytes()
	unchecked := arrived[round.HeaderBytes+d.checked*size:]
	if count := len(unchecked) / size; count > 0 && d.malformed == nil {
		var f residue.Fingerprint
		f, d.malformed = d.params.Check(d.first+d.checked, unchecked[:count*size])
		d.fingerprint, d.checked = d.params.AddScaled(d.fingerprint, f, 1), d.checked+count
	}
}

func checkPiece(r *round.Round, h record.Header, p Piece) error {
	if len(p.Data) != r.PieceBytes(h.Shard) {
		return errDamaged()
	}
	d := p.Digest
	if d == nil || d.params != r.Params { // a forger can change a round's record while a piece arrives
		d = NewDigest(r, h)
	}
	d.Advance(p.Data, len(p.Data))
	switch {
	case d.hash != p.Hash:
		return errDamaged()
	case d.malformed != nil:
		return refusal.New(refusal.BadUpdate, "%v; encrypt the update again", d.malformed)
	case d.fingerprint != h.Fingerprint:
		return refusal.New(refusal.BadUpdate,
			"the piece's fingerprint is not the one in its header; encrypt the update again")
	}
	return nil
}

func errDamaged() error {
	return refusal.New(refusal.BadUpdate,
		"the piece does not match its length or hash, so it was damaged on the way; send it again")
}
