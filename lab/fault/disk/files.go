// Package disk does to a node's data folder what real disks do, without root
// and without the node's knowledge.
//
// The functions in this file change files. A Disk stands between a process and
// the kernel, and can be full, slow, hang, fail to sync, or lose power.
package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// storeDir is the part of a data folder whose files never change once written,
// though they may grow. The rest is the ledger's.
const storeDir = "store"

// changesInPlace is true of the exceptions: the pieces' segments get holes, and the witness's note gets receipts.
func changesInPlace(name string) bool {
	return filepath.Base(filepath.Dir(name)) == "pieces" || filepath.Base(name) == "witnessed"
}

func inStore(relative string) bool {
	return strings.HasPrefix(relative, storeDir+string(filepath.Separator))
}

// walk visits everything below dir by its relative name, parents first. It
// passes over what a running node deletes meanwhile.
func walk(dir string, visit func(name string, info fs.FileInfo) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path != dir {
			var info fs.FileInfo
			info, err = entry.Info()
			if err == nil {
				err = visit(path[len(dir)+1:], info)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// Wipe empties a data folder.
func Wipe(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Mkdir(dir, 0o700)
}

// Snapshot is a data folder as it once was.
type Snapshot struct {
	dir   string
	sizes map[string]int64
}

// TakeSnapshot saves dataDir, which must be still, in a new folder on the same
// file system. Most of the store's files are linked and not copied, so it is quick.
func TakeSnapshot(dataDir, dir string) (*Snapshot, error) {
	s := &Snapshot{dir: dir, sizes: map[string]int64{}}
	if err := Wipe(dir); err != nil {
		return nil, err
	}
	return s, walk(filepath.Clean(dataDir), func(name string, info fs.FileInfo) error {
		s.sizes[name] = info.Size()
		return clone(dataDir, dir, name, info, info.Size())
	})
}

// Restore puts the snapshot in the place of dataDir. It may be done again.
func (s *Snapshot) Restore(dataDir string) error {
	if err := Wipe(dataDir); err != nil {
		return err
	}
	return walk(s.dir, func(name string, info fs.FileInfo) error {
		return clone(s.dir, dataDir, name, info, s.sizes[name])
	})
}

func clone(fromDir, toDir, name string, info fs.FileInfo, size int64) error {
	from, to := filepath.Join(fromDir, name), filepath.Join(toDir, name)
	switch {
	case info.IsDir():
		return os.Mkdir(to, 0o700)
	case inStore(name) && info.Size() == size && !changesInPlace(name):
		return os.Link(from, to)
	default:
		return copySparse(from, to, size)
	}
}

// copySparse skips zeros, which is what most of the ledger's files hold.
func copySparse(from, to string, size int64) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	block, zeros := make([]byte, 256<<10), make([]byte, 256<<10)
	for at := nextData(in, 0); at < size && err == nil; at = nextData(in, at+int64(len(block))) {
		var n int
		n, err = in.ReadAt(block, at)
		if err == io.EOF {
			err = nil
		}
		if err == nil && !bytes.Equal(block[:n], zeros[:n]) {
			_, err = out.WriteAt(block[:n], at)
		}
	}
	return errors.Join(err, out.Truncate(size), out.Close())
}

// rotEveryBytes lets rot find every piece of twice this size, however pieces are
// packed into files.
const rotEveryBytes = 64 << 10

// mostPaddingBytes is the longest run of zeros that the store puts before a record's data.
const mostPaddingBytes = 4096

// Rot changes a byte in every 64 KiB of each file of the rounds that a node
// stores, and returns how many files that was. The node may be running. Sizes
// and times stay as they were, as with a real disk.
func Rot(dataDir string, random *rand.Rand) (files int, err error) {
	dir := filepath.Join(dataDir, storeDir, "rounds")
	err = walk(dir, func(name string, info fs.FileInfo) error {
		if info.IsDir() || info.Size() == 0 || strings.HasPrefix(info.Name(), ".") {
			return nil
		}
		if err := rotFile(filepath.Join(dir, name), info, random); err != nil {
			return err
		}
		files++
		return nil
	})
	return files, err
}

func rotFile(path string, info fs.FileInfo, random *rand.Rand) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	buf := make([]byte, 2*mostPaddingBytes)
	for start := int64(0); start < info.Size() && err == nil; start += rotEveryBytes {
		at := start + random.Int64N(min(rotEveryBytes, info.Size()-start))
		window := buf[:min(int64(len(buf)), info.Size()-at)]
		if _, err = f.ReadAt(window, at); err == nil {
			// Rot in a record's padding would harm nothing, so it moves on to what follows.
			i := max(0, slices.IndexFunc(window, func(b byte) bool { return b != 0 }))
			_, err = f.WriteAt([]byte{window[i] ^ 1<<random.IntN(8)}, at+int64(i))
		}
	}
	return errors.Join(err, f.Close(), os.Chtimes(path, info.ModTime(), info.ModTime()))
}
