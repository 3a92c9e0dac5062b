package httpapi

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// Banks need to notice quickly that a node has stopped only when a round is about to publish.
	// With these, a bank notices within 0.9 s and three round trips (journal/round-trips.md).
	quickPulse, slowPulse = 375 * time.Millisecond, 3 * time.Second
	// In a crowd the quick ones are at least [timing.Crowding] apart, and the slow ones so many times that.
	crowdingsInSlowPulse = 4
	// A round is near its end shortly before its deadline, or once only one bank in so many is missing.
	lastBanks = 20
	// overdueAfter is longer than a healthy round takes from its close to its publication.
	// Banks then connect early, which saved 0.2 to 0.4 s at a paused close (journal/paused-at-the-close.md).
	overdueAfter = 250 * time.Millisecond
	// maxEarlyConnections bounds the connections that waiting banks are invited to open at a node.
	maxEarlyConnections = 2048
)

// pulse tells a waiting reader that this node is alive, and returns when to do so again.
func (s *Server) pulse(c *call, state *rules.State) time.Duration {
	s.Node.View.Ledger.Activity().Note() // An idle node's view may be too old for the next test.
	// A node that may have missed the publication falls silent, so that its readers ask another.
	r, oldest := state.Rounds[c.round], timing.Election
	quick, slow := quickPulse, slowPulse
	if r != nil {
		crowding := timing.Crowding(r.Banks, len(state.Nodes))
		quick, slow = max(quick, crowding), max(slow, crowdingsInSlowPulse*crowding)
	}
	isNearEnd := r != nil && s.isNearEnd(state, r, slow+time.Second)
	// With many banks, an old view more likely means a busy ledger, which their moving would make busier.
	if r != nil && r.Banks >= timing.ManyBanks {
		if oldest = timing.Stall; isNearEnd {
			oldest = 2 * timing.LedgerRequest
		}
	}
	if age, _ := s.Node.View.OutOfTouch(); age > oldest {
		return quick
	}
	p := api.Pulse{Next: slow}
	if isNearEnd {
		p.Next = quick
		p.Connect = r.Banks*min(r.Shards(), api.MaxDownloadsAtOnce) <= maxEarlyConnections*len(state.Nodes)
		// Only banks that may connect can act on the news, so the others get no extra pulse.
		if ago, ends := s.sinceClose(state, r); ends && p.Connect {
			p.Overdue = ago >= overdueAfter
			if !p.Overdue {
				p.Next = min(p.Next, overdueAfter-ago)
			}
		}
	}
	for _, node := range state.Nodes {
		if node.IsShunned() {
			p.Avoid = append(p.Avoid, node.Name)
		}
	}
	c.sendPulse(p)
	// The usual pauses end a little early, on a shared tick, so that the node wakes once for all its waiting readers.
	if p.Next == slow || p.Next == quick {
		return clock.UntilTick(p.Next)
	}
	return p.Next
}

func (s *Server) isNearEnd(state *rules.State, r *round.Round, nearDeadline time.Duration) bool {
	in := state.ReceiptCount(r)
	return r.Phase != round.Open || (r.Banks-in)*lastBanks <= max(r.Banks, lastBanks) ||
		in >= r.Quorum && r.Deadline-s.Node.Control.RoundAge(state) < nearDeadline
}

// sinceClose returns how long ago a round closed or should have, which is negative before its
// deadline. The deadline counts too, because no round can close while the ledger has no leader.
func (s *Server) sinceClose(state *rules.State, r *round.Round) (ago time.Duration, ends bool) {
	ago = s.Node.Control.RoundAge(state) - r.Deadline
	if r.Phase != round.Open {
		return max(time.Since(r.ClosedAt), ago), true
	}
	return ago, state.ReceiptCount(r) >= r.Quorum
}
