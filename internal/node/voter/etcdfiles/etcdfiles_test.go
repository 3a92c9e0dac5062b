package etcdfiles

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var alone = recovery.Members{{ID: 1 << 40, Peer: recovery.Peer{Name: "a"}}}

// Whichever bit flips, the database is refused or reads exactly as before.
func TestEveryBitOfADatabaseIsCheckedOrUnused(t *testing.T) {
	t.Parallel()
	source := filepath.Join(t.TempDir(), "db")
	db, err := bolt.Open(source, 0o600, &bolt.Options{NoSync: true})
	must(t, err)
	w := &dbWriter{db: db}
	s := Header{Membership: recovery.Membership{At: recovery.Position{Term: 2, Index: 90}, Members: alone}, Compacted: 3}
	for i := range int64(60) { // Enough for a branch page.
		key := mvcc.RevToBytes(mvcc.Revision{Main: 2 + i/2, Sub: i % 2}, mvcc.NewRevBytes())
		if i%7 == 0 {
			key = append(key, 't')
		}
		record, checksum := appendChecksum(key, append(fmt.Append(nil, i), make([]byte, 60)...))
		s.Records.add(checksum)
		w.put(schema.Key, key, record)
	}
	w.putHeader(s)
	w.commit()
	must(t, errors.Join(w.err, db.Close()))
	data, err := os.ReadFile(source)
	must(t, err)

	read := func() (records []byte, s Header, err error) {
		file, err := openBolt(bytes.NewReader(data))
		must(t, err)
		s, err = file.readRecords(func(key, stored []byte) error {
			records = append(append(records, key...), stored...)
			return nil
		})
		return records, s, err
	}
	want, _, err := read()
	must(t, err)
	for bit := range 8 * len(data) {
		if [16]byte(data[bit/128*16:]) == [16]byte{} {
			continue
		}
		data[bit/8] ^= 1 << (bit % 8)
		got, header, err := read()
		if !errors.Is(err, ErrDamaged) && (err != nil || !bytes.Equal(got, want) || !reflect.DeepEqual(header, s)) {
			t.Fatalf("bit %d of byte %d changed the database unnoticed: %v", bit%8, bit/8, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

// Whichever bit flips, what is left of the log is a beginning of it.
func TestEveryBitOfALogIsCheckedOrUnused(t *testing.T) {
	t.Parallel()
	dir, base := filepath.Join(t.TempDir(), "wal"), recovery.Position{Term: 2, Index: 10}
	want := recovery.Log{Base: base, Term: 3, Commit: 12}
	for i, term := range []uint64{2, 3, 3} {
		want.Entries = append(want.Entries, &raftpb.Entry{Term: &term, Index: new(uint64(11 + i)), Data: []byte{byte(i)}})
	}
	must(t, writeWAL(dir, 1<<40, want, alone))
	paths, _ := filepath.Glob(filepath.Join(dir, "*.wal"))
	data, err := os.ReadFile(paths[0])
	must(t, err)
	data = data[:len(bytes.TrimRight(data, "\x00"))+16]
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(paths[0], data, 0o600))
		got, err := readWAL(dir, base)
		got = got.From(base)
		if err != nil && !errors.Is(err, ErrDamaged) || got.Term > want.Term || got.Commit > want.Commit {
			t.Fatalf("bit %d: term %d, commit %d, %v", bit, got.Term, got.Commit, err)
		}
		for i, e := range got.Entries {
			if e.String() != want.Entries[i].String() {
				t.Fatalf("bit %d made the entry %v", bit, e)
			}
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

// A busy member deletes the old files of its log. That must not look like damage.
func TestLogIsReadAfterItsOldFilesAreGone(t *testing.T) {
	t.Parallel()
	dir, term := filepath.Join(t.TempDir(), "wal"), uint64(2)
	w, err := wal.Create(zap.NewNop(), dir, nil)
	must(t, err)
	for index := uint64(1); index <= 12; index++ { // The ninth megabyte starts a second file.
		must(t, w.Save(&raftpb.HardState{Term: &term, Commit: &index}, []*raftpb.Entry{
			{Term: &term, Index: &index, Data: make([]byte, 1<<20)},
		}))
	}
	for _, index := range []uint64{3, 12} {
		must(t, w.SaveSnapshot(&walpb.Snapshot{Term: &term, Index: &index, ConfState: alone.ConfState()}))
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.wal"))
	must(t, errors.Join(w.Close(), os.Remove(paths[0])))
	applied := recovery.Position{Term: term, Index: 11}
	if log, err := readWAL(dir, applied); err != nil || log.From(applied).Last().Index != 12 {
		t.Errorf("the log ends at %v: %v", log.Last(), err)
	}
}

// This test lowers a limit of the whole process, so it does not run in parallel.
func TestUnreadableDiskIsNotEmpty(t *testing.T) {
	d := Folder(t.TempDir())
	must(t, d.Open())
	must(t, d.Found(alone, "a"))
	var was syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: was.Max}))
	_, folderErr := d.Load()
	_, dbErr := load(d.dataDir(1))
	_, logErr := readWAL(walPath(d.dataDir(1)), recovery.Genesis)
	listErr := d.ReadNote("note", new(int))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was))
	for _, err := range []error{folderErr, dbErr, logErr, listErr} {
		if !errors.Is(err, syscall.EMFILE) {
			t.Errorf("with no file descriptors left: %v", err)
		}
	}
}

func TestDamagedCopyIsRefusedAndLeavesTheOwnAlone(t *testing.T) {
	t.Parallel()
	d := Folder(t.TempDir())
	must(t, errors.Join(d.Open(), d.Found(alone, "a"), d.WriteNote("note", 12)))
	own, err := d.Load()
	must(t, err)
	var sent bytes.Buffer
	must(t, own.Send(&sent))
	for _, text := range []string{`"Commit":1`, `"Index":1},"Members"`} { // One is in the log, and one in the header.
		rotten := bytes.ReplaceAll(sent.Bytes(), []byte(text), []byte(strings.Replace(text, "1", "3", 1)))
		if _, err := d.Receive(bytes.NewReader(rotten)); !errors.Is(err, ErrDamaged) {
			t.Errorf("with a bit flipped in %s: %v", text, err)
		}
	}
	if _, err := d.Receive(&sent); err != nil {
		t.Errorf("the sound copy: %v", err)
	}
	note, _ := os.ReadFile(d.path("note"))
	must(t, os.WriteFile(d.path("note"), bytes.Replace(note, []byte(":12"), []byte(":13"), 1), 0o600))
	if err := d.ReadNote("note", new(int)); !errors.Is(err, ErrDamaged) {
		t.Errorf("a note with a bit flipped: %v", err)
	}
}

func TestEvenTheFirstEntryOfARestoredLedgerOutranksOlderLogs(t *testing.T) {
	d := Folder(t.TempDir())
	founders := recovery.Members{{ID: 1, Peer: recovery.Peer{Name: "a"}}}
	must(t, errors.Join(d.Open(), d.FoundInTerm(founders, "a", recovery.FirstTerm(2))))
	c, err := d.Load()
	must(t, err)
	if old := (recovery.Position{Term: recovery.FirstTerm(2) - 1, Index: 900}); !c.Log.Last().After(old) {
		t.Errorf("promise 10: the restored log ends at %v, and gives way to one that ends at %v", c.Log.Last(), old)
	}
}

func TestLogsAreSetAsideWithinABound(t *testing.T) {
	d := Folder(t.TempDir())
	founders := recovery.Members{{ID: 1, Peer: recovery.Peer{Name: "a"}}}
	must(t, d.Open())
	for range MaxContradicted {
		// A second attempt, which finds the others further on, must not undo the first one's verdict.
		must(t, errors.Join(d.Found(founders, "a"), d.KeepAsContradicted(), d.KeepAsPrevious(), d.RemoveLog()))
		must(t, errors.Join(d.Found(founders, "a"), d.KeepAsPrevious(), d.RemoveLog()))
	}
	if must(t, d.Found(founders, "a")); d.KeepAsContradicted() == nil {
		t.Error("there is no bound")
	}
	kept, _ := filepath.Glob(d.path(contradictedPrefix + "*"))
	if len(kept) != MaxContradicted {
		t.Errorf("%d contradicted logs are left", len(kept))
	}
	for _, dir := range append(kept, d.path(previousDir)) {
		if c, err := load(dir); err != nil || c.Log.Last() != recovery.Genesis {
			t.Errorf("%s is not whole: %v", dir, err)
		}
	}
}
