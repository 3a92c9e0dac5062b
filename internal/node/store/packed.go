package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// maxAppendingBytes bounds the records on their way to the disk. More would
// only queue in the device, where the ledger's every fsync waits behind them.
const maxAppendingBytes = 8 << 20

// Packed is a Store in which folders of one name are packs: all the files
// under such a folder are records in a few segments. A run of records costs one write
// and one fsync, where a file also costs an inode, a rename and a second fsync.
//
// Remove takes a pack as a whole, and RemoveAll some of its records. List does not see into it.
type Packed struct {
	*Store
	element   string // the folders' name, between slashes
	appending *semaphore.Weighted
	depth     *depth

	mu    sync.Mutex
	packs map[string]*pack
}

// Pack returns s with every folder of the given name as a pack.
func (s *Store) Pack(folder string) *Packed {
	return &Packed{
		Store:     s,
		element:   "/" + folder + "/",
		appending: semaphore.NewWeighted(maxAppendingBytes),
		depth:     newDepth(),
		packs:     map[string]*pack{},
	}
}

// pack is the index of one folder.
type pack struct {
	dir string

	mu      sync.Mutex
	records map[string]record // nil until the segments have been scanned
	// hidden has the records that a later one of the same name has replaced. They are removed with that.
	hidden   map[string][]record
	sequence uint64
	begun    map[string]bool // the names that this process has begun to write
	unread   []string        // segments that could not be scanned yet
	// idle has the end of each segment that may be written to and is not being.
	// A segment has one writer at a time, so one write's failure is no other's.
	idle []record
}

// find returns the pack that name is in, if any, and the name within it.
func (p *Packed) find(name string) (k *pack, within string, err error) {
	before, within, packed := strings.Cut(name, p.element)
	if !packed {
		return nil, "", nil
	}
	folder := before + p.element
	dir, err := p.path(strings.TrimSuffix(folder, "/"))
	if err != nil || len(within) > maxNameBytes {
		return nil, "", fmt.Errorf("%q is not a name in the store: %w", name, fs.ErrInvalid)
	}
	p.mu.Lock()
	k = p.packs[folder]
	if k == nil {
		k = &pack{dir: dir, begun: map[string]bool{}, hidden: map[string][]record{}}
		p.packs[folder] = k
	}
	p.mu.Unlock()
	return k, within, k.load()
}

// load indexes what earlier processes wrote. Their segments are never written to again.
func (k *pack) load() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.records != nil {
		return nil
	}
	entries, err := os.ReadDir(k.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	k.records = map[string]record{}
	for _, entry := range entries {
		k.unread = append(k.unread, filepath.Join(k.dir, entry.Name()))
	}
	_ = k.scanUnread() // lookUp reports the failure to whoever it may concern
	return nil
}

// scanUnread keeps the segments that fail for another try: the process may only
// be short of file descriptors, and one of them may hold a piece's last copy.
// Meanwhile what they hold is missing, and is fetched like any loss.
func (k *pack) scanUnread() (err error) {
	k.unread = slices.DeleteFunc(k.unread, func(path string) bool {
		failure := scan(path, k.index)
		err = errors.Join(err, failure)
		return failure == nil
	})
	return err
}

// lookUp says that a record does not exist only if every segment could be read.
func (k *pack) lookUp(name string) (r record, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, ok := k.records[name]; !ok {
		err = k.scanUnread()
	}
	if r, ok := k.records[name]; ok {
		return r, nil
	}
	return r, cmp.Or(err, fs.ErrNotExist)
}

func (k *pack) index(name string, r record) {
	k.sequence = max(k.sequence, r.sequence)
	if last := k.records[name]; r.sequence > last.sequence {
		k.records[name], r = r, last
	}
	if r.path != "" && r != k.records[name] && !slices.Contains(k.hidden[name], r) {
		k.hidden[name] = append(k.hidden[name], r)
	}
}

// Put is Store.Put.
func (p *Packed) Put(name string, data []byte) error {
	if !strings.Contains(name, p.element) {
		return p.Store.Put(name, data)
	}
	return p.PutAll([]string{name}, [][]byte{data})
}

// PutAll stores some files of one pack with one write and one fsync. If it fails, any of them may be there.
func (p *Packed) PutAll(names []string, data [][]byte) error {
	var k *pack
	files, size := make([]file, 0, len(names)), 0
	for i, name := range names {
		its, within, err := p.find(name)
		if err != nil {
			return err
		}
		k = cmp.Or(k, its)
		if its == nil || its != k {
			return fmt.Errorf("%s is not in one pack with %s: %w", name, names[0], fs.ErrInvalid)
		}
		if !k.has(within, data[i]) {
			files, size = append(files, file{name: within, data: data[i]}), size+len(data[i])
		}
	}
	if len(files) == 0 {
		return nil
	}
	room := min(int64(size), maxAppendingBytes)
	_ = p.appending.Acquire(context.Background(), room) // only a context could fail it
	defer p.appending.Release(room)
	return p.withRoom(names[0], size, func() error {
		// A power cut may tear any record of one write, and scan checks only a segment's last.
		// So a record that could hide an earlier one is written alone.
		together := len(files)
		if k.begin(files) {
			together = 1
		}
		for some := range slices.Chunk(files, together) {
			if err := p.append(k, some); err != nil {
				return err
			}
		}
		return nil
	})
}

// has reports whether a record is there already, and reads back as data. A node that has restarted does not know which
// pieces it has, and would otherwise store those in flight twice, just when all the waiting banks arrive.
func (k *pack) has(name string, data []byte) bool {
	k.mu.Lock()
	r, ok := k.records[name]
	k.mu.Unlock()
	if !ok || r.size != int64(len(data)) {
		return false
	}
	stored, hasSoundHeader, err := r.read(nil)
	return err == nil && hasSoundHeader && bytes.Equal(stored, data)
}

// begin numbers some files that are about to be written, and reports whether any may replace another.
func (k *pack) begin(files []file) (anyReplaces bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i := range files {
		f := &files[i]
		k.sequence++
		f.sequence, f.size = k.sequence, int64(len(f.data))
		f.replaces = k.begun[f.name] || k.records[f.name].path != "" || len(k.unread) > 0
		k.begun[f.name], anyReplaces = true, anyReplaces || f.replaces
	}
	return anyReplaces
}

func (p *Packed) append(k *pack, files []file) error {
	var r record
	k.mu.Lock()
	if last := len(k.idle) - 1; last >= 0 {
		r, k.idle = k.idle[last], k.idle[:last]
	}
	k.mu.Unlock()
	if r.path == "" {
		r.path = filepath.Join(k.dir, rand.Text())
		if err := p.write(r.path, nil); err != nil {
			os.Remove(r.path)
			return err
		}
	}
	end := r.offset
	for i := range files {
		files[i].path, files[i].offset = r.path, end
		end = files[i].end()
	}
	synced, err := writeRecords(files, p.depth.limit(unix.Pwritev))
	if synced {
		p.fsyncs.Add(1)
	}
	// After a failure the segment is left for good, since a second fsync would
	// succeed with the data lost. For the same reason the records are cut off, or
	// the next process would take them to be durable.
	if err != nil && r.offset == 0 {
		os.Remove(r.path)
	} else if err != nil {
		_ = os.Truncate(r.path, r.offset)
	}
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, f := range files {
		k.index(f.name, f.record)
	}
	k.idle = append(k.idle, record{path: r.path, offset: end})
	return nil
}

// Get is Store.Get.
func (p *Packed) Get(name string, buf []byte) ([]byte, error) {
	if before, _, packed := strings.Cut(name, p.element); !packed {
		return p.Store.Get(name, buf)
	} else if _, err := os.Stat(filepath.Join(p.root, filepath.FromSlash(before+p.element))); err != nil {
		return nil, err // so that asking for nothing takes no memory
	}
	k, within, err := p.find(name)
	if err != nil {
		return nil, err
	}
	r, err := k.lookUp(within)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	data, hasSoundHeader, err := r.read(buf)
	if err == nil && !hasSoundHeader {
		err = k.mendHeader(file{record: r, name: within, data: data})
	}
	if _, gone := k.lookUp(within); gone != nil {
		return nil, fmt.Errorf("reading %s: %w", name, gone) // it was removed meanwhile, and is not damaged
	}
	return data, err
}

// mendHeader writes a corrupt header again, or the next process would not find the record.
func (k *pack) mendHeader(f file) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.records[f.name] != f.record {
		return nil // It was removed or replaced meanwhile.
	}
	head, err := f.head()
	if err == nil {
		_, err = f.write(unix.Pwritev, head)
	}
	return err
}

// Remove is Store.Remove, for anything but part of a pack.
func (p *Packed) Remove(name string) error {
	if strings.Contains(name, p.element) {
		return fmt.Errorf("%s is part of a pack: %w", name, fs.ErrInvalid)
	}
	err := p.Store.Remove(name)
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.packs, func(folder string, _ *pack) bool { return strings.HasPrefix(folder, name+"/") })
	return err
}
