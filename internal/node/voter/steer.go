package voter

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	steerEvery = 250 * time.Millisecond
	// unlistedGrace lets a founder enter the node list before its absence counts.
	unlistedGrace = 10 * time.Second
	// learnerPatience is how long a learner has to catch up before another node
	// is tried, and then how long it is passed over.
	learnerPatience = time.Minute
	// moveTimeout covers two commits and a read, on a ledger that may be overloaded.
	moveTimeout = 10 * time.Second
	// handOverPause follows an offer of leadership that was not taken up. The
	// leader drops all writes while an offer stands.
	handOverPause = 5 * time.Second
)

// helm is the leader's memory between moves. Losing it only restarts the waits.
type helm struct {
	listed  map[uint64]time.Time // when each seat was first seen, or last in the node list
	seated  map[uint64]time.Time // when each seat was first seen
	shunned map[string]time.Time
	missing map[string]time.Time // since when each node has failed to answer
	knocks  map[string]*knock    // those not yet answered
	offered time.Time            // when leadership last was
}

// steer moves votes while this member leads.
func (v *Voter) steer(ctx context.Context, m *member) {
	var h *helm
	for clock.Sleep(ctx, steerEvery) {
		nodes := v.nodeList()
		if !m.leads() || len(nodes) == 0 {
			h = nil
			continue
		}
		if h == nil {
			h = &helm{shunned: map[string]time.Time{}}
		}
		s := situation{leader: v.cfg.Self.Name, seats: m.roster().Seats, nodes: nodes}
		if !h.observe(&s, time.Now()) {
			continue
		}
		v.look(ctx, m, h, &s)
		next := s.nextMove()
		if next.kind == stay || next.kind == handOver && time.Since(h.offered) < handOverPause {
			continue
		}
		if err := v.apply(ctx, m, s, next); err != nil && ctx.Err() == nil {
			v.log.Warn("could not move a ledger vote", "move", next.kind, "node", next.seat.Name, "error", err)
		}
		if next.kind == handOver {
			h.offered = time.Now()
		}
	}
}

// observe fills in who is shunned, and reports whether the node list is
// complete enough to act on.
func (h *helm) observe(s *situation, now time.Time) bool {
	listed, seated := map[uint64]time.Time{}, map[uint64]time.Time{}
	settled := true
	for _, seat := range s.seats {
		listed[seat.ID], seated[seat.ID] = now, now
		if since, ok := h.seated[seat.ID]; ok {
			seated[seat.ID] = since
		}
		if _, ok := s.node(seat.Name); !ok {
			if since, ok := h.listed[seat.ID]; ok {
				listed[seat.ID] = since
			}
			settled = settled && now.Sub(listed[seat.ID]) >= unlistedGrace
		}
		if seat.Learner && now.Sub(seated[seat.ID]) >= learnerPatience {
			h.shunned[seat.Name] = now
		}
	}
	h.listed, h.seated = listed, seated
	s.shunned = map[string]bool{}
	for name, since := range h.shunned {
		if now.Sub(since) < learnerPatience {
			s.shunned[name] = true
		} else {
			delete(h.shunned, name)
		}
	}
	return settled
}

// apply first makes sure that no earlier move, which may have timed out, has
// changed what this one was decided on.
func (v *Voter) apply(ctx context.Context, m *member, s situation, next move) error {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	err := m.barrier(ctx)
	if err != nil || !m.leads() || !slices.Equal(m.roster().Seats, s.seats) {
		return err
	}
	switch next.kind {
	case handOver:
		m.handOver(seats{next.seat})
	case add:
		n, _ := s.node(next.seat.Name)
		learner := newSeat(n.Peer)
		learner.Learner = true
		_, err = m.srv.AddMember(ctx, learner.member())
	case promote:
		_, err = m.srv.PromoteMember(ctx, next.seat.ID)
	case remove:
		_, err = m.srv.RemoveMember(ctx, next.seat.ID)
	case readdress:
		_, err = m.srv.UpdateMember(ctx, next.seat.member())
	}
	if err == nil {
		v.log.Info("moved a ledger vote", "move", next.kind, "node", next.seat.Name)
	}
	return err
}
