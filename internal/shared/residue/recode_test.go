package residue

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRecodersGiveTheSameBytes(t *testing.T) {
	for _, r := range recoders {
		compareWithPortable(t, r)
	}
}

func compareWithPortable(t *testing.T, recode recoder) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := 4; width <= MaxPrimeBits; width++ {
		for _, count := range []int{16, 1032} {
			values, mask := make([]uint64, count), uint64(1)<<width-1
			for i := range values {
				values[i] = []uint64{random.Uint64(), random.Uint64() & (2*mask + 1), 0, mask, ^uint64(0)}[random.IntN(5)]
			}
			size := count * width / 8
			var packed []byte
			for _, c := range []cutting{{q: mask}, {shift: 3}, {half: 1 << (63 - width), shift: uint64(64 - width)}, {}} {
				got, want := bytes.Repeat([]byte{0xa5}, size+64), bytes.Repeat([]byte{0xa5}, size+64)
				recode.cut(got[:size], values, width, c)
				if portableRecoder.cut(want[:size], values, width, c); !bytes.Equal(got, want) {
					t.Fatalf("%d values of %d bits are cut differently by %+v", count, width, c)
				}
				packed = want[:size]
			}
			got := make([]uint64, count)
			recode.unpack(got, packed, width)
			if !slices.EqualFunc(got, values, func(g, v uint64) bool { return g == v&mask }) {
				t.Fatalf("%d values of %d bits are not unpacked as they were packed", count, width)
			}
			for _, step := range []fraction{{random.Uint64(), random.Uint64()}, {^uint64(0), ^uint64(0)}} {
				got, want := slices.Clone(values), slices.Clone(values)
				if recode.addTurns(got, packed, width, step) != addTurns(want, packed, width, step) || !slices.Equal(got, want) {
					t.Fatalf("%d values of %d bits turn differently by %v", count, width, step)
				}
			}
		}
	}
}

func BenchmarkRecoders(b *testing.B) {
	const count, width = 8192, 21
	values, packed := make([]uint64, count), make([]byte, count*width/8)
	other, f := slices.Clone(packed), fieldsOf(1<<width-1, width)
	for rank, r := range recoders {
		for loop, run := range map[string]func(){
			"unpack":    func() { r.unpack(values, packed, width) },
			"cut":       func() { r.cut(packed, values, width, cutting{q: 1<<width - 1}) },
			"addPacked": func() { r.addPacked(packed, other, &f) },
			"addTurns":  func() { r.addTurns(values, packed, width, fraction{3, 5}) },
		} {
			b.Run(fmt.Sprint(rank, "/", loop), func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/value")
			})
		}
	}
}

func TestWordsArePackedAsLongerValuesAre(t *testing.T) {
	for _, r := range recoders {
		for width := minShrunkBits; width <= 30; width++ {
			words, back := make([]uint32, 64), make([]uint32, 64)
			for i := range words {
				words[i] = uint32(i+1) * 0x9e3779b9 >> (32 - width)
			}
			got, want := make([]byte, 8*width), make([]byte, 8*width)
			pack(want, words, width)
			r.packWords(got, words, width)
			if r.unpackWords(back, want, width); !slices.Equal(got, want) || !slices.Equal(back, words) {
				t.Errorf("words of %d bits differ", width)
			}
		}
	}
}

func TestPackedStreamsAddUpAsTheirValuesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for width := minNarrowBits; width <= MaxPrimeBits; width++ {
		least := uint64(1) << (width - 1)
		for _, q := range []uint64{least + 1, least + random.Uint64N(least), 2*least - 1} {
			for _, count := range []int{16, 24, 4096, 5000} {
				a, b, sums := make([]uint64, count), make([]uint64, count), make([]uint64, count)
				for i := range a {
					a[i] = []uint64{0, q - 1, random.Uint64N(q)}[random.IntN(3)]
					b[i] = []uint64{0, q - 1, q - 1 - a[i], (q - a[i]) % q, random.Uint64N(q)}[random.IntN(5)]
					sums[i] = (a[i] + b[i]) % q
				}
				size := count * width / 8
				packed := func(values []uint64) []byte {
					stream := bytes.Repeat([]byte{0xa5}, size+64)
					pack(stream[:size], values, width)
					return stream
				}
				for _, r := range recoders {
					got := packed(a)
					if r.addPacked(got[:size], packed(b)[:size], new(fieldsOf(q, width))); !bytes.Equal(got, packed(sums)) {
						t.Fatalf("%d values modulo %d add up wrongly", count, q)
					}
				}
			}
		}
	}
}
