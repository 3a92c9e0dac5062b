package voters

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
)

// RunOutages plays one seed in which five voters lose their quorum, again and again, while one of
// them is missing. Each outage is a script, because random faults almost never line up so.
func RunOutages(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 5, 5, 6, 7))
		w.mustRecover(w.now)
		for range 3 {
			voters := w.settledVoters()
			if w.Violation != "" {
				return
			}
			w.calm, w.forgetful = false, nil
			pick(w, w.powerCut, w.lostCopies, w.forgottenAck, w.forgottenVote, w.movingVotes, w.storm)(voters)
			w.reviveAll()
			w.mustRecover(w.now)
		}
	})
}

func (w *world) wait(d time.Duration) { w.waitUntil(d, func() bool { return false }) }

func (w *world) waitUntil(limit time.Duration, done func() bool) bool {
	return w.runUntil(w.now+limit, done)
}

// writes waits for a few more writes to be applied.
func (w *world) writes(limit time.Duration) bool {
	before := w.Writes
	return w.waitUntil(limit, func() bool { return w.Writes > before+5 })
}

// settledVoters waits until all the voters agree on the members. The leader is first, and the rest are shuffled.
func (w *world) settledVoters() (voters []*node) {
	w.wait(2 * time.Second)
	wanted := electorate.WantedVoters(len(w.nodes))
	settled := w.waitUntil(recoverWithin, func() bool {
		voters = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
			return !n.process.votes() || len(n.process.server.db.applied.Members) != wanted
		})
		return len(voters) == wanted && slices.ContainsFunc(voters, (*node).leads)
	})
	if !settled {
		w.violate("the votes did not settle: %v", w.nodes)
		return nil
	}
	w.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	leader := slices.IndexFunc(voters, (*node).leads)
	voters[0], voters[leader] = voters[leader], voters[0]
	w.copyDisks()
	return voters
}

func (n *node) runsRaft() bool { return n.process != nil && n.process.server != nil }
func (n *node) leads() bool    { return n.runsRaft() && n.process.server.leads() }

func (w *world) kill(n *node) {
	w.note("stays dead", n)
	w.restart(n)
	n.dead = true
}

// rollBack restarts a node on a disk that is old, and shows no sign of it.
func (w *world) rollBack(n *node) {
	w.note("old disk", n)
	w.restart(n)
	n.disk = n.oldDisks[len(n.oldDisks)-1]
}

// onlyLinks cuts every link but those between hub and each of the spokes.
func (w *world) onlyLinks(hub *node, spokes ...*node) {
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			w.cut[[2]*node{a, b}] = !(a == hub && slices.Contains(spokes, b) || b == hub && slices.Contains(spokes, a))
		}
	}
}

// release wakes the paused nodes, and delivers what was waiting on held links.
func (w *world) release() {
	for _, a := range w.nodes {
		a.paused = false
		for _, b := range w.nodes {
			for _, deliver := range w.held[[2]*node{a, b}] {
				w.after(0, deliver)
			}
		}
	}
	w.held = nil
}

// bareMajority leaves the last writes on the first few voters, and returns those in a random order.
func (w *world) bareMajority(voters []*node) []*node {
	majority := slices.Clone(voters[:len(voters)/2+1])
	w.isolate(majority)
	w.wait(300*time.Millisecond + w.upTo(time.Second))
	return w.shuffled(majority)
}

// powerCut restarts at least two voters while another stays dead. One may have an old disk. The four must wait.
func (w *world) powerCut(voters []*node) {
	w.note("power cut", nil)
	w.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	w.kill(voters[0])
	w.restart(pick(w, w.nodes, w.nodes, voters[:3], voters[:4])...)
	if w.oneIn(2) {
		w.rollBack(voters[1])
	}
	w.wait(5 * time.Second) // One that has kept running applies what it had.
	if w.writes(15 * time.Second) {
		w.violate("the voters went on without one that may hold the last writes: %v", w.nodes)
	}
}

// lostCopies takes two of the three copies of the last writes. The third may be late, and the others must wait for it.
func (w *world) lostCopies(voters []*node) {
	w.note("lost copies", nil)
	majority := w.bareMajority(voters)
	w.restart(w.nodes...)
	clear(w.cut)
	w.rollBack(majority[0])
	switch w.IntN(4) {
	case 0:
		w.rollBack(majority[1])
		w.kill(majority[2])
	case 1:
		w.kill(majority[1])
	case 2:
		w.kill(majority[1])
		w.kill(majority[2])
	default:
		w.kill(majority[1])
		majority[2].disk = disk{}
	}
	w.writes(20 * time.Second)
}

// forgottenAck pauses a leader whose last entries only one voter has acknowledged. That voter forgets them.
func (w *world) forgottenAck(voters []*node) {
	w.note("forgotten acknowledgement", nil)
	leader, forgetful := voters[0], voters[1]
	w.onlyLinks(leader, forgetful)
	leader.process.server.propose(func() {})
	w.wait(50*time.Millisecond + w.upTo(200*time.Millisecond))
	w.outlast(leader, voters[1:])
}

// forgottenVote pauses a candidate that is some terms ahead, and has one vote. That voter forgets it, and
// the request for another is still on its way.
func (w *world) forgottenVote(voters []*node) {
	w.note("forgotten vote", nil)
	voters[0], voters[4] = voters[4], voters[0]
	candidate, forgetful, s := voters[0], voters[1], voters[0].process.server
	w.onlyLinks(nil)
	w.wait(4 * time.Second)
	if !s.running() {
		return
	}
	// A node stands like this, with no pre-vote, when its leader is late.
	stand := func() {
		s.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &s.id, To: &s.id, Term: new(s.log().Term + 1)})
		s.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &s.id, To: &s.id})
	}
	for range 1 + w.IntN(4) {
		stand()
	}
	w.onlyLinks(candidate, forgetful)
	w.held = map[[2]*node][]func(){{candidate, voters[2]}: nil}
	stand()
	w.wait(100 * time.Millisecond)
	w.outlast(candidate, voters[1:])
}

// outlast pauses the missing voter, and lets the first of the others recover on an old disk. Then the missing
// voter wakes and meets only the second, while the remaining three are free to go on.
func (w *world) outlast(missing *node, others []*node) {
	forgetful, second := others[0], others[1]
	missing.paused = true
	w.onlyLinks(forgetful, others[1:]...)
	w.rollBack(forgetful)
	w.waitUntil(30*time.Second, forgetful.runsRaft)
	w.isolate([]*node{missing, second})
	if w.oneIn(2) {
		w.writes(10 * time.Second)
	}
	w.release()
	w.wait(w.upTo(pick(w, time.Second, 5*time.Second)))
}

// movingVotes cuts the power while votes are being added and removed, on a bare majority or on all.
// One node stays dead, and another has a disk from before the changes.
func (w *world) movingVotes(voters []*node) {
	w.note("moving votes", nil)
	pick(w, voters...).draining = true
	w.wait(w.upTo(pick(w, time.Second, 5*time.Second)))
	if w.oneIn(2) {
		w.bareMajority(voters)
	}
	all := slices.Clone(pick(w, voters, w.nodes))
	w.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	w.restart(w.nodes...)
	clear(w.cut)
	w.kill(all[0])
	w.rollBack(all[1])
	w.writes(20 * time.Second)
}

// storm lets the faults of Run strike while four voters wait. The fifth may return at any moment.
func (w *world) storm(voters []*node) {
	w.note("storm", nil)
	missing := pick(w, w.bareMajority(voters)...)
	w.restart(w.nodes...)
	clear(w.cut)
	w.kill(missing)
	w.wait(4*time.Second + w.upTo(3*time.Second))
	w.strike()
	w.wait(w.upTo(20 * time.Second))
	missing.dead = false
	missing.start()
	w.wait(w.upTo(10 * time.Second))
	// The faults that are still planned must find the storm over.
	w.healAll()
	w.wait(w.longestGap)
}

// RunLaggingVoter keeps Raft's messages from one voter of five while the others restart in turn. No log then reaches
// back to its own, so it must take a leader's snapshot, and stay in the cluster. Other runs seldom come to that.
func RunLaggingVoter(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(5)
		w.mustRecover(w.now)
		voters := w.shuffled(w.settledVoters())
		if w.Violation != "" {
			return
		}
		w.calm, w.noRaft = true, voters[0]
		for _, n := range voters[1:] {
			w.restart(n)
			w.wait(5 * time.Second)
		}
		w.noRaft = nil
		w.mustRecover(w.now)
	})
}
