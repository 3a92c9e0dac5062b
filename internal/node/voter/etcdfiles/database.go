package etcdfiles

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// readDB checks every record of a database that etcd is not using, shows each
// to visit, and returns the header. The records can be trusted only if it succeeds.
func readDB(path string, visit func(key, stored []byte) error) (Header, error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Header{}, damaged("the database is missing")
	} else if err != nil {
		return Header{}, err
	}
	defer f.Close()
	file, err := openBolt(f)
	if err != nil {
		return Header{}, err
	}
	return file.readRecords(visit)
}

func checkDB(path string) (Header, error) { return readDB(path, ignoreRecord) }

func ignoreRecord(_, _ []byte) error { return nil }

func (f *boltFile) readRecords(visit func(key, stored []byte) error) (h Header, err error) {
	var line, last []byte
	err = f.forEach(schema.Meta.Name(), func(key, value []byte) error {
		if bytes.Equal(key, headerKey) {
			line = value
		}
		return nil
	})
	if err := cmp.Or(err, decodeChecked("the database's header", line, &h)); err != nil {
		return Header{}, err
	}
	var seen digest
	err = f.forEach(schema.Key.Name(), func(key, stored []byte) error {
		_, checksum, err := checkRecord(key, stored)
		if err != nil {
			return err
		} else if bytes.Compare(key, last) <= 0 {
			return damaged("the records are out of order")
		}
		last = key
		seen.add(checksum)
		return visit(key, stored)
	})
	if err == nil && seen != h.Records {
		err = damaged("the %d records are not the %d that were written", seen.Count, h.Records.Count)
	}
	return h, err
}

// writeDB builds a new database from a header and the checked records of source,
// which is empty for a new ledger. etcd only ever starts on such a file, so no
// byte without a checksum is carried from one run or one voter to the next. The
// caller syncs it.
func writeDB(path, source string, h Header) error {
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true, NoFreelistSync: true})
	if err != nil {
		return err
	}
	w := &dbWriter{db: db}
	w.putHeader(h)
	if source != "" {
		_, err = readDB(source, func(key, stored []byte) error {
			w.put(schema.Key, key, stored)
			return w.err
		})
	}
	w.commit()
	return errors.Join(err, w.err, db.Close())
}

// dbWriter commits every few megabytes, because bbolt keeps a transaction in
// memory. It does nothing after its first error.
type dbWriter struct {
	db      *bolt.DB
	tx      *bolt.Tx
	pending int
	err     error
}

func (w *dbWriter) put(bucket backend.Bucket, key, value []byte) {
	const batchBytes = 8 << 20
	if w.err == nil && w.tx == nil {
		w.tx, w.err = w.db.Begin(true)
	}
	if w.err != nil {
		return
	}
	var b *bolt.Bucket
	b, w.err = w.tx.CreateBucketIfNotExists(bucket.Name())
	if w.err == nil {
		b.FillPercent = 0.9
		w.err = b.Put(key, value)
	}
	w.pending += len(value)
	if w.pending > batchBytes {
		w.commit()
	}
}

func (w *dbWriter) commit() {
	if w.tx != nil {
		w.err = errors.Join(w.err, w.tx.Commit())
	}
	w.tx, w.pending = nil, 0
}

// putHeader writes the header, and what it says in the form that etcd reads.
func (w *dbWriter) putHeader(h Header) {
	putJSON := func(bucket backend.Bucket, key []byte, value any) {
		data, err := json.Marshal(value)
		w.err = errors.Join(w.err, err)
		w.put(bucket, key, data)
	}
	w.put(schema.Meta, headerKey, encodeChecked(h))
	w.put(schema.Meta, schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, h.At.Term))
	w.put(schema.Meta, schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, h.At.Index))
	putJSON(schema.Meta, schema.MetaConfStateName, h.Members.ConfState())
	if h.Compacted > 0 {
		// An interrupted compaction counts as finished. The next one removes what it left.
		revision := mvcc.RevToBytes(mvcc.Revision{Main: h.Compacted}, mvcc.NewRevBytes())
		w.put(schema.Meta, schema.ScheduledCompactKeyName, revision)
		w.put(schema.Meta, schema.FinishedCompactKeyName, revision)
	}
	if h.Version != "" {
		w.put(schema.Cluster, schema.ClusterClusterVersionKeyName, []byte(h.Version))
	}
	for _, member := range h.Members {
		putJSON(schema.Members, []byte(types.ID(member.ID).String()), member.Etcd())
	}
	for _, id := range h.Removed {
		w.put(schema.MembersRemoved, []byte(types.ID(id).String()), []byte("removed"))
	}
	for _, alarm := range h.Alarms {
		w.put(schema.Alarm, alarm, nil)
	}
}
