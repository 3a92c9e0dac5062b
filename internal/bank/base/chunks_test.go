package base

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Every chunk is begun before any is finished, so the last few cannot be gathered in memory.
func TestTheIndexIsRightInWhateverOrderCellsCome(t *testing.T) {
	const each = snapshot.ChunkBytes / 4 / 3
	h := snapshot.Header{Parameters: (mostOpenChunks+2)*3*each + 5, CellValues: each}
	d := must.Get(Store(t.TempDir()).Begin(t.Context(), h, Secret{1}))
	defer d.Close()
	for first := range 2 {
		if _, err := d.Commit(); err == nil {
			t.Fatal("a state that lacks cells was committed")
		}
		var g errgroup.Group
		g.SetLimit(4)
		for cell := first; cell < d.cells(); cell += 2 {
			g.Go(func() error {
				buf := d.buffers.Get().(*buffer)
				defer d.buffers.Put(buf)
				return d.writeCell(buf.values[:d.valuesIn(cell)], weights, cell, buf)
			})
		}
		must.Do(g.Wait())
	}
	must.Do(d.WriteValues([]float32{1, 2}, 3*each-1))
	s, got := must.Get(d.Commit()), make([]float32, 4)
	defer s.Close()
	for chunk := range s.Chunks() {
		if _, err := s.Chunk(chunk); err != nil {
			t.Fatal(err)
		}
	}
	if must.Do(s.ReadValues(got, 3*each-2)); s.Verify() != nil || !slices.Equal(got, []float32{0, 1, 2, 0}) {
		t.Errorf("the state has %v, and reading it gives %v", got, s.Verify())
	}
}

func TestAnUnsignedSnapshotMustHaveTheBanksNonces(t *testing.T) {
	d := must.Get(Store(t.TempDir()).Begin(t.Context(), snapshot.Header{Parameters: 250, CellValues: 64}, Secret{1}))
	defer d.Close()
	right := d.nonceKey
	d.nonceKey = []byte("another")
	must.Do(d.Fill(initial(), nil))
	d.nonceKey = right
	must.Do(d.Verify())
	if must.Do(d.Distrust()); d.Verify() == nil {
		t.Error("banks with the same weights could be given different tags")
	}
}

func TestNoStateIsDeletedUntilTheOneBeforeTheNewestIsDurable(t *testing.T) {
	st := Store(t.TempDir())
	must.Do(os.WriteFile(st.path(Name{Round: 1}.String()), nil, 0o600))
	must.Do(os.Symlink("nowhere", st.path(Name{Round: 2}.String())))
	must.Do(os.WriteFile(st.path(Name{Round: 3}.String()), nil, 0o600))
	if st.Prune(); len(st.List()) != 3 {
		t.Errorf("with a state that cannot be synced, the bank keeps only %v", st.List())
	}
}
