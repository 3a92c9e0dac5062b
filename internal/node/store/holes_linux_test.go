package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestRemovedRecordsFreeTheirRoomAndLeaveTheirNeighbours(t *testing.T) {
	const size = 100_000
	dir := t.TempDir()
	p := must.Get(Open(dir, 0)).Pack("pieces")
	name := func(i int) string { return fmt.Sprint("round/pieces/", i) }
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, size+i) }
	for i := range 6 {
		must.Do(p.Put(name(i), content(i)))
	}
	must.Do(p.RemoveAll([]string{name(5), name(0), name(3), name(2), name(9)}))
	if held := p.Bytes("."); held > 3*size {
		t.Errorf("two records of %d bytes take %d", size, held)
	}
	must.Do(p.Put(name(2), content(2)))
	for _, p := range []*Packed{p, must.Get(Open(dir, 0)).Pack("pieces")} {
		for i, stays := range []bool{false, true, true, false, true, false} {
			data, err := p.Get(name(i), nil)
			if stays && !bytes.Equal(data, content(i)) || !stays && !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("record %d should stay: %t, and has %d bytes and the error %v", i, stays, len(data), err)
			}
		}
	}
}
