package voter

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// The names in a ledger folder.
const (
	foundersFile = "founders.json" // left by Init
	overrideFile = "override"      // left by Override
	rosterFile   = "voters.json"
	nodesFile    = "nodes.json"
	pulseFile    = "pulse" // synced every second, to time the disk
	ballastFile  = "ballast"
	scratchDir   = "scratch"  // a log being built; never read after a restart
	incomingDir  = "incoming" // databases received from other voters; never read after a restart
	logPrefix    = "log-"     // etcd's data folders, numbered; the highest counts
)

// genesis is where every ledger starts.
var genesis = position{Term: 1, Index: 1}

// disk is a node's ledger folder.
type disk string

func (d disk) path(name string) string { return filepath.Join(string(d), name) }

func dbPath(dataDir string) string  { return filepath.Join(dataDir, "member", "snap", "db") }
func walPath(dataDir string) string { return filepath.Join(dataDir, "member", "wal") }

// stored is a database and the entries that continue it. The zero value is an
// empty disk.
type stored struct {
	db      string
	applied seal
	log     raftLog
	damage  error // why part of the disk was left out
}

func (s *stored) empty() bool      { return s.db == "" }
func (s *stored) summary() summary { return s.log.summarize(s.applied.roster) }

// Init is the one-time step that creates a ledger. Run it on each founder, with
// the same list, before its first start. The ledger opens once all have started.
func Init(dir string, founders []Peer) error {
	d := disk(dir)
	if len(founders) == 0 {
		return errors.New("a ledger needs at least one founder")
	}
	generation, err := d.generation()
	if err != nil {
		return err
	}
	if _, err := os.Stat(d.path(rosterFile)); generation > 0 || err == nil {
		return fmt.Errorf("%s already belongs to a ledger: just start the node", dir)
	}
	return d.writeJSON(foundersFile, founders)
}

// open prepares the folder, and consumes the operator's override.
func (d disk) open() (override bool, err error) {
	if err := cmp.Or(d.create(), os.RemoveAll(d.path(scratchDir)), os.RemoveAll(d.path(incomingDir))); err != nil {
		return false, err
	}
	err = os.Remove(d.path(overrideFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, errors.Join(err, durable.Sync(string(d)))
}

func (d disk) create() error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(filepath.Clean(string(d))))
}

// found turns what Init left into the ledger's first log. That log is trusted
// no more than any other, since the folder may be an old copy.
func (d disk) found(self string) error {
	var founders []Peer
	if err := d.readJSON(foundersFile, &founders); err != nil || founders == nil {
		return err
	}
	generation, err := d.generation()
	if err != nil {
		return err
	}
	first := roster{At: genesis}
	for _, p := range founders {
		s := newSeat(p)
		s.ID = hashOf(p.Name)
		first.Seats = append(first.Seats, s)
	}
	if _, ok := first.Seats.sorted().named(self); ok && generation == 0 {
		if _, err := d.install(&stored{applied: seal{roster: first}, log: raftLog{}.from(genesis)}, self); err != nil {
			return err
		}
	}
	return os.Remove(d.path(foundersFile))
}

// generation is the number of the current log, or zero.
func (d disk) generation() (int, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	newest := 0
	for _, e := range entries {
		if digits, ok := strings.CutPrefix(e.Name(), logPrefix); ok {
			n, _ := strconv.Atoi(digits)
			newest = max(newest, n)
		}
	}
	return newest, nil
}

func (d disk) dataDir(generation int) string { return d.path(logPrefix + strconv.Itoa(generation)) }

// load returns as much of the log as is intact. Damage makes a disk old or
// empty, which is allowed for anyway. A disk that cannot be read is an error: it
// may hold the last copy of a write, so it must not be described as empty.
func (d disk) load() (*stored, error) {
	generation, err := d.generation()
	if err != nil || generation == 0 {
		return &stored{}, err
	}
	return loadDataDir(d.dataDir(generation))
}

func loadDataDir(dir string) (*stored, error) {
	applied, err := checkDB(dbPath(dir))
	if errors.Is(err, errDamaged) {
		return &stored{damage: err}, nil
	} else if err != nil {
		return &stored{}, err
	}
	log, err := readWAL(walPath(dir), applied.At)
	if err != nil && !errors.Is(err, errDamaged) {
		return &stored{}, err
	}
	return &stored{dbPath(dir), applied, log.from(applied.At), err}, nil
}

// receive stores and checks a database that another voter sends. The caller
// removes the file.
func (d disk) receive(db io.Reader, log raftLog) (*stored, error) {
	path := filepath.Join(d.path(incomingDir), rand.Text())
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := writeFile(path, db); err != nil {
		return nil, errors.Join(err, os.RemoveAll(path))
	}
	applied, err := checkDB(path)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("its copy is unusable: %v", err), os.Remove(path))
	}
	return &stored{db: path, applied: applied, log: log.from(applied.At)}, nil
}

// writeDataDir makes dir a durable data folder for etcd's member id.
func writeDataDir(dir string, s *stored, id uint64) error {
	db := dbPath(dir)
	if err := cmp.Or(os.RemoveAll(dir), os.MkdirAll(filepath.Dir(db), 0o700)); err != nil {
		return err
	}
	if err := writeDB(db, s.db, s.applied); err != nil {
		return err
	}
	if err := writeWAL(walPath(dir), id, s.log, s.applied.Seats); err != nil {
		return err
	}
	return cmp.Or(durable.Sync(db), durable.Sync(filepath.Dir(db)), durable.Sync(filepath.Dir(walPath(dir))), durable.Sync(dir))
}

// install makes s the current log, written for the seat of the node self. A
// crash leaves the previous log or the new one, whole.
func (d disk) install(s *stored, self string) (*stored, error) {
	own, ok := s.summary().Seats.named(self)
	if !ok {
		return nil, errors.New("the log has no seat for this node")
	}
	generation, err := d.generation()
	if err != nil {
		return nil, err
	}
	scratch, dir := d.path(scratchDir), d.dataDir(generation+1)
	if err := writeDataDir(scratch, s, own.ID); err != nil {
		return nil, err
	}
	if err := durable.Rename(scratch, dir); err != nil {
		return nil, err
	}
	return &stored{db: dbPath(dir), applied: s.applied, log: s.log}, d.removeLogs(filepath.Base(dir))
}

// removeLogs deletes every log but the one named.
func (d disk) removeLogs(keep string) error {
	entries, err := os.ReadDir(string(d))
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool {
		return e.Name() == keep || !strings.HasPrefix(e.Name(), logPrefix)
	})
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(d.path(e.Name())))
	}
	return err
}

// readJSON leaves value as it is if the file does not exist.
func (d disk) readJSON(name string, value any) error {
	data, err := os.ReadFile(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return decodeChecked(d.path(name), data, value)
}

func (d disk) saveRoster(r roster) error { return d.writeJSON(rosterFile, r) }

func (d disk) writeJSON(name string, value any) error {
	if err := d.create(); err != nil {
		return err
	}
	temp := d.path(name + ".tmp")
	if err := writeFile(temp, bytes.NewReader(encodeChecked(value))); err != nil {
		return err
	}
	return durable.Rename(temp, d.path(name))
}

func writeFile(path string, content io.Reader) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = io.Copy(f, content); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
