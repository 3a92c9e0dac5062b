package voters

import (
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// RunDisasters plays one seed with more than the ledger can survive unaided, and with an operator.
// The ledger may then stop and wait. It may never lose a write, unless the operator has given it up.
//
// A disk that comes back may be from any earlier time. The one thing left out is that every copy of
// a write is lost and some of those disks do not show it, which no server can notice.
func RunDisasters(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5, 5, 6, 7))
		w.mustRecover(w.now)
		for range 4 {
			voters := w.settledVoters()
			if w.Violation != "" {
				return
			}
			w.calm, w.forgetful = false, nil
			pick(w, w.shrink, w.badDisks, w.badDisks, w.lostMajority, w.lostMinority, w.lostBesideAnOldDisk,
				w.needlessOverride, w.restore, w.restoreTwice, w.fadingLeader)(voters)
			w.reviveAll()
			w.mustRecover(w.now)
		}
		if voters := w.settledVoters(); len(w.nodes) > 3 && w.Violation == "" && w.oneIn(2) {
			w.revokedNode(voters)
			w.mustRecover(w.now)
		}
	})
}

// RunMissedOverrides plays one seed in which a node overrides, and the other voters stop before they have joined it.
// It takes some writes and is lost. The others come back, with those that were named as gone.
// They may wait. They may not go on from before the override, unless the operator gives up rounds.
func RunMissedOverrides(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5, 5, 6))
		w.mustRecover(w.now)
		voters := w.settledVoters()
		if w.Violation != "" {
			return
		}
		w.calm = true
		voters = w.shuffled(voters)
		gone := voters[:1+w.IntN(len(voters)/2)]
		for _, n := range gone {
			w.kill(n)
		}
		left, order := without(w.nodes, gone...), overriding{gone: names(gone), disksAreCurrent: true}
		if w.oneIn(3) {
			order.firstRound = w.nextFirstRound()
		}
		w.tell(left, order)
		// Either half of four voters could be told this, so it takes the word that the other has not gone on.
		if order.firstRound == 0 && 2*len(gone) == len(voters) {
			w.note("half are gone", nil)
			if w.wait(12 * time.Second); w.Counts["override"] > 0 {
				w.violate("half of the voters have gone on with no word about the other half")
			}
			order.missedNothing = true
			w.tell(left, order)
		}
		if order.firstRound == 0 && w.oneIn(2) && !w.interruptOverride(left, order) {
			return
		}
		if !w.waitUntil(recoverWithin, func() bool { return w.Counts["override"]+w.Counts["lossy override"] > 0 }) {
			w.violate("the override did not act: %v", w.nodes)
			return
		}
		w.loseOverrider(w.newest(left))
		w.mustRecover(w.now)
	})
}

// interruptOverride stops all nodes just after the announcement, which may cost no round.
// It reports whether the override is then given again. Otherwise the gone nodes turn up.
func (w *world) interruptOverride(left []*node, order overriding) bool {
	w.waitUntil(recoverWithin, func() bool {
		return slices.ContainsFunc(left, (*node).hasNotedAnother)
	})
	w.note("interrupted override", nil)
	if w.oneIn(2) {
		w.tell(left, order)
		return true
	}
	w.restart(left...)
	w.reviveAll()
	w.mustRecover(w.now)
	return false
}

func (n *node) hasNotedAnother() bool {
	return slices.ContainsFunc(without(n.w.nodes, n), func(other *node) bool { return n.disk.announcements[other.Name] > 0 })
}

// loseOverrider lets it run alone for a while. It then stays away, or has an empty disk or one from before.
func (w *world) loseOverrider(overrider *node) {
	w.note("missed override", overrider)
	others := without(w.nodes, overrider)
	for _, n := range others {
		w.kill(n)
	}
	w.wait(3 * time.Second)
	w.restart(overrider)
	overrider.disk = pick(w, disk{}, overrider.oldDisks[len(overrider.oldDisks)-1])
	var gone []*node
	if w.oneIn(2) {
		overrider.dead, gone = true, []*node{overrider}
	}
	for _, n := range others {
		n.dead = false
	}
	w.tell(without(w.nodes, gone...), overriding{gone: names(gone), disksAreCurrent: true})
	if w.writes(20 * time.Second) {
		w.violate("the voters went on from before an override: %v", w.nodes)
	}
	w.giveUp(gone...)
	w.reviveAll()
}

// RunRot plays one seed in which the databases of all running voters but one rot within moments. Half of the time,
// the sound one has been cut off. The ledger may then wait, since the others' logs may not reach back to its
// database. Otherwise it must go on. It may never lose a write.
func RunRot(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5))
		w.mustRecover(w.now)
		voters := w.settledVoters()
		if w.Violation != "" {
			return
		}
		sound, isBehind := pick(w, voters...), w.oneIn(2)
		if isBehind {
			w.isolate([]*node{sound})
		}
		for _, n := range w.shuffled(without(voters, sound)) {
			w.wait(w.upTo(300 * time.Millisecond))
			n.disk.db.rotten = true
		}
		w.wait(w.upTo(2 * time.Second))
		clear(w.cut)
		w.awaitScrubs()
		if w.writes(20 * time.Second) {
			w.note("mended", nil)
			w.mustRecover(w.now)
		} else if w.note("waits", nil); !isBehind {
			w.violate("the ledger waits although one voter is sound: %v", w.nodes)
		}
	})
}

// RunRotAmongBadDisks plays one seed in which databases rot under running voters while the others restart, some on
// old or empty disks. The ledger may wait. It may lose no write, since one voter that has them all keeps its log.
func RunRotAmongBadDisks(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5, 6))
		w.mustRecover(w.now)
		voters := w.settledVoters()
		if w.Violation != "" {
			return
		}
		if w.oneIn(3) {
			pick(w, voters...).draining = true
			w.wait(w.upTo(2 * time.Second))
		}
		keeper := w.commitUnannounced(voters[0], w.bareMajority(voters))
		for _, n := range w.nodes {
			switch fate := w.IntN(7); {
			case n.runsRaft() && (fate < 2 || n == keeper && fate < 5):
				n.disk.db.rotten = true
			case n == keeper || fate == 2:
				w.restart(n)
			case fate == 3:
				w.restart(n)
				n.disk = disk{}
			case fate < 6:
				w.rollBack(n)
			}
		}
		w.wait(w.upTo(5 * time.Second))
		w.healAll()
		w.awaitScrubs()
		if w.writes(15 * time.Second) {
			w.note("mended", nil)
		} else {
			w.note("waits", nil)
		}
		for _, n := range w.nodes {
			if strings.Contains(n.String(), "to continue a sound database") && w.Counts["waits"] > 0 {
				w.violate("the ledger waits for a voter that does not mend: %v", w.nodes)
			}
		}
	})
}

func (w *world) awaitScrubs() {
	w.waitUntil(recoverWithin, func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.disk.db.rotten && n.runsRaft() })
	})
}

// commitUnannounced cuts every link just after a commit of which only the leader may know.
// It returns one of the voters that have every write.
func (w *world) commitUnannounced(leader *node, majority []*node) *node {
	if leader.leads() {
		leader.process.server.propose(func() {})
	}
	last := leader.diskNow().log.Last()
	isBehind := func(n *node) bool { return last.After(n.diskNow().log.Last()) }
	w.waitUntil(time.Second, func() bool { return !slices.ContainsFunc(majority, isBehind) })
	w.onlyLinks(nil)
	w.wait(20 * time.Millisecond)
	last = recovery.Position{}
	for _, n := range w.nodes {
		if n.process != nil && n.process.report().Membership.At.After(last) {
			last = n.process.report().Membership.At
		}
	}
	return pick(w, slices.DeleteFunc(slices.Clone(w.nodes), isBehind)...)
}

// overriding is what an operator has told a node.
type overriding struct {
	gone            []string
	firstRound      uint64
	disksAreCurrent bool
	missedNothing   bool
}

func (w *world) reviveAll() {
	w.release()
	w.healAll()
	for _, n := range w.nodes {
		n.dead = false
		n.start()
	}
}

func (w *world) shuffled(nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	w.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func without(nodes []*node, others ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(others, n) })
}

// newest returns the stopped node whose log is the newest.
func (w *world) newest(nodes []*node) *node {
	return slices.MaxFunc(nodes, func(a, b *node) int {
		if a.disk.log.Last().After(b.disk.log.Last()) {
			return 1
		}
		return -1
	})
}

func (w *world) copyDisks() {
	for _, n := range w.nodes {
		n.oldDisks = append(n.oldDisks, n.diskNow())
	}
}

// nextFirstRound is sometimes the very next number, and sometimes near the highest that is accepted.
func (w *world) nextFirstRound() uint64 {
	w.firstRound = max(w.firstRound+1, pick[uint64](w, 0, 100, 1_800_000_000, recovery.MaxEpoch-100))
	return w.firstRound
}

// tell restarts some nodes with an order to override.
func (w *world) tell(nodes []*node, order overriding) {
	w.restart(nodes...)
	for _, n := range nodes {
		n.told = &order
	}
}

// beginHistory gives up all writes but those kept. A new write marks the place, so that no older log fits.
func (w *world) beginHistory(kept []uint64) []uint64 {
	w.history = append(slices.Clone(kept), w.newID())
	return w.history
}

// override does what Folder.Alone does. Without a first round, it must keep every acknowledged write.
func (p *process) override(c ledgerCopy, term uint64) error {
	w, writes := p.w, slices.Clone(c.db.writes)
	for _, e := range c.log.Entries {
		if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
			writes = append(writes, writeIn(e))
		}
	}
	if p.node == w.thief {
		w.note("a thief's override", p)
	} else if p.order.firstRound != 0 {
		w.note("lossy override", p)
	} else if w.note("override", p); len(writes) < len(w.history) || !slices.Equal(writes[:len(w.history)], w.history) {
		w.violate("the override on %s loses acknowledged writes, and gives up no round", p.Name)
	}
	term = max(term, recovery.FirstTerm(p.order.firstRound)) + recovery.OverrideLeap + 1
	alone := recovery.Membership{
		At:      recovery.Position{Term: term, Index: c.log.Last().Index + 2},
		Members: recovery.Members{{ID: w.newID(), Peer: p.Peer}},
		Origin:  c.db.applied.Origin,
	}
	if p.node == w.thief {
		w.stolenTerm = term
	} else {
		writes = w.beginHistory(writes)
	}
	c = ledgerCopy{database{applied: alone, writes: writes}, recovery.Log{}.From(alone.At)}
	p.disk.ledgerCopy, p.idle, p.wholeLog = c, &c, nil
	p.learn(alone)
	return nil
}

// shrink takes nodes away one by one, so that disks are left that name few voters.
func (w *world) shrink([]*node) {
	w.note("few voters", nil)
	for _, n := range w.shuffled(w.nodes)[:1+w.IntN(len(w.nodes)-2)] {
		w.kill(n)
		w.wait(8 * time.Second)
	}
	w.copyDisks()
}

// badDisks gives two nodes old or empty disks at a full stop. A voter that has every write is sound,
// but it and some others are late. If the ledger stays stopped, it must be because two logs are plainly lost.
func (w *world) badDisks(voters []*node) {
	w.note("bad disks", nil)
	if w.oneIn(2) {
		w.bareMajority(voters)
	}
	w.restart(w.nodes...)
	clear(w.cut)
	all := w.shuffled(w.nodes)
	sound := w.newest(all)
	all = without(all, sound)
	for _, n := range all[:2] {
		n.disk = pick(w, n.oldDisks[0], pick(w, n.oldDisks...), n.oldDisks[max(len(n.oldDisks)-2, 0)])
	}
	sound.dead = true
	for _, n := range all[2:] {
		n.dead = w.oneIn(3)
	}
	w.writes(15 * time.Second)
	w.reviveAll()
	if w.writes(20*time.Second) || w.Violation != "" {
		return
	}
	w.answerTheWait(sound)
}

// answerTheWait does what a sound node says, after two others have had bad disks. If the
// ledger stays stopped, it must be because two logs are plainly lost, or of another restore.
func (w *world) answerTheWait(sound *node) {
	if strings.Contains(sound.process.reason, "restored twice") {
		w.moveAway(func(o uint64) bool { return o != sound.disk.db.applied.Origin })
		if w.writes(20*time.Second) || w.Violation != "" {
			return
		}
	}
	// Five voters may have shrunk while the two were cut off.
	if log := sound.process.report().Log; log == nil || !log.IsSmall() ||
		!strings.Contains(sound.process.reason, "have lost their logs") {
		w.violate("the ledger waits for no good reason: %v", w.nodes)
	}
	w.tell([]*node{sound}, overriding{firstRound: w.nextFirstRound()})
}

// lostMajority destroys every copy of the last writes. The others must wait for an override that admits it.
func (w *world) lostMajority(voters []*node) {
	w.note("lost majority", nil)
	majority := w.bareMajority(voters)
	w.restart(w.nodes...)
	clear(w.cut)
	var gone []*node
	for _, n := range majority {
		switch w.IntN(3) {
		case 0:
			n.disk = disk{}
		case 1:
			n.disk.db.rotten = true
		default:
			n.dead, gone = true, append(gone, n)
		}
	}
	w.writes(10 * time.Second)
	w.tell(without(w.nodes, gone...), overriding{gone: names(gone), disksAreCurrent: true})
	w.writes(12 * time.Second)
	w.giveUp(gone...)
}

// giveUp overrides with a first round.
func (w *world) giveUp(gone ...*node) {
	w.tell(without(w.nodes, gone...), overriding{gone: names(gone), firstRound: w.nextFirstRound()})
	w.mustOverride("lossy override")
}

// lostBesideAnOldDisk gives up all the voters that hold the last writes but one, whose disk has silently gone back.
func (w *world) lostBesideAnOldDisk(voters []*node) {
	w.note("lost beside an old disk", nil)
	majority := w.bareMajority(voters)
	w.restart(w.nodes...)
	clear(w.cut)
	w.rollBack(majority[0])
	gone := majority[1:]
	for _, n := range gone {
		n.dead = true
	}
	w.tell(without(w.nodes, gone...), overriding{gone: names(gone)})
	w.writes(12 * time.Second)
	w.giveUp(gone...)
}

// mustOverride waits until the operator's order has been carried out, and the new ledger takes writes.
func (w *world) mustOverride(kind string) {
	before := w.Counts[kind]
	w.calm = true
	if !w.waitUntil(recoverWithin, func() bool { return w.Counts[kind] > before }) || !w.writes(recoverWithin) {
		w.violate("the %s did not bring the ledger back: %v", kind, w.nodes)
	}
}

// lostMinority gives up a voter, which loses nothing. But another that holds the last writes is late.
func (w *world) lostMinority(voters []*node) {
	w.note("lost minority", nil)
	majority := w.bareMajority(voters)
	w.restart(w.nodes...)
	clear(w.cut)
	for _, n := range majority {
		n.dead = true
	}
	// Five voters can spare one with no word about the disks, unless the votes were moving.
	areFive := len(voters) == 5 && !slices.ContainsFunc(voters, func(n *node) bool {
		return n.disk.log.Summarize(n.disk.db.applied).IsSmall()
	})
	w.tell(without(w.nodes, majority[0]), overriding{gone: names(majority[:1]), disksAreCurrent: !areFive})
	w.writes(12 * time.Second)
	for _, n := range majority[1:] {
		n.dead = false
		n.start()
	}
	// If the votes were moving, the newest log may have too few voters to spare one.
	if !w.writes(20*time.Second) && w.Violation == "" {
		if !slices.ContainsFunc(w.nodes, func(n *node) bool {
			return n.process != nil && n.process.report().Log != nil && len(n.process.report().Log.Members.Voters()) == 2
		}) {
			w.violate("an override that can lose nothing waits for a first round: %v", w.nodes)
		}
		w.giveUp(majority[0])
	}
}

// needlessOverride names one voter as gone, on a node that is then cut off from a running ledger.
func (w *world) needlessOverride(voters []*node) {
	w.note("needless override", nil)
	voters = w.shuffled(voters)
	before := w.Counts["override"] + w.Counts["lossy override"]
	w.isolate(voters[:1])
	w.tell(voters[:1], overriding{gone: names(voters[1:2]), firstRound: pick(w, 0, w.nextFirstRound()), disksAreCurrent: true})
	w.wait(12 * time.Second)
	if w.Counts["override"]+w.Counts["lossy override"] > before {
		w.violate("%s has started a second ledger beside one that runs", voters[0].Name)
	}
	w.restart(voters[0]) // which drops the order
}

// restore founds the ledger again from a backup. Then one node gets its disk of the lost cluster back.
func (w *world) restore([]*node) {
	w.note("restore", nil)
	w.copyDisks()
	w.restart(w.nodes...)
	n := pick(w, w.nodes...)
	old := n.disk
	w.foundAfter(recovery.FirstTerm(w.nextFirstRound()), w.beginHistory(w.history[:w.IntN(len(w.history))]))
	if w.oneIn(3) { // It was never wiped.
		n.disk = old
		return
	}
	w.mustRecover(w.now)
	w.settledVoters()
	w.restart(pick(w, w.nodes, []*node{n})...)
	n.disk = old
}

// restoreTwice gives one first round twice. A disk from in between then comes back, after more elections.
func (w *world) restoreTwice([]*node) {
	w.note("restore twice", nil)
	w.foundTwice(recovery.FirstTerm(w.nextFirstRound()))
}

// RunFoundedTwice plays one seed in which a cluster is founded again with the same kits (bug 198).
func RunFoundedTwice(seed uint64, logf func(format string, args ...any)) Outcome {
	return play(seed, logf, func(w *world) {
		w.found(pick(w, 3, 3, 4, 5, 5, 6, 7))
		w.mustRecover(w.now)
		w.foundTwice(0)
		w.reviveAll()
		w.mustRecover(w.now)
	})
}

// foundTwice begins two ledgers after one term, and then puts back a disk of the first.
func (w *world) foundTwice(term uint64) {
	w.calm = true
	restore := func() {
		if term == 0 { // A late message of the first ledger would fit the second, but none outlasts the emptying of disks.
			for _, n := range w.nodes {
				w.kill(n)
			}
			w.after(5*time.Second, func() {}) // The world needs a next event.
			w.wait(4 * time.Second)
			for _, n := range w.nodes {
				n.dead = false
			}
		}
		w.restart(w.nodes...)
		w.foundAfter(term, w.beginHistory(w.history[:w.IntN(len(w.history))]))
		w.mustRecover(w.now)
	}
	restore()
	for range w.IntN(3) {
		w.restart(w.nodes...)
		w.mustRecover(w.now)
	}
	earlier := w.settledVoters()
	if earlier == nil {
		return
	}
	n, origin := pick(w, w.nodes...), earlier[0].process.server.db.applied.Origin
	old := n.diskNow()
	restore()
	w.settledVoters()
	w.restart(pick(w, w.nodes, []*node{n})...)
	n.disk = old
	w.wait(15 * time.Second)
	w.moveAway(func(o uint64) bool { return o == origin })
}

// moveAway does as the status says after two restores. A node without a vote may have heard of the earlier ledger too.
func (w *world) moveAway(isEarlier func(origin uint64) bool) {
	for _, n := range w.nodes {
		if n.process != nil && isEarlier(n.process.membership.Origin) {
			w.restart(n)
			n.disk = disk{}
		}
	}
}

// fadingLeader has the leader lose its links one by one, and then die. The others are sound, and must go on.
func (w *world) fadingLeader(voters []*node) {
	w.note("fading leader", nil)
	w.calm = true
	leader := voters[0]
	for _, n := range w.shuffled(voters[1:]) {
		w.cut[[2]*node{leader, n}], w.cut[[2]*node{n, leader}] = true, true
		w.wait(w.upTo(8 * time.Second))
	}
	w.kill(leader)
	if !w.writes(recoverWithin) {
		w.violate("one node has failed, and has taken the ledger with it: %v", w.nodes)
	}
}

// foundAfter wipes every disk, and gives the founders a first log that begins after a term.
func (w *world) foundAfter(term uint64, writes []uint64) {
	first := recovery.Membership{At: recovery.Genesis}
	first.At.Term += term
	for i, n := range w.nodes[:electorate.WantedVoters(len(w.nodes))] {
		first.Members = append(first.Members, recovery.Member{ID: uint64(i + 1), Peer: n.Peer})
	}
	for _, n := range w.nodes {
		n.disk = disk{}
		if first.Members.Has(n.Name) {
			first.Origin = w.Uint64() | 1
			n.disk.ledgerCopy = ledgerCopy{database{applied: first, writes: writes}, recovery.Log{}.From(first.At)}
		}
	}
}
