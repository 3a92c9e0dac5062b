package scratch

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAFileIsLikeMemoryBeyond32Bits(t *testing.T) {
	const far, length = 16_000_000_000, 5*blockValues + 17
	v, want := must.Get(New(t.TempDir(), far+length)), make([]float32, length)
	defer v.Close()
	someRange := func() (int, int) { first := rand.N(length); return first, first + rand.N(length-first+1) }
	for range 40 {
		first, end := someRange()
		for i := first; i < end; i++ {
			want[i] = rand.Float32()
		}
		must.Do(v.WriteValues(want[first:end], far+first))
		first, end = someRange()
		got := slices.Repeat([]float32{9}, end-first)
		must.Do(v.ReadValues(got, far+first))
		if !slices.Equal(got, want[first:end]) {
			t.Fatalf("values %d to %d are not what was last written", first, end)
		}
	}
}

func TestTheFileShowsNothingAndDamageIsNoticed(t *testing.T) {
	v, values := must.Get(onDisk(t.TempDir(), 100)), make([]float32, 100)
	defer v.Close()
	file := v.(*sealedFile).file
	var data []byte
	for range 2 {
		must.Do(v.WriteValues(values, 0))
		data = append(data, must.Get(io.ReadAll(io.NewSectionReader(file, 0, 1000)))...)
	}
	if len(data) != 2*(4*len(values)+tagBytes) {
		t.Error("values that are written again take more room")
	}
	if bytes.Contains(data, make([]byte, 16)) || bytes.Count(data, data[:16]) != 1 {
		t.Error("the file has plaintext, or used a nonce twice")
	}
	must.Get(file.WriteAt([]byte{^data[500]}, int64(500-len(data)/2)))
	if v.ReadValues(values, 0) == nil {
		t.Error("damaged values were read")
	}
}
