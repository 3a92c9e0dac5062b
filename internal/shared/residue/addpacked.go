package residue

import "encoding/binary"

// With a common mask, a sum and an upload are each one stream of equal fields, which are only added.
// So several fields are treated as one word, and nothing is multiplied.

// fields describes a word of as many residues as fit in MaxPrimeBits. Each mask has one part for each of them.
type fields struct {
	// q has the prime, lack what that lacks of a power of two, and top the highest bit, whose place is topBit.
	q, lack, top, topBit uint64
	wordBits             int
}

func fieldsOf(q uint64, width int) (f fields) {
	f.topBit = uint64(width - 1)
	for ; f.wordBits+width <= MaxPrimeBits; f.wordBits += width {
		f.q |= q << f.wordBits
		f.lack |= (1<<width - q) << f.wordBits
		f.top |= 1 << f.topBit << f.wordBits
	}
	return f
}

// add adds two words modulo q in each field. A field's sum has reached q just if it overflows with lack added.
// What the fields' sums carry into each other, the subtraction takes back.
func (f *fields) add(a, b uint64) uint64 {
	raised := a + f.lack
	low := raised&^f.top + b&^f.top
	overflow := (raised&b | (raised|b)&low) & f.top
	return a + b - (overflow<<1-overflow>>(f.topBit&63))&f.q
}

// addPacked adds one stream to another of the same length.
func (r recoder) addPacked(sum, other []byte, f *fields) {
	whole := len(sum) / f.wordBits * f.wordBits // eight words take so many bytes
	// The runtime cannot interrupt assembly, so each call is short.
	for at := 0; at < whole; at += 4096 * f.wordBits {
		end := min(at+4096*f.wordBits, whole)
		r.addWords(sum[at:end], other[at:end], f)
	}
	var rest, otherRest [MaxPrimeBits]byte
	copy(rest[:], sum[whole:])
	copy(otherRest[:], other[whole:])
	r.addWords(rest[:f.wordBits], otherRest[:f.wordBits], f)
	copy(sum[whole:], rest[:])
}

// addWordsPortable writes only whole 64 bits that it has read already.
func addWordsPortable(sum, other []byte, f *fields) {
	out, width, mask := sum, f.wordBits, uint64(1)<<f.wordBits-1
	var pending uint64
	filled, last := 0, len(sum)-8
	for bit := 0; bit < 8*len(sum); bit += width {
		at := min(bit>>3, last)
		shift := (bit - at<<3) & 63
		a, b := binary.LittleEndian.Uint64(sum[at:at+8:at+8]), binary.LittleEndian.Uint64(other[at:at+8:at+8])
		word := f.add(a>>shift, b>>shift) & mask
		pending |= word << (filled & 63)
		filled += width
		if filled >= 64 {
			binary.LittleEndian.PutUint64(out, pending)
			out, filled = out[8:], filled-64
			pending = word >> ((width - filled) & 63)
		}
	}
	for i := range out {
		out[i] = byte(pending >> (8 * i))
	}
}
