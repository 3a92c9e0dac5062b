package residue

import (
	"bytes"
	"slices"
)

// In the standard profile a bank may give all the ciphertexts of an upload the same masks, since each has its own key.
// If every bank does, all the ciphertexts of the aggregate have one mask, which need not be downloaded twice.

// ShrunkBodyBytes is how much of a shrunk ciphertext is its body. The rest is its mask.
func (p *Params) ShrunkBodyBytes() int { return p.rowBytes(p.lit.BodyBits) }

// WholeDownloadBytes is the size of an aggregate whose ciphertexts have one mask, without the repeats of that.
func (p *Params) WholeDownloadBytes() int64 {
	return int64(p.Ciphertexts())*int64(p.ShrunkBodyBytes()) + int64(p.rowBytes(p.lit.MaskBits))
}

// CutMask returns the mask that all the shrunk ciphertexts of some runs have, and their bodies. It copies nothing.
// It returns nil if they have different masks, or none.
func (p *Params) CutMask(runs ...[]byte) (mask []byte, bodies [][]byte) {
	if p.lit.CommonMask {
		return nil, nil
	}
	for _, run := range runs {
		if len(run)%p.ShrunkBytes() != 0 {
			return nil, nil
		}
		for ciphertext := range slices.Chunk(run, p.ShrunkBytes()) {
			body, own := ciphertext[:p.ShrunkBodyBytes()], ciphertext[p.ShrunkBodyBytes():]
			if mask == nil {
				mask = own
			} else if !bytes.Equal(own, mask) {
				return nil, nil
			}
			bodies = append(bodies, body)
		}
	}
	return mask, bodies
}
