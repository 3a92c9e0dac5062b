package voters

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

var (
	errDamaged = recovery.ErrDamaged
	errFailed  = errors.New("failed")
)

type database struct {
	applied recovery.Membership
	writes  []uint64
	rotten  bool
}

func (db database) lastWrite() uint64 {
	if len(db.writes) == 0 {
		return 0
	}
	return db.writes[len(db.writes)-1]
}

// ledgerCopy is a database, and the entries that continue it.
type ledgerCopy struct {
	db  database
	log recovery.Log
}

type disk struct {
	ledgerCopy
	membership    recovery.Membership // the newest heard of, when the members last changed
	hasRevocation bool                // its orders revoke the thief
	announcements recovery.Announcements
}

type node struct {
	recovery.Peer
	w               *world
	disk            disk
	oldDisks        []disk // the first is empty
	unreadableUntil time.Duration
	draining        bool
	paused          bool        // its Raft's clock stands still
	dead            bool        // it does not start
	told            *overriding // for its next start
	process         *process    // nil while it is down
}

// process is one run of a node. It does what package voter's driver does.
type process struct {
	*node
	machine    recovery.Machine
	run        string
	membership recovery.Membership
	ownEnd     recovery.Membership
	idle       *ledgerCopy // as last read from the disk; nil while Raft runs
	fetched    ledgerCopy
	wholeLog   *recovery.Summary // see recovery.Report.BeforeDamage
	tooOld     recovery.Position
	server     *server
	cluster    uint64 // see recovery.Report.Cluster
	awaits     []recovery.Peer
	leftAs     uint64
	reason     string
	order      *overriding // until it is carried out or dropped

	heard           map[string]recovery.Witness
	gone            []string // as an operator has said
	believes        bool
	heardRevocation bool
}

func (n *node) String() string {
	if p := n.process; p != nil && n.w.twin != nil {
		r := p.report()
		return fmt.Sprintf("%s(twin %t, cluster %x, log %v)", n.Name, n == n.w.twin, r.Cluster&0xffff, r.Log)
	}
	if p := n.process; p != nil && p.server == nil {
		return fmt.Sprintf("%s(%s)", n.Name, p.reason)
	}
	return n.Name
}

// diskNow is what a crash would leave. The log is synced at once, and the database later.
func (n *node) diskNow() disk {
	d := n.disk
	if n.process != nil && n.process.server != nil {
		d.log = n.process.server.log()
	}
	return d
}

func (n *node) start() {
	if n.process == nil && !n.dead {
		p := &process{node: n, run: fmt.Sprint(n.w.newID()), membership: n.disk.membership}
		n.process, p.order, n.told = p, n.told, nil
		if p.heard = map[string]recovery.Witness{}; p.order != nil {
			p.gone = p.order.gone
		}
		p.greet()
		p.next(recovery.Input{})
		p.followMembership()
	}
}

// after does nothing if the process has crashed by then.
func (p *process) after(d time.Duration, do func()) { p.w.after(d, p.ifAlive(do)) }

func (p *process) ifAlive(do func()) func() {
	return func() {
		if p.process == p {
			do()
		}
	}
}

func (p *process) next(in recovery.Input) {
	in.Now, in.Own = p.w.now, p.report()
	switch a := p.machine.Next(in); a.Kind {
	case recovery.SurveyAll:
		p.survey(without(p.w.machines, p.w.node(p.Name)), a)
	case recovery.Survey, recovery.Announce:
		if a.WithOwnNote {
			p.disk.announcements = p.disk.announcements.With(p.Name, a.Term)
		}
		if a.Kind == recovery.Survey {
			if p.cluster, p.awaits = a.Cluster, a.Peers; a.Cluster != 0 {
				p.order = nil
			}
		}
		var nodes []*node
		for _, peer := range a.Peers {
			nodes = append(nodes, p.w.node(peer.Name))
		}
		p.survey(nodes, a)
	case recovery.FetchCommitted, recovery.FetchLog:
		if a.Kind == recovery.FetchCommitted {
			p.order, p.cluster = nil, 0
		}
		p.fetch(a)
	case recovery.Vote:
		p.order, p.disk.announcements = nil, p.disk.announcements.OnVoting(p.Name, p.idle.log.Last())
		p.startServer()
	case recovery.Wait:
		p.reason = a.Reason
		p.after(a.Duration, func() { p.next(recovery.Input{}) })
	default: // The disk takes time, so a crash can come before or after its work.
		p.after(p.w.upTo(30*time.Millisecond), func() { p.next(recovery.Input{Err: p.useDisk(a)}) })
	}
}

func (p *process) useDisk(a recovery.Action) error {
	switch a.Kind {
	case recovery.ReadDisk:
		return p.readDisk()
	case recovery.DropLog:
		p.w.note("drop the log", p)
		p.disk.ledgerCopy, p.disk.membership, p.idle = ledgerCopy{}, p.membership, &ledgerCopy{}
		return nil
	}
	c := p.fetched
	if a.From == (recovery.Peer{}) {
		if p.disk.db.rotten {
			return errDamaged
		}
		c = *p.idle
	}
	if a.WithOwnEntries {
		c.db.applied.Origin = p.wholeLog.Origin
		if c.log = p.disk.log.From(c.db.applied.At); c.log.Last() != p.wholeLog.Last {
			p.tooOld = p.fetched.log.Last()
			return errDamaged
		}
		p.w.note("keep its own entries", p)
	}
	if a.Kind == recovery.Override {
		p.cluster = a.Cluster
		return p.override(c, a.Term)
	}
	return p.install(c, a.Term)
}

func (p *process) readDisk() error {
	before := p.idle
	p.idle = (&ledgerCopy{p.disk.db, p.disk.log.From(p.disk.db.applied.At)})
	switch {
	case p.w.now < p.unreadableUntil:
		p.idle = nil
		return errFailed
	case p.disk.db.rotten || p.disk.db.applied.At.Index == 0:
		p.idle = &ledgerCopy{}
	}
	if before == nil || before.log.Last() != p.idle.log.Last() {
		p.run = fmt.Sprint(p.w.newID())
	}
	p.learnOwn(*p.idle)
	return nil
}

func (p *process) install(c ledgerCopy, term uint64) error {
	if !c.log.Summarize(c.db.applied).Members.Has(p.Name) || !p.w.calm && p.w.oneIn(20) {
		return errFailed
	}
	p.w.note("install", p)
	if c.db.rotten {
		p.w.violate("a damaged copy spread to %s", p.Name)
	}
	c.log.Term = max(c.log.Term, term)
	p.disk.ledgerCopy, p.idle, p.wholeLog = c, &c, nil
	p.learnOwn(c)
	return nil
}

func (p *process) learnOwn(c ledgerCopy) {
	p.ownEnd = recovery.Membership{At: c.log.Last(), Origin: c.db.applied.Origin}
	if p.ownEnd.Rivals(p.membership) {
		p.membership = recovery.Membership{}
	}
	p.learn(c.db.applied)
}

func (p *process) learn(m recovery.Membership) {
	if p.node != p.w.thief && p.w.isStolen(m.At) {
		p.w.violate("%s follows the ledger of a revoked node", p.Name)
	}
	if m.Supersedes(p.membership) && !m.Rivals(p.ownEnd) {
		if !slices.Equal(m.Members, p.membership.Members) {
			p.after(p.w.upTo(100*time.Millisecond), func() { p.disk.membership = p.membership })
		}
		p.membership = m
	}
}

// followMembership asks some node for the membership now and then.
func (p *process) followMembership() {
	p.after(p.w.upTo(time.Second), p.followMembership)
	other := pick(p.w, p.w.machines...)
	p.call(other, func(q *process, reply func(func())) {
		m, hasLeader := q.report().Membership, q.report().Leader != ""
		reply(func() {
			if !p.mayFollow(other, m.At) {
				return
			}
			p.learn(m)
			if own := p.report(); hasLeader && own.Log != nil && !own.MayHoldWrites() {
				p.disk.announcements = nil
			}
			// A node that was no member had nothing to lose but its memory of the membership.
			if p.w.forgetful == p.node && q.votes() && q.server.leads() && p.idle != nil && p.disk.db.applied.At.Index == 0 &&
				!m.Members.Has(p.Name) && slices.Equal(p.disk.membership.Members, m.Members) {
				p.w.forgetful = nil
			}
		})
	})
}

// call runs serve on another node's process, if the request reaches one.
func (p *process) call(to *node, serve func(q *process, reply func(func()))) {
	to = p.w.route(p.node, to)
	p.w.send(p.node, to, func() {
		if q := to.process; q != nil && p.listensTo(to) && !q.bars(p.node) {
			serve(q, func(receive func()) { p.w.send(to, p.node, p.ifAlive(receive)) })
		}
	})
}

func (p *process) report() recovery.Report {
	r := recovery.Report{Name: p.Name, From: p.Peer, Run: p.run, Membership: p.membership}
	r.Announcements = p.disk.announcements
	r.Cluster, r.Awaits, r.MemberID = p.cluster, p.awaits, p.leftAs
	if p.server != nil {
		p.server.describe(&r)
	} else if p.idle != nil {
		r.Log, r.Damaged = p.idle.log.Summarize(p.idle.db.applied), p.disk.db.rotten
		r.BeforeDamage, r.TooOld = p.wholeLog, p.tooOld
	}
	if p.order != nil {
		r.Override, r.Gone, r.SkipsRounds = true, p.order.gone, p.order.firstRound != 0
		r.DisksAreCurrent, r.MissedNothing, r.FirstRound = p.order.disksAreCurrent, p.order.missedNothing, p.order.firstRound
		for _, n := range p.w.nodes {
			r.Nodes = append(r.Nodes, n.Peer)
		}
	}
	if r.Log != nil && r.Log.IsSmall() {
		for _, n := range p.w.nodes {
			r.Candidates = append(r.Candidates, n.Peer)
		}
	}
	return r
}

// once returns a function that finishes the present action, the first time it is called.
func (p *process) once() func(recovery.Input, func()) {
	var done bool
	return func(in recovery.Input, first func()) {
		if !done {
			done = true
			first()
			p.next(in)
		}
	}
}

func (p *process) survey(nodes []*node, a recovery.Action) {
	timeout := a.Duration
	var reports []recovery.Report
	finish, answers := p.once(), 0
	end := func() { finish(recovery.Input{Reports: slices.Clone(reports)}, func() {}) }
	if len(nodes) == 0 || p.w.oneIn(2) { // A node that is down often refuses at once.
		timeout /= 10
	}
	p.after(timeout, end)
	for _, n := range nodes {
		p.call(n, func(q *process, reply func(func())) {
			if a.Kind == recovery.Announce && q.report().Log != nil && q.listensTo(p.node) {
				q.disk.announcements = q.disk.announcements.With(p.Name, a.Term)
			}
			r, ok := q.report(), q.server != nil || q.idle != nil
			reply(func() {
				answers++
				if ok && p.mayFollow(n, r.Membership.At) {
					p.learn(r.Membership)
					reports = append(reports, r)
				}
				if answers == len(nodes) || r.Leader == r.Name {
					end()
				}
			})
		})
	}
}

func (p *process) fetch(a recovery.Action) {
	finish := p.once()
	p.after(a.Duration, func() { finish(recovery.Input{Err: errFailed}, func() { p.fetched = ledgerCopy{} }) })
	p.call(p.w.node(a.From.Name), func(q *process, reply func(func())) {
		answer := func(c ledgerCopy, err error) {
			c.log = c.log.From(c.db.applied.At)
			if err == nil && q.disk.db.rotten {
				p.w.note("send a damaged copy", q)
				c.db.rotten, err = true, errDamaged
			}
			reply(func() {
				finish(recovery.Input{Fetched: c.log.Last(), Err: err}, func() {
					if p.fetched = c; err == nil && a.Kind == recovery.FetchCommitted {
						p.cluster = a.Cluster
					}
				})
			})
		}
		switch s := q.server; {
		case !q.listensTo(p.node), a.Kind == recovery.FetchCommitted && a.Cluster != q.cluster:
			answer(ledgerCopy{}, errFailed)
		case a.Kind == recovery.FetchCommitted && s != nil:
			defer func() { p.w.noteTaking(p) }()
			s.propose(func() {
				p.w.note("copy from a quorum", p)
				if p.w.isTaken(p, nil, s.db.writes, nil) {
					answer(ledgerCopy{}, errFailed)
					return
				}
				if s.db.applied.Members.Has(p.Name) {
					answer(ledgerCopy{db: s.db}, nil)
				} else {
					answer(ledgerCopy{}, recovery.ErrNotMember)
				}
			})
		case a.Kind == recovery.FetchLog && s != nil:
			answer(ledgerCopy{s.db, s.log()}, nil)
		case a.Kind == recovery.FetchLog && q.idle != nil && q.idle.log.Last().Index > 0:
			p.w.note("copy the newest log", p)
			answer(*q.idle, nil)
		default:
			answer(ledgerCopy{}, errFailed)
		}
	})
}
