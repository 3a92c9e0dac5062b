package voter

import (
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Only one process may use a node's vote. etcdfiles/takings.go says how the others are stopped.

var errSupplanted = errors.New("another process has run as this node, and has taken its vote")

// giveVote commits that a process has taken a member's vote.
func (s *server) giveVote(ctx context.Context, member, process uint64) error {
	if _, err := s.etcd.DeleteRange(ctx, etcdfiles.TakingRequest(member, process)); err != nil {
		return err
	}
	return s.catchUp(ctx)
}

// recordTaking is for a process that got its vote by comparing logs, when nothing could be committed.
func (v *Voter) recordTaking(ctx context.Context, s *server) {
	for s.db.Takings()[s.id()].Process != v.process && clock.Sleep(ctx, heartbeat/10) {
		if s.serving.Load() {
			attempt, cancel := context.WithTimeout(ctx, timing.Election)
			if s.giveVote(attempt, s.id(), v.process) != nil {
				clock.Sleep(ctx, timing.Retry)
			}
			cancel()
		}
	}
}

// checkTaken refuses a copy in which another process has taken the vote after this one. Both would start from it.
func (v *Voter) checkTaken(c *etcdfiles.Copy) error {
	if c.Header.Takings[c.Header.Members.Named(v.cfg.Self.Name).ID].Process != v.process {
		return errSupplanted
	}
	return nil
}

// yield waits while another process answers at this node's address, or the two would take the vote in turns.
func (d *driver) yield(ctx context.Context) {
	d.log.Error("stopped voting; switch off all but one machine that has this node's kit", "reason", errSupplanted)
	for d.setReason(errSupplanted.Error()); d.isAnotherAtItsAddress(ctx) && clock.Sleep(ctx, timing.SlowRetry); {
	}
}

func (d *driver) isAnotherAtItsAddress(ctx context.Context) bool {
	r, err := d.ask(ctx, d.cfg.Self, withoutLog, timing.ProbeTimeout)
	return err == nil && r.Run != d.run
}
