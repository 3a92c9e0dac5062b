package voter

import (
	"encoding/json"
	"errors"
	"slices"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// clusterID is the same everywhere: certificates keep federations apart.
const clusterID = 0x5ea1ed

func init() {
	// etcd keeps several segments and allocates each in full. At its default
	// of 64 MB they would outweigh the ledger.
	wal.SegmentSizeBytes = 8 << 20
}

// raftLog is what a write-ahead log holds: the entries that follow Base.
type raftLog struct {
	Base    position
	Entries []*raftpb.Entry
	Term    uint64 // the highest term seen, which may have no entries
	Commit  uint64
}

func (l raftLog) last() position {
	if len(l.Entries) == 0 {
		return l.Base
	}
	e := l.Entries[len(l.Entries)-1]
	return position{e.GetTerm(), e.GetIndex()}
}

// from returns the part of l that continues a database applied up to p. That
// is nothing if l ends before p, starts after it or disagrees with it.
func (l raftLog) from(p position) raftLog {
	rest := raftLog{Base: p, Term: max(l.Term, p.Term)}
	at := slices.IndexFunc(l.Entries, func(e *raftpb.Entry) bool { return p == position{e.GetTerm(), e.GetIndex()} })
	if at >= 0 || l.Base == p {
		rest.Entries = l.Entries[at+1:]
	}
	rest.Commit = max(p.Index, min(l.Commit, rest.last().Index))
	return rest
}

// summary is what voters compare.
type summary struct {
	Last  position
	Term  uint64
	Seats seats // every member that the log has, or would have once committed
}

// summarize counts a change of membership that may not be committed in the way
// that asks for more voters: a promotion has happened, a removal has not.
func (l raftLog) summarize(applied roster) summary {
	ss := slices.Clone(applied.Seats)
	for _, e := range l.Entries {
		var change raftpb.ConfChange
		if e.GetIndex() <= applied.At.Index || e.GetType() != raftpb.EntryConfChange || proto.Unmarshal(e.Data, &change) != nil {
			continue
		}
		i := ss.index(change.GetNodeId())
		var detail membership.ConfigChangeContext
		switch kind := change.GetType(); {
		case kind == raftpb.ConfChangeRemoveNode && i >= 0 && e.GetIndex() <= l.Commit:
			ss = slices.Delete(ss, i, i+1)
		case kind == raftpb.ConfChangeAddNode && i >= 0:
			ss[i].Learner = false
		case kind == raftpb.ConfChangeAddLearnerNode && i < 0 && json.Unmarshal(change.Context, &detail) == nil:
			ss = append(ss, seatOf(&detail.Member))
		}
	}
	return summary{Last: l.last(), Term: l.Term, Seats: ss.sorted()}
}

// readWAL returns a log that reaches back to the entry at p, if it has that. It
// tolerates a torn last record, and may run while etcd appends.
func readWAL(dir string, p position) (l raftLog, err error) {
	defer recoverAsDamage(&err) // The decoder panics on some damage.
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return raftLog{}, walError(err)
	}
	base := &walpb.Snapshot{Index: new(p.Index - 1), Term: new(uint64(0))}
	for _, s := range snapshots {
		if s.GetIndex() > 0 && s.GetIndex() <= p.Index {
			base = s
		}
	}
	w, err := wal.OpenForRead(zap.NewNop(), dir, base)
	if err != nil {
		return raftLog{}, walError(err)
	}
	defer w.Close()
	_, state, entries, err := w.ReadAll()
	if err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) {
		return raftLog{}, walError(err)
	}
	l = raftLog{Base: position{base.GetTerm(), base.GetIndex()}, Term: state.GetTerm(), Commit: state.GetCommit()}
	// etcd's checksum leaves out a record's type, so one flipped bit can turn a vote
	// into an entry whose term is a member's ID. That log would pass for the newest.
	// A real entry is acknowledged only after its term has been recorded.
	for _, e := range entries {
		if e.GetTerm() < max(l.last().Term, 1) || e.GetTerm() > l.Term {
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
func writeWAL(dir string, id uint64, l raftLog, ss seats) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: new(uint64(clusterID))})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), dir, metadata)
	if err != nil {
		return err
	}
	err = w.SaveSnapshot(&walpb.Snapshot{Term: &l.Base.Term, Index: &l.Base.Index, ConfState: confState(ss)})
	if err == nil {
		err = w.Save(&raftpb.HardState{Term: &l.Term, Vote: &id, Commit: &l.Commit}, l.Entries)
	}
	return errors.Join(err, w.Close())
}

func confState(ss seats) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, s := range ss {
		if s.Learner {
			state.Learners = append(state.Learners, s.ID)
		} else {
			state.Voters = append(state.Voters, s.ID)
		}
	}
	return state
}

func recoverAsDamage(err *error) {
	if p := recover(); p != nil {
		*err = damaged("%v", p)
	}
}
