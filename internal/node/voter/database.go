package voter

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// inspectDB reads a whole etcd database, so that damage shows here and not as a
// crash of etcd, and returns how far it has been applied.
func inspectDB(path string) (r roster, err error) {
	defer recoverAs(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return roster{}, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		if err := checkRecords(tx); err != nil {
			return err
		}
		meta := tx.Bucket(schema.Meta.Name())
		r.At.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		r.At.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		return tx.Bucket(schema.Members.Name()).ForEach(func(_, value []byte) error {
			var m membership.Member
			err := json.Unmarshal(value, &m)
			r.Seats = append(r.Seats, seatOf(&m))
			return err
		})
	})
	r.Seats = r.Seats.sorted()
	return r, err
}

func checkRecords(tx *bolt.Tx) error {
	return tx.ForEach(func(name []byte, b *bolt.Bucket) error {
		var previous string
		return b.ForEach(func(key, value []byte) error {
			if string(key) <= previous {
				return fmt.Errorf("the keys of bucket %q are out of order", name)
			}
			previous = string(key)
			if string(name) != string(schema.Key.Name()) {
				return nil
			}
			return proto.Unmarshal(value, &mvccpb.KeyValue{})
		})
	})
}

// editDB opens or creates a database that etcd is not using.
func editDB(path string, edit func(backend.Backend)) (err error) {
	defer recoverAs(&err) // etcd's storage reports errors through its logger
	cfg := backend.DefaultBackendConfig(panicLogger())
	cfg.Path, cfg.MmapSize = path, 0
	be := backend.New(cfg)
	defer func() { err = errors.Join(err, be.Close()) }()
	edit(be)
	return nil
}

// reseat makes r the database's membership and position, and bans the members
// that it had before.
func reseat(path string, r roster) error {
	return editDB(path, func(be backend.Backend) {
		members := schema.NewMembershipBackend(panicLogger(), be)
		members.MustCreateBackendBuckets()
		old, _ := members.MustReadMembersFromBackend()
		for id := range old {
			members.MustDeleteMemberFromBackend(types.ID(id))
		}
		for _, s := range r.Seats {
			members.MustSaveMemberToBackend(new(s.member()))
		}
		tx := be.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		schema.UnsafeCreateMetaBucket(tx)
		schema.UnsafeUpdateConsistentIndexForce(tx, r.At.Index, r.At.Term)
		schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), tx, confState(r.Seats))
	})
}
