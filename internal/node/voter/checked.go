package voter

import (
	"bytes"
	"errors"
	"os"
	"runtime/debug"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// checkedBackend stands between etcd's key-value store and its database, which
// has no checksums of its own. It gives each record a checksum, keeps the seal
// up to date, and checks each record that etcd reads, whether for a client or to
// test a transaction's guard.
//
// etcd's reads cannot fail, so a damaged record is replaced by an empty one,
// after which this member's state is wrong. The damage is noted first. From then
// on the member sends nothing to clients and writes no valid seal, so the wrong
// state reaches nobody.
type checkedBackend struct {
	backend.Backend
	srv    *etcdserver.EtcdServer
	start  position // etcd reports a zero position until it has applied an entry
	seal   seal     // guarded by the lock of the backend's BatchTx
	damage atomic.Pointer[error]
}

// newCheckedServer prepares etcd on a database that writeDB made with this seal.
func newCheckedServer(cfg config.ServerConfig, s seal) (*checkedBackend, error) {
	srv, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	b := &checkedBackend{Backend: srv.Backend(), srv: srv, start: s.At, seal: s}
	if err := errors.Join(srv.KV().Restore(b), b.err()); err != nil {
		srv.Cleanup()
		return nil, err
	}
	return b, nil
}

// err returns the first damage that was found.
func (b *checkedBackend) err() error {
	if found := b.damage.Load(); found != nil {
		return *found
	}
	return nil
}

func (b *checkedBackend) condemn(err error) { b.damage.CompareAndSwap(nil, &err) }

// position is that of the seal.
func (b *checkedBackend) position() position {
	tx := b.Backend.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	return b.seal.At
}

func (b *checkedBackend) ReadTx() backend.ReadTx { return checkedReadTx{b.Backend.ReadTx(), b} }

func (b *checkedBackend) ConcurrentReadTx() backend.ReadTx {
	return checkedReadTx{b.Backend.ConcurrentReadTx(), b}
}

func (b *checkedBackend) BatchTx() backend.BatchTx { return checkedBatchTx{b.Backend.BatchTx(), b} }

// read is UnsafeRange with the records checked and their checksums removed.
func (b *checkedBackend) read(tx backend.UnsafeReader, bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if bucket.ID() != schema.Key.ID() {
		return tx.UnsafeRange(bucket, key, end, limit)
	}
	err := survivingFaults(func() (err error) {
		if keys, values = tx.UnsafeRange(bucket, key, end, limit); end == nil && len(keys) != 1 {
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
	if b.condemn(err); end == nil {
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

// scrub checks the whole database, and so finds damage that nobody reads. It
// reads the file as of the last commit. A range read through etcd will not do,
// since that can return a record twice, from its buffer and from the file.
func (b *checkedBackend) scrub() {
	f, err := os.Open(b.srv.Cfg.BackendPath())
	if err != nil {
		return // The next scrub tries again.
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
		_, err = file.readRecords(func(_, _ []byte) error { return nil })
	}
	if errors.Is(err, errDamaged) {
		b.condemn(err)
	}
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
	b *checkedBackend
}

func (tx checkedReadTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.b.read(tx.ReadTx, bucket, key, end, limit)
}

type checkedBatchTx struct {
	backend.BatchTx
	b *checkedBackend
}

// LockInsideApply is called while etcd applies the entry after its applied
// index. The entry has the term of the one before, since a term starts with an
// empty entry. Members and alarms change only on this same goroutine.
func (tx checkedBatchTx) LockInsideApply() {
	srv := tx.b.srv
	members := seatsOf(srv)
	var alarms [][]byte
	for _, alarm := range srv.Alarms() {
		data, _ := proto.Marshal(alarm) // It is two numbers.
		alarms = append(alarms, data)
	}
	version := srv.ClusterVersion()

	tx.BatchTx.LockInsideApply()
	s := tx.b.seal.withSeats(members)
	s.At = position{max(tx.b.start.Term, srv.Term()), max(tx.b.start.Index, srv.AppliedIndex()) + 1}
	if s.Alarms = alarms; version != nil {
		s.Version = version.String()
	}
	tx.b.seal = s
}

// Unlock writes the seal. bbolt commits only between an Unlock and a Lock.
func (tx checkedBatchTx) Unlock() {
	line := encodeChecked(tx.b.seal)
	if tx.b.err() != nil {
		line = []byte("damaged")
	}
	tx.BatchTx.UnsafePut(schema.Meta, sealKey, line)
	tx.BatchTx.Unlock()
}

func (tx checkedBatchTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.b.read(tx.BatchTx, bucket, key, end, limit)
}

// UnsafeSeqPut is how etcd writes every record.
func (tx checkedBatchTx) UnsafeSeqPut(bucket backend.Bucket, key, record []byte) {
	stored, checksum := appendChecksum(key, record)
	tx.b.seal.Records.add(checksum)
	tx.BatchTx.UnsafeSeqPut(bucket, key, stored)
}

// UnsafePut is how etcd notes a compaction.
func (tx checkedBatchTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	if bytes.Equal(key, schema.ScheduledCompactKeyName) {
		tx.b.seal.Compacted = mvcc.BytesToRev(value).Main
	}
	tx.BatchTx.UnsafePut(bucket, key, value)
}

// UnsafeDelete is how a compaction removes a record.
func (tx checkedBatchTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	_, records := tx.UnsafeRange(bucket, key, nil, 0)
	tx.b.seal.Records.remove(recordChecksum(key, records[0]))
	tx.BatchTx.UnsafeDelete(bucket, key)
}
