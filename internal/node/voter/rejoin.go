package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// run is the node's whole life: get a log that can be trusted, run etcd on it
// until the seat is taken away or the log turns out damaged, and start again.
func (v *Voter) run(ctx context.Context) {
	var snapshot *stored
	for ctx.Err() == nil {
		err := v.readDisk()
		trusted := snapshot != nil && v.takeSnapshot(snapshot)
		if snapshot = nil; err != nil {
			v.setReason(fmt.Sprintf("cannot read its disk: %v", err))
			clock.Sleep(ctx, time.Second)
			continue
		}
		if !trusted && !v.rejoin(ctx) {
			continue
		}
		if snapshot, err = v.serve(ctx); err != nil {
			v.log.Error("could not start the ledger's member", "error", err)
			clock.Sleep(ctx, time.Second)
		}
	}
}

// takeSnapshot installs the leader's database as Raft would. The member was
// stopped only for this and has forgotten nothing, so it may vote again at once.
func (v *Voter) takeSnapshot(snapshot *stored) bool {
	defer os.Remove(snapshot.db)
	own := v.idleLog()
	if own == nil || own.damage != nil || !snapshot.applied.At.after(own.applied.At) {
		return false
	}
	snapshot.log = own.log.from(snapshot.applied.At)
	err := v.adopt(snapshot, 0)
	if err != nil {
		v.log.Warn("could not install the leader's snapshot", "error", err)
	}
	return err == nil
}

func (v *Voter) readDisk() error {
	var s *stored
	err := v.disk.found(v.cfg.Self.Name)
	if err == nil {
		s, err = v.disk.load()
	}
	v.mu.Lock()
	if v.stored = s; err != nil {
		v.stored = nil
	}
	v.mu.Unlock()
	if err != nil {
		return err
	}
	if s.damage != nil && !v.damaged.Swap(true) {
		v.log.Warn("this node's copy of the ledger will be replaced by another voter's", "error", s.damage)
	}
	v.learn(s.applied.roster)
	return nil
}

// rejoin returns true once the log on disk may be given to etcd.
func (v *Voter) rejoin(ctx context.Context) bool {
	const shortest, longest = 50 * time.Millisecond, 500 * time.Millisecond
	since, pause := time.Now(), shortest
	read := since
	defer v.slack.Store(0)
	var further seats // voters known only from other nodes' logs
	for ctx.Err() == nil {
		// A log can rot while it waits, and the others would then ask for it in vain.
		if time.Since(read) > scrubEvery {
			if read = time.Now(); v.readDisk() != nil {
				return false
			}
		}
		own := v.idleReport()
		if _, seated := own.Roster.Seats.named(own.Name); !seated && own.Log.Last.Index == 0 && !own.Override {
			v.slack.Store(0)
			v.standBy(ctx, own.Roster)
			since, pause = time.Now(), shortest
			continue
		}
		v.slack.Store(int64(min(time.Since(since)/4, mostSlack)))
		reports := v.survey(ctx, v.others(slices.Concat(own.Log.Seats, further)), true)
		c := compare(v.idleReport(), reports)
		further = c.newest.Log.Seats
		err := v.catchUp(ctx, c, reports, time.Since(since))
		if err == nil {
			v.mu.Lock()
			v.override = false
			v.mu.Unlock()
			return true
		}
		if ctx.Err() == nil {
			v.setReason(err.Error())
		}
		clock.Sleep(ctx, pause)
		pause = min(pause*5/4, longest)
	}
	return false
}

// standBy waits, as a node with no seat, for the roster to change.
func (v *Voter) standBy(ctx context.Context, r roster) {
	if len(r.Seats) == 0 {
		v.setReason(noLedger)
	} else {
		v.setReason("")
	}
	select {
	case <-ctx.Done():
	case <-v.news:
	}
}

// catchUp makes one attempt to get a log that can be trusted. Its error says
// why the node goes on waiting.
func (v *Voter) catchUp(ctx context.Context, c comparison, reports []report, waited time.Duration) error {
	if source, ok := v.quorumMember(reports); ok && c.obstacle != "" {
		return v.copyFromQuorum(ctx, source)
	}
	if c.obstacle != "" {
		if v.mayOverride(c, reports, waited) {
			return v.overrule(ctx, c)
		}
		return errors.New(c.obstacle)
	}
	if _, ok := c.newest.Log.Seats.named(v.cfg.Self.Name); !ok {
		return errors.New("it has no seat in the newest log; waiting for a leader to confirm that")
	}
	if c.newest.Name != v.cfg.Self.Name {
		s, err := v.fetchNewest(ctx, c)
		if err != nil {
			return err
		}
		defer os.Remove(s.db)
		if err := v.adopt(s, c.term); err != nil {
			return err
		}
	}
	return v.confirm(ctx, c, reports)
}

// confirm asks the voters a second time, now that this node holds the newest
// log, and records their highest term.
func (v *Voter) confirm(ctx context.Context, first comparison, before []report) error {
	before = slices.DeleteFunc(before, func(r report) bool {
		_, votes := first.newest.Log.Seats.voters().named(r.Name)
		return !votes
	})
	var peers []Peer
	for _, r := range before {
		peers = append(peers, r.from)
	}
	again := v.survey(ctx, peers, true)
	c := compare(v.idleReport(), again)
	if c.obstacle != "" || c.newest.Name != v.cfg.Self.Name || !sameRuns(before, again) {
		return errors.New("the voters changed while their logs were being compared")
	}
	v.log.Info("all ledger voters have compared logs", "term", c.newest.Log.Last.Term, "index", c.newest.Log.Last.Index)
	return v.adopt(v.idleLog(), max(first.term, c.term))
}

// quorumMember picks the leader, or else a voter that follows another node.
func (v *Voter) quorumMember(reports []report) (source Peer, ok bool) {
	for _, r := range reports {
		if r.Leader == r.Name {
			return r.from, true
		}
		if r.Log == nil && r.Leader != v.cfg.Self.Name {
			source, ok = r.from, true
		}
	}
	return source, ok
}

// copyFromQuorum replaces the log with one that holds an entry committed since
// this node stopped voting, or deletes it if the node has lost its seat.
func (v *Voter) copyFromQuorum(ctx context.Context, source Peer) error {
	v.setReason("catching up from " + source.Name)
	s, err := v.fetch(ctx, source, committedPath+"?for="+v.cfg.Self.Name)
	if errors.Is(err, errNoSeat) {
		return errors.Join(err, v.giveUpLog())
	}
	if err != nil {
		return fmt.Errorf("catching up from %s: %w", source.Name, err)
	}
	defer os.Remove(s.db)
	v.log.Info("caught up from the ledger's quorum", "from", source.Name, "index", s.applied.At.Index)
	return v.adopt(s, 0)
}

// giveUpLog deletes the log of a node that has lost its seat, but only once a
// roster without that seat is on disk. With neither, the node would pass for a
// voter with an empty disk, and help the old voters to bring their ledger back.
func (v *Voter) giveUpLog() error {
	v.saving.Lock()
	defer v.saving.Unlock()
	r := v.knownRoster()
	if _, seated := r.Seats.named(v.cfg.Self.Name); seated || len(r.Seats) == 0 {
		return nil // the next survey brings a newer one
	}
	if err := v.disk.saveRoster(r); err != nil {
		return fmt.Errorf("saving the list of ledger voters: %w", err)
	}
	v.files.Lock()
	defer v.files.Unlock()
	v.mu.Lock()
	v.stored, v.override = &stored{}, false
	v.mu.Unlock()
	return v.disk.removeLogs("")
}

func (v *Voter) fetchNewest(ctx context.Context, c comparison) (*stored, error) {
	v.setReason("copying the newest log, from " + c.newest.Name)
	s, err := v.fetch(ctx, c.newest.from, logPath)
	if err == nil && c.newest.Log.Last.after(s.log.last()) {
		err = errors.Join(errors.New("it is now older than it was"), os.Remove(s.db))
	}
	if err != nil {
		return nil, fmt.Errorf("copying the newest log, from %s: %w", c.newest.Name, err)
	}
	return s, nil
}

// adopt makes s this node's log, with a term no lower than the one given.
func (v *Voter) adopt(s *stored, term uint64) error {
	v.files.Lock()
	defer v.files.Unlock()
	next := *s
	next.log.Term = max(s.log.Term, term)
	installed, err := v.disk.install(&next, v.cfg.Self.Name)
	if installed != nil {
		v.mu.Lock()
		v.stored = installed
		v.mu.Unlock()
		v.learn(installed.applied.roster)
		if v.damaged.Swap(false) {
			v.repairs.Add(1)
		}
	}
	if err != nil {
		return fmt.Errorf("writing the ledger's log: %w", err)
	}
	return nil
}

func (v *Voter) idleLog() *stored {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.stored
}

// idleReport has no Log while etcd runs, or the disk has yet to be read.
func (v *Voter) idleReport() report {
	v.mu.Lock()
	defer v.mu.Unlock()
	r := report{Name: v.cfg.Self.Name, Boot: v.boot, Roster: v.roster, Override: v.override}
	if v.stored != nil {
		r.Log = new(v.stored.summary())
	}
	return r
}

func (v *Voter) setReason(reason string) {
	v.mu.Lock()
	changed := v.reason != reason
	v.reason = reason
	v.mu.Unlock()
	if changed && reason != "" {
		v.log.Info("not voting in the ledger", "reason", reason)
	}
}
