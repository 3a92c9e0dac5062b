package etcdfiles

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"
)

// Records returns the value of every key in the copy's database. It leaves out the entries of the log.
func (c *Copy) Records() (map[string][]byte, error) {
	values := map[string][]byte{}
	_, err := readDB(c.db, func(revision, stored []byte) error {
		var kv mvccpb.KeyValue
		err := proto.Unmarshal(stored[:len(stored)-checksumSize], &kv)
		if values[string(kv.Key)] = kv.Value; mvcc.IsTombstone(revision) {
			delete(values, string(kv.Key))
		}
		return err
	})
	return values, err
}
