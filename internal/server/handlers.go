package server

import (
	"encoding/base64"
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/api"
	"github.com/sealedsum/sealedsum/internal/refusal"
	"github.com/sealedsum/sealedsum/internal/round"
)

const maxReasonBytes = 200

func (s *Server) ping(c *call) error {
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) latest(c *call) error { return c.sendJSON(s.Node.Latest(c.Context())) }
func (s *Server) round(c *call) error  { return c.sendJSON(s.Node.Round(c.Context(), c.round)) }
func (s *Server) health(c *call) error { return c.sendJSON(s.Health(), nil) }

func (s *Server) begin(c *call) error {
	var b api.Begin
	if err := c.readJSON(&b); err != nil {
		return err
	}
	return c.sendJSON(s.Node.Begin(c.Context(), c.round, c.bank(), b))
}

func (s *Server) commit(c *call) error {
	var claim round.Claim
	if err := c.readJSON(&claim); err != nil {
		return err
	}
	entry, err := s.Node.Commit(c.Context(), c.round, c.bank(), claim)
	if err != nil {
		return err
	}
	return c.sendJSON(s.signReceipt(c.round, entry))
}

func (s *Server) signReceipt(n round.Number, entry round.Entry) (*api.Receipt, error) {
	signature, err := s.Credentials.Sign(api.PurposeReceipt, entry.Statement(n))
	return &api.Receipt{Round: n, Entry: entry, Signature: signature}, err
}

// manifest signs only now, when the node has seen the publication committed.
// No signed manifest exists before that.
func (s *Server) manifest(c *call) error {
	waitMs, _ := strconv.ParseUint(c.URL.Query().Get("wait_ms"), 10, 32)
	m, err := s.Node.Manifest(c.Context(), c.round, min(time.Duration(waitMs)*time.Millisecond, api.MaxWait))
	if err != nil {
		return err
	}
	signature, err := s.Credentials.Sign(api.PurposeManifest, m.Hash[:])
	if err != nil {
		return err
	}
	c.w.Header().Set(api.HeaderCertificate, base64.StdEncoding.EncodeToString(signature.Certificate))
	c.w.Header().Set(api.HeaderSignature, base64.StdEncoding.EncodeToString(signature.Value))
	return c.sendBytes(m.Encoded, nil)
}

func shard(part api.Part) func(*Server, *call) error {
	return func(s *Server, c *call) error { return c.sendBytes(s.Node.Shard(c.Context(), c.round, c.shard, part)) }
}

func (s *Server) peerFile(c *call) error     { return c.sendBytes(s.Node.File(c.round, c.shard, c.hash)) }
func (s *Server) peerManifest(c *call) error { return c.sendBytes(s.Node.ArchivedManifest(c.round)) }

// order commits an operator's rule.
func (s *Server) order(c *call, rule func(*round.State, round.Order) (*round.Change, error)) error {
	o := round.Order{Operator: c.caller.Name, Now: time.Now().UTC()}
	_, err := s.Node.Update(c.Context(), func(state *round.State) (*round.Change, error) { return rule(state, o) })
	return c.sendJSON(struct{}{}, err)
}

func (s *Server) open(c *call) error {
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) { return state.OpenRound(o, c.round) })
}

func (s *Server) abandon(c *call) error {
	var a api.Abandon
	if err := c.readJSON(&a); err != nil {
		return err
	}
	if a.Reason == "" || len(a.Reason) > maxReasonBytes {
		return refusal.New(refusal.BadRequest, "give a reason of 1 to %d bytes", maxReasonBytes)
	}
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) {
		return state.Abandon(o, c.round, a.Reason)
	})
}
