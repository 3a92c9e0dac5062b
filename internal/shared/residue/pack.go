package residue

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

// PackUpload writes one ciphertext into dst, which holds UploadBytes. The rows
// are fully reduced, and in the order of the upload: each body's and then the
// mask's, prime by prime, and the same again for the second of a pair. A seeded
// format takes a seed and ignores the mask. Dropped bits are rounded off the
// rows in place.
func (p *Params) PackUpload(dst, seed []byte, rows [][]uint64) {
	if p.lit.Seeded {
		dst, rows = dst[copy(dst, seed):], rows[:p.lit.Bodies]
	}
	for i, values := range rows {
		if dropped := p.lit.DroppedBits & 63; dropped > 0 {
			for j, x := range values {
				values[j] = (x + 1<<dropped>>1) >> dropped
			}
		}
		whole := p.rows[i%len(p.rows)].parts[0]
		pack(dst[:whole.size], values, whole.width)
		dst = dst[whole.size:]
	}
}

// ExpandSeed sets mask to the polynomial that seed stands for.
func (p *Params) ExpandSeed(mask []uint64, seed []byte) {
	r := p.rows[len(p.rows)-1]
	packed := make([]byte, p.rowBytes(r.width))
	keystream(packed, seed)
	unpack(mask, packed, r.width)
	for i, x := range mask {
		mask[i] = reduceOnce(x, r.q)
	}
}

// UnpackShrunk splits one downloaded ciphertext into its bodies, one after
// another, and its mask.
func (p *Params) UnpackShrunk(bodies, mask []uint64, shrunk []byte) error {
	if len(shrunk) != p.ShrunkBytes() {
		return fmt.Errorf("a shrunk ciphertext has %d bytes, not %d", p.ShrunkBytes(), len(shrunk))
	}
	unpack(bodies, shrunk, p.lit.BodyBits)
	unpack(mask, shrunk[p.rowBytes(p.lit.Bodies*p.lit.BodyBits):], p.lit.MaskBits)
	return nil
}

// packed returns the part's bytes of an uploaded ciphertext. A seeded part is
// expanded into scratch.
func (pt *part) packed(ciphertext, scratch []byte) []byte {
	if !pt.seeded {
		return ciphertext[pt.at : pt.at+pt.size]
	}
	keystream(scratch, ciphertext[:SeedBytes])
	return scratch
}

// packedRow returns the bytes of row r in one ciphertext of a sum.
func (p *Params) packedRow(r row, ciphertext []byte) []byte {
	return ciphertext[r.at:][:p.rowBytes(r.width)]
}

// seedScratch allocates what part.packed needs.
func (p *Params) seedScratch() []byte {
	if !p.lit.Seeded {
		return nil
	}
	return make([]byte, p.rowBytes(p.rows[len(p.rows)-1].width))
}

// keystream fills dst with AES-256-CTR under key, counting from zero.
func keystream(dst, key []byte) {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	var counter [aes.BlockSize]byte
	clear(dst)
	cipher.NewCTR(block, counter[:]).XORKeyStream(dst, dst)
}

// pack writes values as a little-endian stream of width bits each.
func pack(dst []byte, values []uint64, width int) {
	var word uint64
	filled := 0
	for _, v := range values {
		word |= v << (filled & 63)
		if filled += width; filled >= 64 {
			binary.LittleEndian.PutUint64(dst, word)
			dst = dst[8:]
			filled -= 64
			word = v >> ((width - filled) & 63)
		}
	}
	for i := range filled / 8 {
		dst[i] = byte(word >> (8 * i))
	}
}

// unpack is the inverse of pack.
func unpack(values []uint64, src []byte, width int) {
	for i := range values {
		values[i] = field(src, i*width, width)
	}
}

// field reads the width bits that start at the given bit of src.
func field(src []byte, bit, width int) uint64 {
	at := min(bit>>3, len(src)-8) // the last fields share the last word
	return binary.LittleEndian.Uint64(src[at:]) >> ((bit - at<<3) & 63) & (1<<(width&63) - 1)
}
