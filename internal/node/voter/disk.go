package voter

import (
	"cmp"
	"encoding/json"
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
	scratchDir   = "scratch" // a log being built; never read after a restart
	logPrefix    = "log-"    // etcd's data folders, numbered; the highest counts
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
	applied roster
	log     raftLog
}

func (s *stored) empty() bool      { return s.db == "" }
func (s *stored) summary() summary { return s.log.summarize(s.applied) }

// Init is the one-time step that creates a ledger. Run it on each founder, with
// the same list, before its first start. The ledger opens once all have started.
func Init(dir string, founders []Peer) error {
	d := disk(dir)
	if len(founders) == 0 {
		return errors.New("a ledger needs at least one founder")
	}
	if d.generation() > 0 || len(d.roster().Seats) > 0 {
		return fmt.Errorf("%s already belongs to a ledger: just start the node", dir)
	}
	return d.writeJSON(foundersFile, founders)
}

// open prepares the folder, and consumes the operator's override.
func (d disk) open() (override bool, err error) {
	if err := cmp.Or(d.create(), os.RemoveAll(d.path(scratchDir))); err != nil {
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
	data, err := os.ReadFile(d.path(foundersFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var founders []Peer
	if err := cmp.Or(err, json.Unmarshal(data, &founders)); err != nil {
		return fmt.Errorf("reading %s: %w", d.path(foundersFile), err)
	}
	first := roster{At: genesis}
	for _, p := range founders {
		s := newSeat(p)
		s.ID = hashOf(p.Name)
		first.Seats = append(first.Seats, s)
	}
	if _, ok := first.Seats.sorted().named(self); ok && d.generation() == 0 {
		db, err := d.scratch()
		if err != nil {
			return err
		}
		if err := reseat(db, first); err != nil {
			return err
		}
		if _, err := d.install(&stored{db, first, raftLog{}.from(genesis)}, self); err != nil {
			return err
		}
	}
	return os.Remove(d.path(foundersFile))
}

// generation is the number of the current log, or zero.
func (d disk) generation() int {
	entries, _ := os.ReadDir(string(d)) // an unreadable folder is an empty one
	newest := 0
	for _, e := range entries {
		if digits, ok := strings.CutPrefix(e.Name(), logPrefix); ok {
			n, _ := strconv.Atoi(digits)
			newest = max(newest, n)
		}
	}
	return newest
}

func (d disk) dataDir(generation int) string { return d.path(logPrefix + strconv.Itoa(generation)) }

// load returns as much of the log as is intact, and an error for any that is
// not. Damage makes a disk old or empty, which is allowed for anyway.
func (d disk) load() (*stored, error) {
	generation := d.generation()
	if generation == 0 {
		return &stored{}, nil
	}
	dir := d.dataDir(generation)
	log, walErr := readWAL(walPath(dir))
	db := dbPath(dir)
	// A crash can come between logging a leader's snapshot and renaming it.
	received := filepath.Join(filepath.Dir(db), fmt.Sprintf("%016x.snap.db", log.Base.Index))
	applied, err := inspectDB(db)
	if err != nil || applied.At.Index < log.Base.Index {
		if r, receivedErr := inspectDB(received); receivedErr == nil {
			db, applied, err = received, r, nil
		}
	}
	if err != nil {
		return &stored{log: raftLog{Term: log.Term}}, err
	}
	return &stored{db, applied, log.from(applied.At)}, walErr
}

// scratch empties the scratch folder and returns the place for a database in it.
func (d disk) scratch() (string, error) {
	db := dbPath(d.path(scratchDir))
	if err := os.RemoveAll(d.path(scratchDir)); err != nil {
		return "", err
	}
	return db, os.MkdirAll(filepath.Dir(db), 0o700)
}

// install makes s the current log, written for the seat of the node self. A
// crash leaves the previous log or the new one, whole.
func (d disk) install(s *stored, self string) (*stored, error) {
	own, ok := s.summary().Seats.named(self)
	if !ok {
		return nil, errors.New("the log has no seat for this node")
	}
	scratch := d.path(scratchDir)
	db := dbPath(scratch)
	if s.db != db {
		if _, err := d.scratch(); err != nil {
			return nil, err
		}
		if os.Link(s.db, db) != nil {
			if err := copyFile(db, s.db); err != nil {
				return nil, err
			}
		}
	}
	if err := writeWAL(walPath(scratch), own.ID, s.log, s.applied.Seats); err != nil {
		return nil, err
	}
	for _, p := range []string{db, filepath.Dir(db), filepath.Dir(walPath(scratch)), scratch} {
		if err := durable.Sync(p); err != nil {
			return nil, err
		}
	}
	dir := d.dataDir(d.generation() + 1)
	if err := durable.Rename(scratch, dir); err != nil {
		return nil, err
	}
	return &stored{dbPath(dir), s.applied, s.log}, d.removeLogs(filepath.Base(dir))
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

// readHint treats a missing or damaged file as an empty one.
func readHint[T any](d disk, name string) T {
	var hint, none T
	data, err := os.ReadFile(d.path(name))
	if err != nil || json.Unmarshal(data, &hint) != nil {
		return none
	}
	return hint
}

func (d disk) roster() roster { return readHint[roster](d, rosterFile) }

func (d disk) saveRoster(r roster) error { return d.writeJSON(rosterFile, r) }

func (d disk) writeJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err := cmp.Or(err, d.create()); err != nil {
		return err
	}
	temp := d.path(name + ".tmp")
	if err := writeFile(temp, strings.NewReader(string(data))); err != nil {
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

func copyFile(to, from string) error {
	f, err := os.Open(from)
	if err != nil {
		return err
	}
	defer f.Close()
	return writeFile(to, f)
}
