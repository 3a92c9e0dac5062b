package etcdfiles

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// noCluster is the id in a log on which no member will talk to another, such as a founder's first.
const noCluster = 0x5ea1ed

func init() {
	// etcd keeps several segments and allocates each in full. At its default
	// of 64 MB they would outweigh the ledger.
	wal.SegmentSizeBytes = 8 << 20
}

// readWAL returns a log that reaches back to the entry at p, if it has that. It
// tolerates a torn last record, and may run while etcd appends.
func readWAL(dir string, p recovery.Position) (l recovery.Log, err error) {
	defer recoverAsDamage(&err) // The decoder panics on some damage.
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return recovery.Log{}, walError(err)
	}
	// It starts no earlier than it must, because etcd deletes the older files.
	base := &walpb.Snapshot{Index: new(p.Index - 1), Term: new(uint64(0))}
	for _, s := range snapshots {
		if s.GetIndex() == p.Index || s.GetIndex() == p.Index-1 {
			base = s
		}
	}
	w, err := wal.OpenForRead(zap.NewNop(), dir, base)
	if err != nil {
		return recovery.Log{}, walError(err)
	}
	defer w.Close()
	_, state, entries, err := w.ReadAll()
	if err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) {
		return recovery.Log{}, walError(err)
	}
	l = recovery.Log{
		Base:   recovery.Position{Term: base.GetTerm(), Index: base.GetIndex()},
		Term:   state.GetTerm(),
		Commit: state.GetCommit(),
	}
	// etcd's checksum leaves out a record's type, so one flipped bit can turn a vote
	// into an entry whose term is a member's ID. That log would pass for the newest.
	// A real entry is acknowledged only after its term has been recorded.
	for _, e := range entries {
		if e.GetTerm() < max(l.Last().Term, 1) || e.GetTerm() > l.Term {
			break
		}
		l.Entries = append(l.Entries, e)
	}
	return l, nil
}

// walError tells a log that is damaged from one that the system could not read.
func walError(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return damaged("the write-ahead log: %v", err)
}

// writeWAL creates a durable log for member id. It records a vote for id
// itself, since the node may have voted in l.Term and must not do so again.
func writeWAL(dir string, id uint64, l recovery.Log, members recovery.Members) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: new(cmp.Or(l.Cluster, noCluster))})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), dir, metadata)
	if err != nil {
		return err
	}
	if w == nil { // etcd 3.7.5 drops the error of its last step.
		return fmt.Errorf("syncing the folder of %s: %w", dir, syscall.EIO)
	}
	err = w.SaveSnapshot(&walpb.Snapshot{Term: &l.Base.Term, Index: &l.Base.Index, ConfState: members.ConfState()})
	if err == nil {
		err = w.Save(&raftpb.HardState{Term: &l.Term, Vote: &id, Commit: &l.Commit}, l.Entries)
	}
	return errors.Join(err, w.Close())
}

func recoverAsDamage(err *error) {
	if p := recover(); p != nil {
		*err = damaged("%v", p)
	}
}
