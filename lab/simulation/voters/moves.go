package voters

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
)

// RunInterruptedMoves plays one seed in which the leader and some others restart just after the members have changed.
// One member has not heard of that. It runs on with an older list of voters, and must still make way for a new cluster.
func RunInterruptedMoves(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5, 6, 7))
		w.mustRecover(w.now)
		for range 3 {
			voters := w.settledVoters()
			if w.Violation != "" {
				return
			}
			w.calm = true
			if w.oneIn(2) {
				w.growFromOne()
			} else {
				pick(w, voters...).draining = true
			}
			w.interruptMove(pick(w, w.nodes...))
			w.reviveAll()
			w.mustRecover(w.now)
		}
	})
}

// growFromOne returns as soon as an override has acted.
func (w *world) growFromOne() {
	before := w.Counts["lossy override"]
	w.tell(w.nodes, overriding{firstRound: w.nextFirstRound()})
	w.waitUntil(recoverWithin, func() bool { return w.Counts["lossy override"] > before })
}

// interruptMove keeps Raft's messages from a member, from the moment when it has caught up.
func (w *world) interruptMove(behind *node) {
	if !w.waitUntil(10*time.Second, func() bool { return behind.runsRaft() && behind.process.server.caughtUp }) {
		return
	}
	w.noRaft = behind
	w.wait(w.upTo(pick(w, time.Second, 10*time.Second)))
	w.note("interrupted move", behind)
	if s := behind.process.server; s != nil && !s.isVoter() && slices.ContainsFunc(w.nodes, behind.isVoterTo) {
		w.note("a promotion that the learner has missed", behind)
	}
	for _, n := range without(w.nodes, behind) {
		if n.leads() || w.oneIn(2) {
			w.restart(n)
		}
	}
	w.noRaft = nil
}

func (n *node) isVoterTo(other *node) bool {
	return other.runsRaft() && other.process.server.db.applied.Members.Voters().Has(n.Name)
}

// RunBrokenLink plays one seed in which the leader restarts while the other voters are split in two. One voter is then
// lost for good, and the link comes back. A majority has run all along, so the ledger must go on with no operator.
func RunBrokenLink(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 5))
		w.mustRecover(w.now)
		voters := w.settledVoters()
		if w.Violation != "" {
			return
		}
		w.calm = true
		leader, left, right := voters[0], voters[1:len(voters)/2+1], voters[len(voters)/2+1:]
		for _, a := range left {
			for _, b := range right {
				w.cut[[2]*node{a, b}], w.cut[[2]*node{b, a}] = true, true
			}
		}
		w.restart(leader)
		w.wait(w.upTo(20 * time.Second))
		w.kill(leader)
		w.wait(w.upTo(time.Second))
		clear(w.cut)
		if !w.writes(recoverWithin) {
			w.violate("a majority has never restarted, and yet the ledger waits: %v", w.nodes)
		}
	})
}

// RunFourVoters plays one seed in which one of four voters loses its vote and gets it back, while another may be cut
// off. At some moment from the promotion on, two lose their disks. No write may be lost. If the leader has written
// that it counts all four, the ledger must also go on with no operator.
func RunFourVoters(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(4)
		w.mustRecover(w.now)
		voters := w.settledVoters()
		if w.Violation != "" {
			return
		}
		w.calm = true
		leader, second, third, fourth := voters[0], voters[1], voters[2], voters[3]
		leaderCounts := func(n int) func() bool {
			return func() bool { return leader.runsRaft() && len(leader.process.server.db.applied.Members.Voters()) == n }
		}
		w.kill(fourth)
		w.waitUntil(recoverWithin, leaderCounts(3))
		w.reviveAll()
		w.waitUntil(recoverWithin, func() bool { return fourth.runsRaft() && fourth.process.server.caughtUp })
		if w.oneIn(2) {
			w.noRaft = third
		}
		promotions := w.Counts[string(electorate.Promote)]
		w.waitUntil(recoverWithin, func() bool { return w.Counts[string(electorate.Promote)] > promotions })
		leader.process.server.propose(func() {}) // Two voters of the three can still commit this one.
		w.wait(w.upTo(pick(w, 30*time.Millisecond, 30*time.Millisecond, 3*time.Second)))
		lost := pick(w, []*node{leader, second}, w.shuffled(voters)[:2])
		isSettled := !slices.ContainsFunc(without(voters, third), func(n *node) bool { return !n.diskNow().db.applied.Paired })
		w.restart(w.nodes...)
		w.noRaft, lost[0].disk, lost[1].disk = nil, disk{}, disk{}
		if isSettled {
			w.note("settled", nil)
			w.mustRecover(w.now)
		} else if w.note("unsettled", nil); !w.writes(20 * time.Second) {
			w.note("waits", nil)
		}
	})
}
