//go:build !purego

package residue

import (
	"slices"

	"golang.org/x/sys/cpu"
)

// vectorKernels lists what this CPU can run, fastest first.
func vectorKernels() []kernel {
	var kernels []kernel
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512BW {
		// Sums of up to 4q must fit the multiplier's 52 bits.
		kernels = append(kernels, kernel{"avx512-ifma", 50, dotIFMA, dotBothIFMA, mulAddIFMA})
	}
	if cpu.X86.HasAVX2 {
		kernels = append(kernels,
			kernel{"avx2-one-limb", limbBits, dotAVX2, dotBothOneLimb, mulAddAVX2},
			kernel{"avx2", MaxPrimeBits, dotAVX2, twice(dotAVX2), mulAddAVX2})
	}
	return kernels
}

// The assembly works on groups of 8 values, which take exactly width bytes.
const group = 8

// layout tells the assembly how to spread a group over 64-bit lanes: gather
// bytes, shift right, mask.
type layout struct {
	permute [64]byte // AVX-512: the bytes of each lane, within the group
	shuffle [64]byte // AVX2: the same, within the 16 bytes loaded for a pair of lanes
	shifts  [group]uint64
	pairs   [group / 2]uint64 // AVX2: where those 16 bytes start
	mask    uint64
	width   uint64
}

var layouts = func() (layouts [MaxPrimeBits + 1]layout) {
	for width := range layouts {
		l := &layouts[width]
		l.mask, l.width = 1<<width-1, uint64(width)
		for lane := range group {
			start, pairStart := lane*width/8, lane&^1*width/8
			l.shifts[lane], l.pairs[lane/2] = uint64(lane*width%8), uint64(pairStart)
			for i := range 8 {
				l.permute[8*lane+i], l.shuffle[8*lane+i] = byte(start+i), byte(start-pairStart+i)
			}
		}
	}
	return layouts
}()

// plusShifted adds each of lanes, times 2^shift.
func (a uint128) plusShifted(lanes []uint64, shift uint) uint128 {
	for _, x := range lanes {
		a = a.plus(x>>(64-shift), x<<shift)
	}
	return a
}

func dotIFMA(coefficients []uint64, packed []byte, width int, limit uint64) (product uint128, ok bool) {
	_ = packed[len(coefficients)/group*width-1]
	var sums [2][8]uint64 // of the products' low and high 52 bits; 2^12 groups fit
	ok = dotGroupsIFMA(&sums, coefficients, &packed[0], &layouts[width], limit)
	return product.plusShifted(sums[0][:], 0).plusShifted(sums[1][:], 52), ok
}

func dotBothIFMA(first, second []uint64, packed []byte, width int, limit uint64) (products [2]uint128, ok bool) {
	_, _ = packed[len(first)/group*width-1], second[len(first)-1]
	var sums [2][2][8]uint64
	ok = dotBothGroupsIFMA(&sums, first, &second[0], &packed[0], &layouts[width], limit)
	for n := range products {
		products[n] = uint128{}.plusShifted(sums[n][0][:], 0).plusShifted(sums[n][1][:], 52)
	}
	return products, ok
}

func mulAddIFMA(acc []uint64, packed []byte, width int, w, q uint64) {
	_ = packed[len(acc)/group*width-1]
	mulAddGroupsIFMA(acc, &packed[0], &layouts[width], w, binaryPlaces(w, q, 52), q)
}

// AVX2 multiplies 32 bits by 32, so its kernels cut values into two limbs. Its
// loads reach beyond their group, so the last values are left to portable code.
const limbBits = 28

// safeToLoad is how many of count values have no load that reaches beyond them all.
func safeToLoad(count, width int) int {
	if width < 16 {
		return max(0, count-2*group)
	}
	return count - group
}

func dotAVX2(coefficients []uint64, packed []byte, width int, limit uint64) (product uint128, ok bool) {
	const batch = 64 * group // 256 products of 56 bits in a lane cannot overflow
	last := safeToLoad(len(coefficients), width)
	product, ok = dotPortable(coefficients[last:], packed[last/group*width:len(coefficients)/group*width], width, limit)
	for at := 0; at < last; at += batch {
		var sums [3][4]uint64
		ok = dotGroupsAVX2(&sums, coefficients[at:min(at+batch, last)], &packed[at/group*width], &layouts[width], limit) && ok
		product = product.plusShifted(sums[0][:], 0).plusShifted(sums[1][:], limbBits).plusShifted(sums[2][:], 2*limbBits)
	}
	return product, ok
}

// dotBothOneLimb is for a prime that needs no second limb.
func dotBothOneLimb(first, second []uint64, packed []byte, width int, limit uint64) (products [2]uint128, ok bool) {
	const batch = 128 * group // 256 products of 56 bits in a lane cannot overflow
	last := safeToLoad(len(first), width)
	rest := packed[last/group*width : len(first)/group*width]
	products, ok = portable.dotBoth(first[last:], second[last:len(first)], rest, width, limit)
	for at := 0; at < last; at += batch {
		var out [3][4]uint64 // the two sums, and the largest values
		dotBothGroupsOneLimb(&out, first[at:min(at+batch, last)], &second[at], &packed[at/group*width], &layouts[width])
		for n := range products {
			products[n] = products[n].plusShifted(out[n][:], 0)
		}
		ok = ok && slices.Max(out[2][:]) < limit
	}
	return products, ok
}

func mulAddAVX2(acc []uint64, packed []byte, width int, w, q uint64) {
	last := safeToLoad(len(acc), width)
	mulAddPortable(acc[last:], packed[last/group*width:len(acc)/group*width], width, w, q)
	if last > 0 {
		high := mulMod(w, 1<<limbBits, q)
		mulAddGroupsAVX2(acc[:last], &packed[0], &layouts[width], w,
			high, binaryPlaces(w, q, 32), binaryPlaces(high, q, 32), q)
	}
}

//go:noescape
func dotGroupsIFMA(sums *[2][8]uint64, coefficients []uint64, packed *byte, l *layout, limit uint64) (ok bool)

//go:noescape
func dotBothGroupsIFMA(
	sums *[2][2][8]uint64, first []uint64, second *uint64, packed *byte, l *layout, limit uint64,
) (ok bool)

//go:noescape
func mulAddGroupsIFMA(acc []uint64, packed *byte, l *layout, w, ratio, q uint64)

//go:noescape
func dotGroupsAVX2(sums *[3][4]uint64, coefficients []uint64, packed *byte, l *layout, limit uint64) (ok bool)

//go:noescape
func dotBothGroupsOneLimb(out *[3][4]uint64, first []uint64, second *uint64, packed *byte, l *layout)

//go:noescape
func mulAddGroupsAVX2(acc []uint64, packed *byte, l *layout, wLow, wHigh, ratioLow, ratioHigh, q uint64)
