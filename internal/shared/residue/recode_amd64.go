//go:build !purego

package residue

import "golang.org/x/sys/cpu"

// vectorRecoders lists what this CPU can run, fastest first.
func vectorRecoders() (all []recoder) {
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ {
		all = append(all, recoder{unpack512, cut512, addTurns512, addWords512, unpackWords512, packWords512})
	}
	if cpu.X86.HasAVX2 {
		all = append(all, recoder{unpack256, cut256, addTurns256, addWords256, unpackWords256, packWords256})
	}
	return all
}

// gathering is the inverse of a layout. With 8 bits or more to a value, each
// packed byte has bits of at most one even lane and one odd lane.
type gathering struct {
	from [2][64]byte // the byte of the even lanes, and of the odd ones, that goes into each packed byte
	used [2]uint64   // which packed bytes have one
}

var gatherings = func() (all [MaxPrimeBits + 1]gathering) {
	for width := 8; width < len(all); width++ {
		for lane := range group {
			for start, at := lane*width/8, lane*width/8; at*8 < (lane+1)*width; at++ {
				all[width].from[lane%2][at] = byte(8*lane + at - start)
				all[width].used[lane%2] |= 1 << at
			}
		}
	}
	return all
}()

func unpack512(values []uint64, packed []byte, width int) {
	_ = packed[len(values)/group*width-1]
	unpackGroups(values, &packed[0], &layouts[width])
}

func cut512(dst []byte, values []uint64, width int, c cutting) {
	if width < 8 {
		cutPortable(dst, values, width, c)
		return
	}
	_ = dst[len(values)/group*width-1]
	cutGroups(values, &dst[0], &layouts[width], &gatherings[width], &c)
}

func unpackWords512(words []uint32, packed []byte, width int) {
	_ = packed[len(words)/group*width-1]
	unpackWordGroups(words, &packed[0], &layouts[width])
}

func packWords512(dst []byte, words []uint32, width int) {
	if width < 8 {
		packWords(dst, words, width)
		return
	}
	_ = dst[len(words)/group*width-1]
	packWordGroups(words, &dst[0], &layouts[width], &gatherings[width])
}

func addTurns512(turns []uint64, packed []byte, width int, step fraction) (largest uint64) {
	const multiplierBits = 52
	if width > multiplierBits {
		return addTurns(turns, packed, width, step)
	}
	_ = packed[len(turns)/group*width-1]
	var lanes [group]uint64
	addTurnsGroups(turns, &packed[0], &layouts[width], &step, &lanes)
	for _, x := range lanes {
		largest = max(largest, x)
	}
	return largest
}

func addWords512(sum, other []byte, f *fields) {
	_ = other[len(sum)-1]
	addWordGroups(sum, &other[0], &layouts[f.wordBits], &gatherings[f.wordBits], f)
}

//go:noescape
func addWordGroups(sum []byte, other *byte, l *layout, gather *gathering, f *fields)

//go:noescape
func unpackGroups(values []uint64, packed *byte, l *layout)

//go:noescape
func cutGroups(values []uint64, packed *byte, l *layout, gather *gathering, c *cutting)

//go:noescape
func addTurnsGroups(values []uint64, packed *byte, l *layout, step *fraction, largest *[group]uint64)

//go:noescape
func unpackWordGroups(words []uint32, packed *byte, l *layout)

//go:noescape
func packWordGroups(words []uint32, packed *byte, l *layout, gather *gathering)
