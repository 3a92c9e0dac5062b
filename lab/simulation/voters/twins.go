package voters

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// RunTwins starts node a on a second machine, with an empty disk or a copy, while the first goes on.
// Its address leads each caller now to one, and now to the other. No other disk is lost.
func RunTwins(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.callsTwin, w.takings = map[*node]bool{}, map[uint64]*process{}
		w.found(pick(w, 3, 3, 3, 5))
		w.wait(8 * time.Second)
		a := w.nodes[0]
		w.twin = &node{w: w, Peer: a.Peer, disk: pick(w, disk{}, a.diskNow())}
		w.twin.start()
		w.strikeTwins()
		w.runUntil(faultsFor, func() bool { return false })
		w.twin.dead, w.twin.process, w.noRaft = true, nil, nil
		clear(w.callsTwin)
		w.healAll()
		w.mustRecover(faultsFor)
	})
}

func (w *world) strikeTwins() {
	if w.calm {
		return
	}
	w.after(w.upTo(pick(w, 100*time.Millisecond, time.Second, 4*time.Second)), w.strikeTwins)
	all := append(slices.Clone(w.nodes), w.twin)
	w.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	switch w.IntN(8) {
	case 0, 1:
		w.restart(all[:1+w.IntN(len(all))]...)
	case 2, 3:
		w.note("move the address", nil)
		toTwin, isSplit := w.oneIn(2), w.oneIn(2)
		for _, n := range all {
			w.callsTwin[n] = toTwin != (isSplit && w.oneIn(2))
		}
	case 4: // Each machine of a is on its own side, and its address leads there.
		w.note("split the twins", nil)
		for _, n := range all {
			w.callsTwin[n] = n == w.twin || n != w.nodes[0] && w.oneIn(2)
		}
		for _, from := range all {
			for _, to := range all {
				w.cut[[2]*node{from, to}] = w.callsTwin[from] != w.callsTwin[to]
			}
		}
	case 5:
		w.noRaft = all[0]
	default:
		w.noRaft = nil
		clear(w.cut)
	}
}

func (w *world) route(from, to *node) *node {
	if w.twin != nil && to.Name == w.twin.Name && w.callsTwin[from] {
		return w.twin
	}
	return to
}

// noteTaking makes the last write the entry by which a process takes its vote, as in etcdfiles/takings.go.
func (w *world) noteTaking(p *process) {
	if w.twin != nil && p.Name == w.twin.Name {
		w.takings[w.nextID] = p
	}
}

func writesOf(applied []uint64, entries []*raftpb.Entry) []uint64 {
	writes := slices.Clone(applied)
	for _, e := range entries {
		if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
			writes = append(writes, writeIn(e))
		}
	}
	return writes
}

func (s *server) stampFor(to *node, m *raftpb.Message) []uint64 {
	leading := []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}
	if s.w.twin == nil || to.Name != s.w.twin.Name || !slices.Contains(leading, m.GetType()) {
		return nil
	}
	return writesOf(s.db.writes, s.log().Entries)
}

// isTaken reports whether the last taking among some writes is another process's, and is not among those known.
func (w *world) isTaken(p *process, known, writes []uint64, entries []*raftpb.Entry) bool {
	if w.twin == nil || p.Name != w.twin.Name {
		return false
	}
	for _, write := range slices.Backward(writesOf(writes, entries)) {
		if by := w.takings[write]; by != nil {
			return by != p && !slices.Contains(known, write)
		}
	}
	return false
}
