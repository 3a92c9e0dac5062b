package voters

import (
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// greet swaps revocations with the other nodes until enough have answered, as package voter does.
func (p *process) greet() {
	if p.believes {
		return
	}
	p.after(50*time.Millisecond+p.w.upTo(200*time.Millisecond), p.greet)
	for _, n := range p.w.machines {
		if n == p.node {
			continue
		}
		hello := p.greeting()
		p.w.send(p.node, n, func() {
			if q := n.process; q != nil && !q.bars(p.node) {
				q.hear(hello)
				answer := q.greeting()
				p.w.send(n, p.node, p.ifAlive(func() { p.hear(answer) }))
			}
		})
	}
}

type greeting struct {
	from *node
	recovery.Witness
	hasRevocation bool
}

func (p *process) greeting() greeting {
	own := recovery.Witness{Ledger: p.membership.At, IsStarting: !p.believes}
	return greeting{p.node, own, p.disk.hasRevocation || p.heardRevocation}
}

func (p *process) hear(g greeting) {
	p.heardRevocation = p.heardRevocation || g.hasRevocation
	if p.believes || p.bars(g.from) {
		return
	}
	p.heard[g.from.Name] = g.Witness
	p.countWitnesses()
}

// mayFollow has the process ask its witnesses again if they knew nothing of a ledger that a node reports.
func (p *process) mayFollow(from *node, at recovery.Position) bool {
	_, newest := recovery.Informed(p.heard)
	if !at.Supplants(p.membership.At) || p.believes && !at.Supplants(newest) {
		return true
	}
	maps.DeleteFunc(p.heard, func(_ string, w recovery.Witness) bool { return at.Supplants(w.Ledger) })
	p.heard[from.Name] = recovery.Witness{Ledger: at, IsDue: true}
	wasGreeting := !p.believes
	if p.countWitnesses(); !wasGreeting {
		p.greet()
	}
	return false
}

func (p *process) countWitnesses() {
	if p.w.thief != nil && p.bars(p.w.thief) {
		delete(p.heard, p.w.thief.Name)
	}
	var own ledgerCopy
	if p.idle != nil {
		own = *p.idle
	}
	voters := recovery.LastVoters(p.membership, own.log, own.db.applied)
	if len(voters) == 0 {
		voters = names(p.w.machines)
	}
	heard, _ := recovery.Informed(p.heard)
	p.believes = len(recovery.Unheard(heard, voters, names(p.w.nodes), func(name string) bool {
		return name == p.Name || slices.Contains(p.gone, name) || p.bars(p.w.node(name))
	})) == 0
}

func names(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return all
}

// bars reports whether the process knows another node to be revoked.
func (p *process) bars(n *node) bool {
	return n == p.w.thief && n != p.node && (p.disk.hasRevocation || p.heardRevocation)
}

func (p *process) listensTo(n *node) bool { return n == p.node || p.believes && !p.bars(n) }

// revokedNode revokes a voter, which keeps running. Its thief overrides, and so has the highest term. Then one
// or two honest nodes start on old or empty disks, and the others are late.
//
// Left out is a disk from a time when the thief was the only other voter:
// see journal/bugs/01-revoked-node-replaces-the-ledger.md.
func (w *world) revokedNode(voters []*node) {
	thief := pick(w, voters...)
	w.steal(thief)
	all := w.shuffled(w.nodes)
	sound := w.newest(all)
	ignorant := without(all, sound)[:1+w.IntN(2)]
	for _, n := range ignorant {
		n.disk = disk{}
		if old := pick(w, n.oldDisks...); old.namesAVoterBesides(n, thief) {
			n.disk = old
		}
	}
	w.startFirst(ignorant, sound)
}

// RunThiefOfTwoVoters is revokedNode for a node without a vote, whose old disk
// names two voters: the thief, and one whose disk is empty.
func RunThiefOfTwoVoters(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(4)
		w.mustRecover(w.now)
		voters := w.shuffled(w.settledVoters())
		if w.Violation != "" {
			return
		}
		thief, emptied, sound, bystander := voters[0], voters[1], voters[2], voters[3]
		bystander.draining = true // So it has no vote, and does not get the one that is freed.
		if !w.waitUntil(recoverWithin, func() bool { return bystander.diskNow().log.Last().Index == 0 }) {
			w.violate("a drained node keeps its log: %v", w.nodes)
			return
		}
		w.kill(sound)
		if !w.waitUntil(recoverWithin, func() bool { return len(bystander.diskNow().membership.Members) == 2 }) {
			return
		}
		w.note("two voters", nil)
		old := bystander.diskNow()
		w.reviveAll()
		w.mustRecover(w.now)
		w.settledVoters()
		bystander.draining = false
		w.steal(thief)
		emptied.disk, bystander.disk = disk{}, old
		w.startFirst([]*node{emptied, bystander}, sound)
	})
}

// steal revokes a voter, stops the honest nodes, and has the thief override.
func (w *world) steal(thief *node) {
	w.note("revoked node", nil)
	w.isolate([]*node{thief})
	w.wait(5 * time.Second)
	w.thief, w.nodes = thief, without(w.nodes, thief)
	w.settledVoters()
	for _, n := range w.nodes {
		n.disk.hasRevocation = true
	}
	w.restart(w.nodes...)
	for _, n := range w.nodes {
		n.dead = true
	}
	clear(w.cut)
	w.tell([]*node{thief}, overriding{firstRound: w.nextFirstRound(), gone: names(w.nodes)})
	w.wait(10 * time.Second)
}

// startFirst starts the nodes that have lost the revocation well before the others.
func (w *world) startFirst(ignorant []*node, sound *node) {
	for _, n := range ignorant {
		n.dead = false
		n.start()
	}
	w.wait(15 * time.Second)
	w.reviveAll()
	if w.writes(20*time.Second) || w.Violation != "" {
		return
	}
	w.answerTheWait(sound)
}

func (d disk) namesAVoterBesides(nodes ...*node) bool {
	isOther := func(name string) bool { return !slices.Contains(names(nodes), name) }
	return !d.db.rotten && slices.ContainsFunc(recovery.LastVoters(d.membership, d.log, d.db.applied), isOther) &&
		slices.ContainsFunc(recovery.LastVoters(d.membership, recovery.Log{}, recovery.Membership{}), isOther)
}

// isStolen reports whether a ledger comes from the thief's override.
func (w *world) isStolen(at recovery.Position) bool {
	return w.stolenTerm != 0 && at.Term/recovery.OverrideLeap == w.stolenTerm/recovery.OverrideLeap
}
