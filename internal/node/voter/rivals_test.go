package voter

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// Bug 198. The node stopped before its database had applied any entry. It hears of another founding
// before it has read its disk, and again afterwards.
func TestANodeWhoseLogIsInUseRemembersNoOtherFounding(t *testing.T) {
	d := &directory{conn: etcdconn.New(nil), changed: func() {}, self: Peer{ClientURL: "https://127.0.0.1:1"}}
	defer d.conn.Close()
	own := &etcdfiles.Copy{Log: recovery.Log{Base: recovery.Genesis}}
	own.Header.Membership = recovery.Membership{At: recovery.Genesis, Origin: 1}
	own.Log.Entries = []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}}
	other := recovery.Membership{At: recovery.Position{Term: 5, Index: 9}, Origin: 3}
	d.adopt(other, false)
	d.adoptOwn(own)
	d.adopt(other, false)
	if known, _ := d.membership(); known.Origin != own.Header.Origin {
		t.Errorf("it remembers %+v, and would object to its own log", known)
	}
}
