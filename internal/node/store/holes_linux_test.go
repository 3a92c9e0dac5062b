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

func TestARecordThatIsStoredAgainLeavesNoSecondCopy(t *testing.T) {
	const name, size = "round/pieces/0", 100_000
	dir := t.TempDir()
	reopen := func() *Packed { return must.Get(Open(dir, 0)).Pack("pieces") }
	must.Do(reopen().Put(name, bytes.Repeat([]byte{1}, size)))
	p := reopen()
	must.Do(p.Put(name, bytes.Repeat([]byte{1}, size)))
	if held := p.Bytes("."); held > 3*size/2 {
		t.Errorf("after a restart, the same %d bytes take %d", size, held)
	}
	// A record that has rotted is replaced so, by this process and by the next.
	must.Do(p.Put(name, bytes.Repeat([]byte{2}, size)))
	p = reopen()
	must.Do(p.Put(name, bytes.Repeat([]byte{3}, size)))
	must.Do(p.RemoveAll([]string{name}))
	if _, err := reopen().Get(name, nil); !errors.Is(err, fs.ErrNotExist) || p.Bytes(".") > size/2 {
		t.Errorf("a record that was removed takes %d bytes, and gives %v", p.Bytes("."), err)
	}
}
