package httpapi

import (
	"net/http"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// Banks need to notice quickly that a node has stopped only when a round is about to publish.
	quickPulse, slowPulse = timing.RoundTrip * 3 / 2, 12 * timing.RoundTrip
	// A round is near its end shortly before its deadline, or once only one bank in so many is missing.
	nearDeadline, lastBanks = slowPulse + 4*timing.RoundTrip, 20
	// maxEarlyConnections bounds the connections that waiting banks are invited to open at a node.
	maxEarlyConnections = 2048
)

// pulse tells a waiting reader that this node is alive, and returns when to do so again.
func (s *Server) pulse(c *call, state *round.State) time.Duration {
	// A node that may have missed the publication falls silent, so that its readers ask another.
	if age, _ := s.Node.View.OutOfTouch(); age > timing.Election {
		return quickPulse
	}
	p := api.Pulse{Next: slowPulse}
	if r := state.Rounds[c.round]; r != nil && s.isNearEnd(state, r) {
		p.Next, p.Connect = quickPulse, r.Banks*min(len(r.Placement), api.MaxDownloadsAtOnce) <= maxEarlyConnections*len(state.Nodes)
	}
	for _, node := range state.Nodes {
		if node.Down || node.Slow {
			p.Avoid = append(p.Avoid, node.Name)
		}
	}
	_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(timing.Stall)) // as in setReadDeadline
	p.Send(c.w)
	return p.Next
}

func (s *Server) isNearEnd(state *round.State, r *round.Round) bool {
	in := state.ReceiptCount(r)
	return r.Phase != round.Open || (r.Banks-in)*lastBanks <= max(r.Banks, lastBanks) ||
		in >= r.Quorum && r.Deadline-s.Node.Control.RoundAge(state) < nearDeadline
}
