package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// status tells a bank less than an operator.
func (s *Server) status(c *call) error {
	if c.caller.Role == identity.Bank {
		return c.sendJSON(s.Node.Status.StatusForBanks(c.Context()))
	}
	return c.sendJSON(s.Node.Status.Status(c.Context()))
}

func (s *Server) overview(c *call) error { return c.sendJSON(s.Watcher.Overview(), nil) }
func (s *Server) activity(c *call) error { return c.sendJSON(s.Watcher.Activity(), nil) }

// counted serves a route, and counts and times it.
func (s *Server) counted(route Route) http.HandlerFunc {
	count, countFailure := s.Metrics.Route(route.Pattern), s.Metrics.FailuresOf(route.Pattern)
	return func(w http.ResponseWriter, r *http.Request) {
		c, began := &call{w: w, Request: r}, time.Now()
		if err := s.serve(route, c); err != nil {
			s.refuse(c, err)
			countFailure(time.Since(began))
			return
		}
		sent, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64) // none is 0
		count(time.Since(began), max(r.ContentLength, 0), sent)
		s.auditSuccess(c, sent)
	}
}

// noteOtherVersion lets the operators see who is refused for its protocol.
func (s *Server) noteOtherVersion(c *call, refused error) {
	if !refusal.Is(refused, refusal.Incompatible) {
		return
	}
	program := api.ProgramIn(c.Header)
	s.Node.Status.RefusedForVersion(c.caller, program.Protocol)
	if c.caller.Role == identity.Node { // This one may be the odd one, and should then write nothing.
		if s.OnIncompatibleNode != nil {
			s.OnIncompatibleNode()
		}
	} else if s.Node.View.Joined() {
		s.Postbox.Saw(c.caller, c.TLS.PeerCertificates[0], program)
	}
}

// tracked shows a step of an upload on the status page.
func tracked(handle func(*Server, *call) error) func(*Server, *call) error {
	return func(s *Server, c *call) error {
		var pieceBytes int64
		done := s.Watcher.Track(c.round, c.bank())
		defer func() { done(pieceBytes) }()
		err := handle(s, c)
		if err == nil && c.Method == http.MethodPut {
			pieceBytes = c.ContentLength
		}
		return err
	}
}
