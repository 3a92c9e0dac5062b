package residue

import (
	"encoding/binary"
	"fmt"
)

// PackUpload writes one ciphertext into dst, which holds UploadBytes. The rows
// are fully reduced, and in the order of the upload: the body's and then the
// mask's, prime by prime, and the same again for the second of a pair.
func (p *Params) PackUpload(dst []byte, rows [][]uint64) {
	for i, values := range rows {
		width := p.rows[i%len(p.rows)].width
		recode.cut(dst[:p.rowBytes(width)], values, width, cutting{})
		dst = dst[p.rowBytes(width):]
	}
}

// NewBody returns room for the body of an upload with a common mask, and its modulus.
func (p *Params) NewBody() (body []uint64, prime uint64) {
	return make([]uint64, p.lit.Degree), p.rows[0].q
}

// UnpackBody is the inverse of PackUpload for an upload with a common mask.
func (p *Params) UnpackBody(body []uint64, ciphertext []byte) {
	recode.unpack(body, ciphertext, p.rows[0].width)
}

// UnpackShrunk splits one downloaded ciphertext into its body and its mask. A
// common mask is not in the download, and mask may then be nil.
func (p *Params) UnpackShrunk(body, mask []uint64, shrunk []byte) error {
	if len(shrunk) != p.ShrunkBytes() {
		return fmt.Errorf("a shrunk ciphertext has %d bytes, not %d", p.ShrunkBytes(), len(shrunk))
	}
	recode.unpack(body, shrunk, p.lit.BodyBits)
	if !p.lit.CommonMask {
		recode.unpack(mask, shrunk[p.rowBytes(p.lit.BodyBits):], p.lit.MaskBits)
	}
	return nil
}

// partsIn returns the parts of the row that a ciphertext has. A sum is laid out
// like an upload, except that it has no second half of a pair.
func (r *row) partsIn(ciphertext []byte) []part {
	if last := r.parts[len(r.parts)-1]; last.at >= len(ciphertext) {
		return r.parts[:1]
	}
	return r.parts
}

// packed returns the part's bytes of a ciphertext.
func (pt *part) packed(ciphertext []byte) []byte { return ciphertext[pt.at:][:pt.size] }

// pack writes values as a little-endian stream of width bits each.
func pack[T uint32 | uint64](dst []byte, values []T, width int) {
	var word uint64
	filled := 0
	for _, v := range values {
		word |= uint64(v) << (filled & 63)
		filled += width
		if filled >= 64 {
			binary.LittleEndian.PutUint64(dst, word)
			dst = dst[8:]
			filled -= 64
			word = uint64(v) >> ((width - filled) & 63)
		}
	}
	for i := range filled / 8 {
		dst[i] = byte(word >> (8 * i))
	}
}

// unpack is the inverse of pack.
func unpack[T uint32 | uint64](values []T, src []byte, width int) {
	i, mask := 0, uint64(1)<<(width&63)-1
	// One load holds two narrow values, wherever in a byte they start.
	for bit := 0; 2*width <= 56 && i+1 < len(values) && bit>>3+8 <= len(src); i, bit = i+2, bit+2*width {
		word := binary.LittleEndian.Uint64(src[bit>>3:bit>>3+8]) >> (bit & 7)
		values[i], values[i+1] = T(word&mask), T(word>>(width&63)&mask)
	}
	for ; i < len(values); i++ {
		values[i] = T(field(src, i*width, width))
	}
}

// field reads the width bits that start at the given bit of src.
func field(src []byte, bit, width int) uint64 {
	at := min(bit>>3, len(src)-8) // the last fields share the last word
	return binary.LittleEndian.Uint64(src[at:]) >> ((bit - at<<3) & 63) & (1<<(width&63) - 1)
}
