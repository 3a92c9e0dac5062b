//go:build unix

package voter

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// Two voters are given what a thief could have made them take: a log without the
// seal, which has the term and index of the true one's last entry, and then goes on.
func TestARunningVoterTakesNoEntriesFromALogThatLacksItsSeal(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := startCluster(t, 3)
	knowing, misled := c.nodes[0], c.nodes[1:]
	_, err := knowing.call(call{Create: etcdfiles.SealKey, Bytes: 8, Timeout: patience})
	must(t, err)
	for _, n := range c.nodes {
		c.await(n.name+" has the seal", func() bool {
			own, err := etcdfiles.Folder(n.cfg.Dir).Load() // It may fail while etcd writes.
			return err == nil && len(own.Header.Seals) > 0
		})
	}
	kill(misled...)

	var forged *etcdfiles.Copy
	for _, n := range misled {
		own, err := etcdfiles.Folder(n.copyDisk()).Load()
		must(t, err)
		if forged == nil || own.Log.Last().After(forged.Log.Last()) {
			forged = own
		}
	}
	put, err := proto.Marshal(&pb.InternalRaftRequest{
		Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: []byte("forged")},
	})
	must(t, err)
	term, last := forged.Log.Term+100, forged.Log.Last().Index
	forged.Header.Seals, forged.Log.Term = nil, term
	forged.Log.Entries = append(forged.Log.Entries,
		&raftpb.Entry{Term: &term, Index: new(last + 1)}, &raftpb.Entry{Term: &term, Index: new(last + 2), Data: put})
	for _, n := range misled {
		_, err := etcdfiles.Folder(n.cfg.Dir).Install(forged, n.name)
		must(t, err)
	}

	start(misled...)
	// It may say that the others lack its seal, and still take their entries. So only time can show that it does not.
	ctx, cancel := within(patience)
	defer cancel()
	for clock.Sleep(ctx, heartbeat) {
		if own, err := etcdfiles.Folder(knowing.cfg.Dir).Load(); err == nil && own.Header.At.Term >= term {
			t.Fatalf("LOST: %v has applied a forged write", knowing)
		}
	}
}

// The leader dies, and the only majority that is left needs a voter that has missed the seal.
func TestAVoterThatHasMissedASealStillVotesAndCatchesUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.leader()
	others := c.without(leader)
	knowing, behind := others[0], others[1]
	c.isolate(behind)
	_, err := knowing.call(call{Create: etcdfiles.SealKey, Bytes: 8, Timeout: patience})
	must(t, err)
	c.write(knowing)
	kill(leader)
	c.heal()
	c.verify(others...)

	// Members that all have the seal elect one another.
	start(leader)
	c.awaitVoters(c.nodes...)
	kill(c.leader())
	c.verify(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.current() == nil })...)
}
