package disk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestRotHarmsEveryPackedPiece(t *testing.T) {
	// A piece of one block is nearly half padding. The others share a segment.
	for size, pieces := range map[int]int{4096: 1, 2 * rotEveryBytes: 3} {
		piece := bytes.Repeat([]byte{1}, size)
		for seed := range uint64(20) {
			dir := t.TempDir()
			packed := must.Get(store.Open(filepath.Join(dir, storeDir), 0)).Pack("pieces")
			for i := range pieces {
				must.Do(packed.Put(fmt.Sprint("rounds/1/pieces/", i), piece))
			}
			must.Get(Rot(dir, rand.New(rand.NewPCG(seed, 0))))
			packed = must.Get(store.Open(filepath.Join(dir, storeDir), 0)).Pack("pieces")
			for i := range pieces {
				if data, err := packed.Get(fmt.Sprint("rounds/1/pieces/", i), nil); err == nil && bytes.Equal(data, piece) {
					t.Errorf("with seed %d, piece %d of %d bytes is whole", seed, i, size)
				}
			}
		}
	}
}
