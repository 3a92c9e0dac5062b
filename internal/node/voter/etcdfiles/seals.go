package etcdfiles

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// SealKey is where a seal is written: see seals.go in package voter. The header keeps each
// value that the key has had, so that deleting or overwriting it takes no seal away.
const SealKey = "sealedsum/seal"

const (
	// maxSeals and maxSealBytes bound the header. The oldest seal goes first.
	maxSeals     = 1024
	maxSealBytes = 40
)

var sealRecord = recordOf(SealKey)

// recordOf is how a record of a short key begins, in protobuf.
func recordOf(key string) []byte { return append([]byte{1<<3 | 2, byte(len(key))}, key...) }

// withSeal leaves the list that it is given as it is.
func withSeal(seals []string, value []byte) []string {
	if len(value) == 0 || len(value) > maxSealBytes || bytes.ContainsFunc(value, isNotPlain) {
		return seals
	}
	return append(slices.Clip(seals[max(len(seals)+1-maxSeals, 0):]), string(value))
}

// isNotPlain keeps out what would not come back from JSON as it went in.
func isNotPlain(r rune) bool { return r < ' ' || r > '~' }

// noteSeal is shown every record that etcd writes.
func (b *Backend) noteSeal(record []byte) {
	var kv mvccpb.KeyValue
	if bytes.HasPrefix(record, sealRecord) && proto.Unmarshal(record, &kv) == nil {
		seals := withSeal(b.header.Seals, kv.Value)
		b.header.Seals = seals
		b.seals.Store(&seals)
	}
}

// Seals returns the seals that etcd has applied, the oldest first.
func (b *Backend) Seals() []string { return *b.seals.Load() }

// Seals returns those of the copy's database, and of its entries up to an index.
func (c *Copy) Seals(upTo uint64) []string { return withSealsOf(c.Header.Seals, c.Log.Entries, upTo) }

func withSealsOf(seals []string, entries []*raftpb.Entry, upTo uint64) []string {
	for _, e := range entries {
		var request pb.InternalRaftRequest
		if e.GetIndex() <= upTo && e.GetType() == raftpb.EntryNormal && bytes.Contains(e.Data, sealRecord) &&
			proto.Unmarshal(e.Data, &request) == nil && string(request.GetPut().GetKey()) == SealKey {
			seals = withSeal(seals, request.Put.Value)
		}
	}
	return seals
}
