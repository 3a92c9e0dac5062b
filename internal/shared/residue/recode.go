package residue

// recoder is the loops through which every stored sum and every result passes. The number
// of values is a multiple of 8. All recoders give the same bytes.
type recoder struct {
	unpack func(values []uint64, packed []byte, width int)
	// cut packs width bits of each value.
	cut      func(dst []byte, values []uint64, width int, c cutting)
	addTurns func(turns []uint64, packed []byte, width int, step fraction) (largest uint64)
	// addWords adds streams of whole groups of eight words.
	addWords func(sum, other []byte, f *fields)
	// The same as unpack and cut, for a bank's words of 32 bits.
	unpackWords func(words []uint32, packed []byte, width int)
	packWords   func(dst []byte, words []uint32, width int)
}

// cutting says which bits of a value are packed. The value loses q if it is not below that, gains
// half, and is shifted right. Its zero value packs the lowest bits.
type cutting struct{ q, half, shift uint64 }

var (
	portableRecoder = recoder{unpack[uint64], cutPortable, addTurns, addWordsPortable, unpackWords, packWords}
	recoders        = append(vectorRecoders(), portableRecoder)
	recode          = recoders[0]
)

func cutPortable(dst []byte, values []uint64, width int, c cutting) {
	var cut [512]uint64
	for mask := uint64(1)<<width - 1; len(values) > 0; {
		count := min(len(values), len(cut))
		for i, x := range values[:count] {
			cut[i] = (min(x, x-c.q) + c.half) >> (c.shift & 63) & mask
		}
		pack(dst, cut[:count], width)
		dst, values = dst[count*width/8:], values[count:]
	}
}
