package disk

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/must"
	"github.com/sealedsum/sealedsum/internal/store"
)

// The piece is one block long, so that its record is nearly half padding.
func TestRotAlwaysHarmsAPackedPiece(t *testing.T) {
	const name = "rounds/1/pieces/0/piece"
	piece := bytes.Repeat([]byte{1}, 4096)
	for seed := range uint64(30) {
		dir := t.TempDir()
		open := func() *store.Packed { return must.Get(store.Open(filepath.Join(dir, storeDir), 0)).Pack("pieces") }
		must.Get(0, open().Put(name, piece))
		must.Get(Rot(dir, rand.New(rand.NewPCG(seed, 0))))
		if data, err := open().Get(name, nil); err == nil && bytes.Equal(data, piece) {
			t.Errorf("with seed %d the piece is whole", seed)
		}
	}
}
