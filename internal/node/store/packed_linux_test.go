package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func mustPut(t *testing.T, p *Packed, name string, data []byte) {
	t.Helper()
	if err := p.Put(name, data); err != nil {
		t.Error(err)
	}
}

// wantPacked checks p, and also what a new process would find. Nil means absent.
func wantPacked(t *testing.T, p *Packed, name string, want []byte) {
	t.Helper()
	for _, p := range []*Packed{p, open(t, p.root).Pack("p")} {
		got, err := p.Get(name, nil)
		if want == nil && !errors.Is(err, fs.ErrNotExist) || want != nil && (err != nil || !bytes.Equal(got, want)) {
			t.Errorf("%s: got %d bytes and %v, want %d bytes", name, len(got), err, len(want))
		}
	}
}

func onlySegment(t *testing.T, p *Packed) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(p.root, "r/p/*"))
	if len(paths) != 1 {
		t.Fatalf("segments: %v", paths)
	}
	return paths[0]
}

func TestPackKeepsEverySizeAndAlignment(t *testing.T) {
	p := open(t, t.TempDir()).Pack("p")
	files := map[string][]byte{"r/plain": random(10), "r/p/unaligned": random(200_001)[1:]}
	for _, size := range []int{0, 1, 3840, 3841, 4095, 4096, 4097, 1 << 20, 1<<20 + 128} {
		files[fmt.Sprint("r/p/0/", size)] = random(size)
	}
	var wg sync.WaitGroup
	for name, data := range files {
		wg.Go(func() { mustPut(t, p, name, random(5000)); mustPut(t, p, name, data) })
	}
	wg.Wait()
	for name, data := range files {
		wantPacked(t, p, name, data)
	}
	// A repair by a later process wins over what it repairs.
	later := open(t, p.root).Pack("p")
	mustPut(t, later, "r/p/0/1", []byte("repaired"))
	wantPacked(t, later, "r/p/0/1", []byte("repaired"))
	if err := later.Remove("r/p"); err != nil {
		t.Fatal(err)
	}
	wantPacked(t, later, "r/p/0/1", nil)
	mustPut(t, later, "r/p/0/1", []byte("again"))
	wantPacked(t, later, "r/p/0/1", []byte("again"))
}

func TestTornRecordHidesNothing(t *testing.T) {
	for name, tear := range map[string]func([]byte) []byte{
		"cut short":     func(b []byte) []byte { return b[:len(b)-blockBytes] },
		"a block lost":  func(b []byte) []byte { clear(b[len(b)-2*blockBytes:][:blockBytes]); return b },
		"its head lost": func(b []byte) []byte { clear(b[len(b)/2:][:blockBytes]); return b },
	} {
		t.Run(name, func(t *testing.T) {
			p, durable := open(t, t.TempDir()).Pack("p"), random(50_000)
			mustPut(t, p, "r/p/a", durable)
			mustPut(t, p, "r/p/a", random(50_000))
			content, _ := os.ReadFile(onlySegment(t, p))
			if err := os.WriteFile(onlySegment(t, p), tear(content), 0o600); err != nil {
				t.Fatal(err)
			}
			wantPacked(t, open(t, p.root).Pack("p"), "r/p/a", durable)
		})
	}
}

func TestSegmentIsLeftAfterAFailure(t *testing.T) {
	for _, call := range []uint32{unix.SYS_FSYNC, unix.SYS_PWRITEV} {
		p := open(t, t.TempDir()).Pack("p")
		mustPut(t, p, "r/p/kept", []byte("durable"))
		failed := onlySegment(t, p)
		err := failing(t, call, unix.EIO, func() error { return p.Put("r/p/lost", []byte("x")) })
		if !errors.Is(err, unix.EIO) {
			t.Errorf("got %v", err)
		}
		if _, err := p.Get("r/p/lost", nil); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a failed record can be read: %v", err)
		}
		wantPacked(t, open(t, p.root).Pack("p"), "r/p/lost", nil)
		wantPacked(t, p, "r/p/kept", []byte("durable"))
		mustPut(t, p, "r/p/next", []byte("saved"))
		os.Remove(failed)
		wantPacked(t, p, "r/p/next", []byte("saved"))
	}
}

func TestSegmentThatFailedToScanIsTriedAgain(t *testing.T) {
	for _, call := range []uint32{unix.SYS_FSYNC, unix.SYS_PREAD64, unix.SYS_PREADV} {
		p := open(t, t.TempDir()).Pack("p")
		mustPut(t, p, "r/p/a", []byte("the last copy"))
		later := open(t, p.root).Pack("p")
		err := failing(t, call, unix.EIO, func() error { _, err := later.Get("r/p/a", nil); return err })
		if !errors.Is(err, unix.EIO) {
			t.Errorf("with system call %d failing, the read's error is %v", call, err)
		}
		wantPacked(t, later, "r/p/a", []byte("the last copy"))
	}
}

// The second piece is a bank's attempt to plant a record: a whole segment of
// another store, which begins on a block as a true record would.
func TestRottenHeaderCostsOnlyItsRecord(t *testing.T) {
	other := open(t, t.TempDir()).Pack("p")
	for range 9 { // so that the forgeries are the later records
		mustPut(t, other, "r/p/forged", []byte("forged"))
		mustPut(t, other, "r/p/0", []byte("forged"))
	}
	pieces := [][]byte{random(50_000), must.Get(os.ReadFile(onlySegment(t, other))), {}, random(3 << 20), random(10)}
	for _, rotten := range [][]int{{0}, {1}, {2}, {3}, {4}, {1, 2, 3}} {
		p := open(t, t.TempDir()).Pack("p")
		var starts []int64
		for i, piece := range pieces {
			mustPut(t, p, fmt.Sprint("r/p/", i), piece)
			starts = append(starts, p.packs["r/p/"].records[fmt.Sprint(i)].offset)
		}
		content, want := must.Get(os.ReadFile(onlySegment(t, p))), slices.Clone(pieces)
		for _, i := range rotten {
			content[starts[i]+int64(i*50)] ^= 1
			want[i] = nil
		}
		if err := os.WriteFile(onlySegment(t, p), content, 0o600); err != nil {
			t.Fatal(err)
		}
		later := open(t, p.root).Pack("p")
		for i := range pieces {
			wantPacked(t, later, fmt.Sprint("r/p/", i), want[i])
		}
		wantPacked(t, later, "r/p/forged", nil)
	}
}

func TestARecordThatWasReadBackOutlivesARestart(t *testing.T) {
	p, pieces := open(t, t.TempDir()).Pack("p"), [][]byte{random(50_000), random(10), random(4095)}
	for i, piece := range pieces {
		mustPut(t, p, fmt.Sprint("r/p/", i), piece)
	}
	content := must.Get(os.ReadFile(onlySegment(t, p)))
	for _, r := range p.packs["r/p/"].records {
		content[r.offset+100] ^= 1
	}
	must.Do(os.WriteFile(onlySegment(t, p), content, 0o600))
	for range 2 {
		for i, piece := range pieces {
			wantPacked(t, p, fmt.Sprint("r/p/", i), piece)
		}
		p = open(t, p.root).Pack("p")
	}
}

func TestRunSharesOneFsync(t *testing.T) {
	p := open(t, t.TempDir()).Pack("p")
	mustPut(t, p, "r/p/first", random(10))
	names, run, before := []string{"r/p/0", "r/p/1", "r/p/2"}, [][]byte{random(400_001), {}, random(4096)}, p.Fsyncs()
	must.Do(p.PutAll(names, run))
	if got := p.Fsyncs() - before; got != 1 {
		t.Errorf("a run took %d fsyncs", got)
	}
	mustPut(t, p, "r/p/next", random(10))
	for i, name := range names {
		wantPacked(t, p, name, run[i])
	}
	if err := p.PutAll([]string{"r/p/3", "s/p/3"}, run[:2]); !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("a run in two packs: %v", err)
	}
}

func TestFailedRunLeavesNoRecord(t *testing.T) {
	p := open(t, t.TempDir()).Pack("p")
	mustPut(t, p, "r/p/kept", []byte("durable"))
	put := func() error { return p.PutAll([]string{"r/p/0", "r/p/1"}, [][]byte{random(9000), random(9000)}) }
	if err := failing(t, unix.SYS_FSYNC, unix.EIO, put); !errors.Is(err, unix.EIO) {
		t.Errorf("got %v", err)
	}
	wantPacked(t, p, "r/p/0", nil)
	wantPacked(t, p, "r/p/1", nil)
	wantPacked(t, p, "r/p/kept", []byte("durable"))
}

// Otherwise a power cut could tear it in the middle of a segment, where scan would believe it.
func TestRecordThatReplacesAnotherIsSyncedAlone(t *testing.T) {
	p := open(t, t.TempDir()).Pack("p")
	mustPut(t, p, "r/p/0", random(9000))
	run, before := [][]byte{random(9000), random(9000)}, p.Fsyncs()
	must.Do(p.PutAll([]string{"r/p/0", "r/p/1"}, run))
	if got := p.Fsyncs() - before; got != 2 {
		t.Errorf("the run took %d fsyncs", got)
	}
	wantPacked(t, p, "r/p/0", run[0])
	wantPacked(t, p, "r/p/1", run[1])
}
