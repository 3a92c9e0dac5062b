package residue

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPackingPutsEveryBitWhereTheDocumentSays(t *testing.T) {
	for width := 1; width <= MaxPrimeBits; width++ {
		values, want := make([]uint64, 72), make([]byte, 9*width)
		for i := range values {
			values[i] = rand.Uint64() >> (64 - width)
			for b := range width {
				want[(i*width+b)/8] |= byte(values[i]>>b&1) << ((i*width + b) % 8)
			}
		}
		packed, unpacked := make([]byte, len(want)), make([]uint64, len(values))
		pack(packed, values, width)
		unpack(unpacked, want, width)
		if !bytes.Equal(packed, want) || !slices.Equal(unpacked, values) {
			t.Errorf("at a width of %d, %x became %x and then %x", width, values, packed, unpacked)
		}
	}
}

func BenchmarkPacking(b *testing.B) {
	for _, width := range []int{22, 44} {
		values, packed := make([]uint64, 4096), make([]byte, 512*width)
		b.Run(fmt.Sprint("pack ", width), func(b *testing.B) {
			for b.Loop() {
				pack(packed, values, width)
			}
		})
		b.Run(fmt.Sprint("unpack ", width), func(b *testing.B) {
			for b.Loop() {
				unpack(values, packed, width)
			}
		})
	}
}
