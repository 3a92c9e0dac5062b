package etcdfiles

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// PairKey is where a leader writes its Membership.NewPair.
const PairKey = "sealedsum/pair"

var pairRecord = recordOf(PairKey)

// notePair is shown every record that etcd writes.
func (b *Backend) notePair(record []byte) {
	var kv mvccpb.KeyValue
	if bytes.HasPrefix(record, pairRecord) && proto.Unmarshal(record, &kv) == nil &&
		len(kv.Value) > 0 && string(kv.Value) == b.header.NewPair() {
		b.header.Paired = true
		b.membership.Store(new(b.header.Membership))
	}
}
