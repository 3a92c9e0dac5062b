package etcdfiles

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// Backend stands between etcd's key-value store and its database, which
// has no checksums of its own. It gives each record a checksum, keeps the header
// up to date, and checks each record that etcd reads, whether for a client or to
// test a transaction's guard.
//
// etcd's reads cannot fail, so a damaged record is replaced by an empty one,
// after which this member's state is wrong. The damage is noted first. From then
// on the member sends nothing to clients and writes no valid header, so the wrong
// state reaches nobody.
type Backend struct {
	backend.Backend
	Server      *etcdserver.EtcdServer
	changed     func()
	start       recovery.Position                   // etcd reports a zero position until it has applied an entry
	header      Header                              // guarded by the lock of the backend's BatchTx
	membership  atomic.Pointer[recovery.Membership] // the header's, for those who must not wait for that lock
	seals       atomic.Pointer[[]string]            // likewise
	takings     atomic.Pointer[map[uint64]Taking]   // likewise
	sealed      atomic.Pointer[SealedState]         // likewise
	checker     *stampChecker
	seat        seat
	supplanted  atomic.Bool
	damage      atomic.Pointer[error]
	badLogReads atomic.Int32 // how many scrubs in a row could not read the log
}

// NewServer prepares etcd on a copy that Install has just written. It calls changed,
// which must not block, after every write to the database, on finding damage, and when it is supplanted.
func NewServer(cfg config.ServerConfig, c *Copy, tenancy Tenancy, changed func()) (*Backend, error) {
	cfg.DataDir = c.dataDir()
	srv, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	b := &Backend{Backend: srv.Backend(), Server: srv, changed: changed, start: c.Header.At, header: c.Header}
	b.membership.Store(new(c.Header.Membership))
	b.seals.Store(new(c.Header.Seals))
	b.sealed.Store(c.Header.Sealed)
	b.seat = seat{uint64(srv.MemberID()), tenancy.Process, c.Log.Last()}
	b.guardLog(tenancy)
	b.noteTakings(c.Header)
	b.useStamps()
	if err := errors.Join(srv.KV().Restore(b), b.Damage()); err != nil {
		srv.Cleanup()
		return nil, err
	}
	return b, nil
}

// Members returns the members that etcd has applied.
func (b *Backend) Members() (members recovery.Members) {
	for _, m := range b.Server.Cluster().Members() {
		members = append(members, recovery.MemberOf(m))
	}
	return members.Sorted()
}

// Membership is Members as of an applied entry. A barrier, which updates the header, comes before every change.
func (b *Backend) Membership(at recovery.Position) recovery.Membership {
	m := b.membership.Load().With(b.Members())
	m.At = at
	return m
}

// Applied is the last entry that could have changed a record. etcd may still be applying it.
func (b *Backend) Applied() recovery.Position { return b.membership.Load().At }

// Damage returns the first damage that was found.
func (b *Backend) Damage() error {
	if found := b.damage.Load(); found != nil {
		return *found
	}
	return nil
}

func (b *Backend) setDamage(err error) {
	b.damage.CompareAndSwap(nil, &err)
	b.changed()
}

// Send writes a copy of all that etcd has applied, for Folder.Receive. With
// entries, it includes those that are not applied yet.
func (b *Backend) Send(w io.Writer, entries bool) (err error) {
	tx := b.Backend.BatchTx()
	tx.LockOutsideApply()
	applied := b.header.At
	tx.Unlock()
	db := b.Snapshot() // This commits first.
	defer db.Close()
	var log recovery.Log
	if entries {
		log, err = b.Log(applied)
		if err != nil {
			return err
		}
	}
	return send(w, log, db)
}

// Log reads the write-ahead log, from no later than the entry at p.
func (b *Backend) Log(p recovery.Position) (recovery.Log, error) {
	return readWAL(b.Server.Cfg.WALDir(), p)
}

// LastLogged is the last entry that the member has written to its log. It comes from
// Raft's memory and not from the disk.
func (b *Backend) LastLogged() recovery.Position {
	storage := b.raftStorage()
	index, _ := storage.LastIndex() // Neither can fail for the last entry in memory.
	term, _ := storage.Term(index)
	return recovery.Position{Term: term, Index: index}
}

// HasLogged reports whether the member has written a certain entry to its log.
func (b *Backend) HasLogged(p recovery.Position) bool {
	term, err := b.raftStorage().Term(p.Index)
	return err == nil && term == p.Term || errors.Is(err, raft.ErrCompacted)
}

// ReadTx is how etcd reads its database.
func (b *Backend) ReadTx() backend.ReadTx { return checkedReadTx{b.Backend.ReadTx(), b} }

// ConcurrentReadTx is like ReadTx.
func (b *Backend) ConcurrentReadTx() backend.ReadTx {
	return checkedReadTx{b.Backend.ConcurrentReadTx(), b}
}

// BatchTx is how etcd writes its database.
func (b *Backend) BatchTx() backend.BatchTx { return checkedBatchTx{b.Backend.BatchTx(), b} }

// read is UnsafeRange with the records checked and their checksums removed.
func (b *Backend) read(
	tx backend.UnsafeReader, bucket backend.Bucket, key, end []byte, limit int64,
) (keys, values [][]byte) {
	if bucket.ID() != schema.Key.ID() {
		return tx.UnsafeRange(bucket, key, end, limit)
	}
	err := survivingFaults(func() (err error) {
		keys, values = tx.UnsafeRange(bucket, key, end, limit)
		if end == nil && len(keys) != 1 {
			return damaged("a record is missing")
		}
		for i := 0; err == nil && i < len(keys); i++ {
			values[i], _, err = checkRecord(keys[i], values[i])
		}
		if err == nil && end != nil && limit == 0 {
			return checkNoGaps(keys)
		}
		return err
	})
	if err == nil {
		return keys, values
	}
	b.setDamage(err)
	if end == nil {
		return [][]byte{key}, [][]byte{nil}
	}
	return nil, nil
}

// checkNoGaps checks the history that a watcher catches up on. The changes of
// one transaction are numbered from zero, so a gap is a lost record. The loss of
// a transaction's last change is noticed by package ledger.
func checkNoGaps(keys [][]byte) error {
	var last mvcc.Revision
	for _, key := range keys {
		r := mvcc.BytesToRev(key)
		if r.Sub > 0 && r != (mvcc.Revision{Main: last.Main, Sub: last.Sub + 1}) {
			return damaged("a record is missing from the history")
		}
		last = r
	}
	return nil
}

// Scrub checks the whole database and log, and so finds damage that nobody reads.
// applied is the latest entry applied, which etcd has already logged. The
// error is for files that could not be read at all.
func (b *Backend) Scrub(applied recovery.Position) error {
	dbErr := b.scrubDB()
	log, logErr := b.Log(applied)
	if logErr == nil && log.Last().Index < applied.Index {
		logErr = damaged("the write-ahead log has lost its end")
	}
	// etcd is appending to the log and deleting its old files, so one bad reading
	// proves nothing. A sound voter that stopped could take the quorum with it.
	const proof = 3
	if logErr == nil {
		b.badLogReads.Store(0)
	} else if b.badLogReads.Add(1) < proof {
		logErr = nil
	}
	err := errors.Join(dbErr, logErr)
	if errors.Is(err, ErrDamaged) {
		b.setDamage(err)
		return nil
	}
	return err
}

// scrubDB reads the file as of the last commit. A range read through etcd will
// not do, since that can return a record twice, from its buffer and from the file.
func (b *Backend) scrubDB() error {
	f, err := os.Open(b.Server.Cfg.BackendPath())
	if err != nil {
		return err
	}
	defer f.Close()
	// No commit happens under the lock, and the open read keeps later commits from
	// reusing the pages of this one.
	lock := b.Backend.BatchTx()
	lock.LockOutsideApply()
	pin := b.Backend.ConcurrentReadTx()
	defer pin.RUnlock()
	file, err := openBolt(f)
	lock.Unlock()
	if err == nil {
		_, err = file.readRecords(ignoreRecord)
	}
	return err
}

// survivingFaults runs a read of the mapped database. On a damaged page bbolt
// may panic, or point outside the mapping.
func survivingFaults(read func() error) (err error) {
	defer recoverAsDamage(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	return read()
}

type checkedReadTx struct {
	backend.ReadTx
	b *Backend
}

func (tx checkedReadTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.b.read(tx.ReadTx, bucket, key, end, limit)
}

type checkedBatchTx struct {
	backend.BatchTx
	b *Backend
}

// applying is the entry after etcd's applied index. It has the term of the one
// before, since a term starts with an empty entry.
func (b *Backend) applying() recovery.Position {
	return recovery.Position{
		Term: max(b.start.Term, b.Server.Term()), Index: max(b.start.Index, b.Server.AppliedIndex()) + 1,
	}
}

// LockInsideApply is called while etcd applies an entry. Members, alarms and
// takings change only on this same goroutine.
func (tx checkedBatchTx) LockInsideApply() {
	srv := tx.b.Server
	members := tx.b.Members()
	var alarms [][]byte
	for _, alarm := range srv.Alarms() {
		data, _ := proto.Marshal(alarm) // It is two numbers.
		alarms = append(alarms, data)
	}
	version := srv.ClusterVersion()

	tx.BatchTx.LockInsideApply()
	s := tx.b.header.withMembers(members)
	s.At, s.Alarms, s.Takings = tx.b.applying(), alarms, tx.b.Takings()
	if version != nil {
		s.Version = version.String()
	}
	tx.b.header = s
	tx.b.membership.Store(new(s.Membership))
}

// Unlock writes the header. bbolt commits only between an Unlock and a Lock.
func (tx checkedBatchTx) Unlock() {
	line := encodeChecked(tx.b.header)
	if tx.b.Damage() != nil {
		line = []byte("damaged")
	}
	tx.BatchTx.UnsafePut(schema.Meta, headerKey, line)
	tx.BatchTx.Unlock()
	tx.b.changed()
}

func (tx checkedBatchTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.b.read(tx.BatchTx, bucket, key, end, limit)
}

// UnsafeSeqPut is how etcd writes every record.
func (tx checkedBatchTx) UnsafeSeqPut(bucket backend.Bucket, key, record []byte) {
	stored, checksum := appendChecksum(key, record)
	tx.b.header.Records.add(checksum)
	tx.b.noteSeal(record)
	tx.b.notePair(record)
	tx.BatchTx.UnsafeSeqPut(bucket, key, stored)
}

// UnsafePut is how etcd notes a compaction.
func (tx checkedBatchTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	if bytes.Equal(key, schema.ScheduledCompactKeyName) {
		tx.b.header.Compacted = mvcc.BytesToRev(value).Main
	}
	tx.BatchTx.UnsafePut(bucket, key, value)
}

// UnsafeDelete is how a compaction removes a record.
func (tx checkedBatchTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	_, records := tx.UnsafeRange(bucket, key, nil, 0)
	tx.b.header.Records.remove(recordChecksum(key, records[0]))
	tx.BatchTx.UnsafeDelete(bucket, key)
}
