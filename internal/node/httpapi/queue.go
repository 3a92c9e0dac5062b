package httpapi

import (
	"net/http"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// admit does some work for a bank once there is room for its upload to round n, and returns its ticket.
func (s *Server) admit(c *call, n round.Number, b api.Begin, work func() error) (ticket string, err error) {
	if _, err := s.Node.View.Current(); err != nil {
		return "", err
	}
	defer s.Node.Control.KeepWaiting(n, c.bank())()
	wantsPulses := c.URL.Query().Get("pulse") == "1"
	admitted, err := s.Admission.Admit(c.Context(), admission.Visit{
		Bank: c.bank(), Token: b.Ticket, GivesWay: b.GivesWay,
		Round:    func() admission.Round { return admission.UploadIn(s.state(), n, s.Admission.Self, c.bank()) },
		Progress: func() (int, bool) { return admission.ProgressIn(s.state(), n, c.bank()) },
		Pulse: func(p api.Pulse) error {
			if s.Admission.Room() <= 0 {
				s.Node.Control.NoteCrowd()
			}
			err := s.checkWorthWaiting()
			if err == nil && wantsPulses {
				c.sendPulse(p)
			}
			return err
		},
		Work: func() error {
			if err := s.Node.View.Authorize(c.Context(), c.caller); err != nil { // It may have been revoked meanwhile.
				return err
			}
			return work()
		},
	})
	return admitted.Token, err
}

// checkWorthWaiting sends the banks in the queue elsewhere if the trouble is this node's own.
func (s *Server) checkWorthWaiting() error {
	view := s.Node.View
	view.Ledger.Activity().Note() // An idle node's view may be too old for the next test.
	if _, isOut := view.OutOfTouch(); isOut {
		return view.Redirect(refusal.New(refusal.Unavailable,
			"%s is out of touch with the ledger; try another node", view.Self.Name))
	}
	if self, _ := s.state().Node(view.Self.Name); self.Down || self.Slow {
		return view.Redirect(refusal.New(refusal.Unavailable, "%s is slower than the others; try another node", self.Name))
	}
	return nil
}

func (s *Server) inflow(c *call) error { return c.sendJSON(s.Admission.Inflow(), nil) }

// Room is how many more banks the machine would greet just now. s must be the first model's server.
func (s *Server) Room() int {
	if !s.Node.View.Joined() {
		return transport.Starting
	}
	// The model with the most room counts, so that a busy one keeps no other's banks out.
	room := s.Admission.Room()
	s.models.Range(func(_, other any) bool {
		room = max(room, other.(*Server).Admission.Room())
		return true
	})
	return room
}

func (c *call) sendPulse(p api.Pulse) {
	_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(timing.Stall)) // as in setReadDeadline
	p.Send(c.w)
}
