package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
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
