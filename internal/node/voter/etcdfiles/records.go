package etcdfiles

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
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

// EachValue visits the Records, and each value that a transaction in the log writes if its guards hold.
func (c *Copy) EachValue(visit func(key string, value []byte)) error {
	records, err := c.Records()
	for key, value := range records {
		visit(key, value)
	}
	for _, e := range c.Log.Entries {
		var request pb.InternalRaftRequest
		if e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.Data, &request) != nil {
			continue
		}
		for _, op := range request.GetTxn().GetSuccess() {
			if put := op.GetRequestPut(); put != nil {
				visit(string(put.Key), put.Value)
			}
		}
	}
	return err
}
