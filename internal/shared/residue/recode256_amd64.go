//go:build !purego

package residue

// The recoder for AVX2. Its loads and stores reach beyond their group, so it leaves the last values to portable code.

// joining tells the assembly how to pack a group. Each lane first takes the last bits of the one before it,
// and so has whole bytes. A shuffle then joins those of a pair of lanes.
type joining struct {
	borrow  [group]uint64 // how far the lane before is shifted right
	shuffle [64]byte
}

var joinings = func() (all [MaxPrimeBits + 1]joining) {
	for width := 8; width < len(all); width++ {
		for lane := range group {
			all[width].borrow[lane] = uint64(width - lane*width%8)
			start := lane*width/8 - lane&^1*width/8
			for i := range 8 {
				all[width].shuffle[lane/2*16+start+i] = byte(lane%2*8 + i)
			}
		}
	}
	return all
}()

// vectorPart returns how many of some packed values the assembly may take, and the bytes of the others.
func vectorPart(count int, packed []byte, width int) (first int, rest []byte) {
	if width >= 8 {
		first = safeToLoad(count, width)
	}
	return first, packed[first/group*width : count/group*width]
}

func unpack256(values []uint64, packed []byte, width int) {
	first, rest := vectorPart(len(values), packed, width)
	if first > 0 {
		unpackGroups256(values[:first], &packed[0], &layouts[width])
	}
	unpack(values[first:], rest, width)
}

func unpackWords256(words []uint32, packed []byte, width int) {
	first, rest := vectorPart(len(words), packed, width)
	if first > 0 {
		unpackWordGroups256(words[:first], &packed[0], &layouts[width])
	}
	unpackWords(words[first:], rest, width)
}

func cut256(dst []byte, values []uint64, width int, c cutting) {
	first, rest := vectorPart(len(values), dst, width)
	if first > 0 {
		cutGroups256(values[:first], &dst[0], &layouts[width], &joinings[width], &c)
	}
	cutPortable(rest, values[first:], width, c)
}

func packWords256(dst []byte, words []uint32, width int) {
	first, rest := vectorPart(len(words), dst, width)
	if first > 0 {
		packWordGroups256(words[:first], &dst[0], &layouts[width], &joinings[width])
	}
	packWords(rest, words[first:], width)
}

func addTurns256(turns []uint64, packed []byte, width int, step fraction) (largest uint64) {
	first, rest := vectorPart(len(turns), packed, width)
	var lanes [4]uint64
	if first > 0 {
		addTurnsGroups256(turns[:first], &packed[0], &layouts[width], &step, &lanes)
	}
	return max(addTurns(turns[first:], rest, width, step), lanes[0], lanes[1], lanes[2], lanes[3])
}

func addWords256(sum, other []byte, f *fields) {
	var a, b [1024]uint64
	for len(sum) > 0 {
		size := min(len(sum), len(a)/group*f.wordBits)
		count := size / f.wordBits * group
		unpack256(a[:count], sum, f.wordBits)
		unpack256(b[:count], other, f.wordBits)
		addFields256(a[:count], &b[0], f)
		cut256(sum, a[:count], f.wordBits, cutting{})
		sum, other = sum[size:], other[size:]
	}
}

//go:noescape
func unpackGroups256(values []uint64, packed *byte, l *layout)

//go:noescape
func unpackWordGroups256(values []uint32, packed *byte, l *layout)

//go:noescape
func cutGroups256(values []uint64, packed *byte, l *layout, j *joining, c *cutting)

//go:noescape
func packWordGroups256(values []uint32, packed *byte, l *layout, j *joining)

//go:noescape
func addTurnsGroups256(values []uint64, packed *byte, l *layout, step *fraction, largest *[4]uint64)

//go:noescape
func addFields256(words []uint64, others *uint64, f *fields)
