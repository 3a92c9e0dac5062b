package residue

// Differences are encrypted in words of 32 bits.

import (
	"encoding/binary"
	"fmt"
)

// PackWords is PackUpload for a body in words.
func (p *Params) PackWords(dst []byte, body []uint32) { recode.packWords(dst, body, p.rows[0].width) }

// UnpackWords is UnpackShrunk for a body in words.
func (p *Params) UnpackWords(body []uint32, shrunk []byte) error {
	if len(shrunk) != p.ShrunkBytes() {
		return fmt.Errorf("a shrunk ciphertext has %d bytes, not %d", p.ShrunkBytes(), len(shrunk))
	}
	recode.unpackWords(body, shrunk, p.lit.BodyBits)
	return nil
}

// packWords has loops of their own for the usual widths, which need no shifting.
func packWords(dst []byte, body []uint32, width int) {
	switch width {
	case 8:
		for ; len(body) >= 4 && len(dst) >= 4; body, dst = body[4:], dst[4:] {
			binary.LittleEndian.PutUint32(dst, body[0]|body[1]<<8|body[2]<<16|body[3]<<24)
		}
	case 16:
		for ; len(body) >= 4 && len(dst) >= 8; body, dst = body[4:], dst[8:] {
			binary.LittleEndian.PutUint64(dst, uint64(body[0]|body[1]<<16)|uint64(body[2]|body[3]<<16)<<32)
		}
	default:
		pack(dst, body, width)
	}
}

func unpackWords(body []uint32, shrunk []byte, width int) {
	if width != 16 {
		unpack(body, shrunk, width)
		return
	}
	for ; len(body) >= 4 && len(shrunk) >= 8; body, shrunk = body[4:], shrunk[8:] {
		four := binary.LittleEndian.Uint64(shrunk)
		body[0], body[1], body[2], body[3] = uint32(uint16(four)), uint32(four)>>16, uint32(uint16(four>>32)), uint32(four>>48)
	}
}
