package recovery

import (
	"encoding/json"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Log is what a write-ahead log holds: the entries that follow Base.
type Log struct {
	Base    Position
	Entries []*raftpb.Entry
	Term    uint64 // the highest term seen, which may have no entries
	Commit  uint64
	// Cluster is the id with which etcd is to start on this log. It is never read from a disk: see clusters.go.
	Cluster uint64 `json:"-"`
}

func positionOf(e *raftpb.Entry) Position { return Position{e.GetTerm(), e.GetIndex()} }

// Last is the position of the last entry.
func (l Log) Last() Position {
	if len(l.Entries) == 0 {
		return l.Base
	}
	return positionOf(l.Entries[len(l.Entries)-1])
}

// Committed is the position of the last entry that is known to be committed.
func (l Log) Committed() Position {
	if i := slices.IndexFunc(l.Entries, func(e *raftpb.Entry) bool { return e.GetIndex() == l.Commit }); i >= 0 {
		return positionOf(l.Entries[i])
	}
	return l.Base
}

// From returns the part of l that continues a database applied up to p. That
// is nothing if l ends before p, starts after it or disagrees with it.
func (l Log) From(p Position) Log {
	rest := Log{Base: p, Term: max(l.Term, p.Term)}
	at := slices.IndexFunc(l.Entries, func(e *raftpb.Entry) bool { return positionOf(e) == p })
	if at >= 0 || l.Base == p {
		rest.Entries = l.Entries[at+1:]
	}
	rest.Commit = max(p.Index, min(l.Commit, rest.Last().Index))
	return rest
}

// Summary is what voters compare of their logs.
type Summary struct {
	Last    Position
	Term    uint64
	Members Members // every member that the log has, or would have once committed
	// Unsettled says that a leader may have counted one voter fewer: the last change of
	// the voters was a promotion, or a removal is under way. Four voters are settled once they are Paired.
	// Two never are, since an override may have made them.
	Unsettled bool   `json:",omitempty"`
	Origin    uint64 `json:",omitempty"` // see Membership
	Paired    bool   `json:",omitempty"` // likewise, of two voters, unless the log has a later change of them
}

// Summarize adds the log's changes of membership to those already applied. A
// change that may not be committed counts in the way that asks for more voters:
// a promotion has happened, and a removal has not.
func (l Log) Summarize(applied Membership) *Summary {
	members, areTwo := slices.Clone(applied.Members), len(applied.Members.Voters()) == 2
	unsettled, paired := applied.Grown && (areTwo || !applied.Paired), applied.Paired && areTwo
	for _, e := range l.Entries {
		var change raftpb.ConfChange
		if e.GetIndex() <= applied.At.Index || e.GetType() != raftpb.EntryConfChange ||
			proto.Unmarshal(e.Data, &change) != nil {
			continue
		}
		var detail membership.ConfigChangeContext
		kind, i := change.GetType(), members.Index(change.GetNodeId())
		if kind == raftpb.ConfChangeAddNode || kind == raftpb.ConfChangeRemoveNode && i >= 0 && !members[i].Learner {
			paired = false
		}
		switch {
		case kind == raftpb.ConfChangeRemoveNode && i >= 0 && e.GetIndex() <= l.Commit:
			unsettled = unsettled && members[i].Learner
			members = slices.Delete(members, i, i+1)
		case kind == raftpb.ConfChangeRemoveNode && i >= 0:
			unsettled = unsettled || !members[i].Learner
		case kind == raftpb.ConfChangeAddNode && i >= 0:
			members[i].Learner, unsettled = false, true
		case kind == raftpb.ConfChangeAddLearnerNode && i < 0 && json.Unmarshal(change.Context, &detail) == nil:
			members = append(members, MemberOf(&detail.Member))
		}
	}
	return &Summary{l.Last(), l.Term, members.Sorted(), unsettled, applied.Origin, paired}
}

// after orders logs as Raft does, and the founders' first logs by their origins.
func (s *Summary) after(other *Summary) bool {
	return s.Last.After(other.Last) || s.Last == other.Last && s.Origin > other.Origin
}

// isOfLedger reports whether the log is, or is the beginning of, the ledger with that origin.
// A new cluster's first entry holds nothing, so every founder's begins every such ledger.
func (s *Summary) isOfLedger(origin uint64) bool { return s.Origin == origin || s.Last == Genesis }

// end is where the log ends, and in which ledger.
func (s *Summary) end() Membership { return Membership{At: s.Last, Origin: s.Origin} }

// ManyVoters is how many a large cluster wants.
const ManyVoters = 5

// IsSmall reports whether the log has fewer voters than that.
func (s *Summary) IsSmall() bool { return len(s.Members.Voters()) < ManyVoters }

// FewestToCommit is how few of the voters may have committed an entry that this log lacks.
func (s *Summary) FewestToCommit() int {
	voters := len(s.Members.Voters())
	if s.Unsettled {
		voters--
	}
	return voters/2 + 1
}

// ConfState returns the members as Raft describes them.
func (ms Members) ConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, m := range ms {
		if m.Learner {
			state.Learners = append(state.Learners, m.ID)
		} else {
			state.Voters = append(state.Voters, m.ID)
		}
	}
	return state
}
