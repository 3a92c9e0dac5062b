package httpapi

// The calls about snapshots of the base. A chunk's number takes the place of a shard's.

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

const putChunkPattern = "PUT /v1/base/{hash}/{shard}"

var baseReaders = []identity.Role{identity.Bank, identity.Operator, identity.Node}

// Dial returns the connection to another node.
func (p *Peers) Dial(node round.Node) (*api.Conn, error) { return p.conn(node) }

func (s *Server) heldBase(c *call) error { return c.sendJSON(s.Keeper.Held(), nil) }
func (s *Server) basePin(c *call) error  { return c.sendJSON(s.Keeper.Pin(c.hash)) }

func (s *Server) baseChunk(c *call) error {
	p, err := s.Keeper.Pin(c.hash)
	if err != nil {
		return err
	}
	// It counts as a download of the first round that the reader needs, so that each later one has its own budget.
	c.round = max(p.Round, 1)
	if s.state().Rounds[c.round] == nil {
		c.round = s.state().Newest
	}
	if err := s.hold(c, admission.Request{Use: admission.Download, Bytes: snapshot.ChunkBytes}); err != nil {
		return err
	}
	return c.sendBytes(s.Keeper.Chunk(c.hash, c.shard))
}

func (s *Server) offerBase(c *call) error {
	p := new(snapshot.Pin)
	if err := c.readJSON(p); err != nil {
		return err
	}
	if p.Round == 0 && c.caller.Role != identity.Operator {
		return refusal.New(refusal.Forbidden, "only an operator gives the initial weights; use a kit of that role")
	}
	return c.sendJSON(s.Keeper.Offer(c.Context(), p))
}

func (s *Server) putBaseChunk(c *call) error {
	if c.ContentLength < 1 || c.ContentLength > snapshot.ChunkBytes {
		return refusal.New(refusal.BadRequest, "a chunk has 1 to %d bytes; give its length", snapshot.ChunkBytes)
	}
	if err := s.hold(c, admission.Request{Use: admission.Message, Bytes: int(c.ContentLength)}); err != nil {
		return err
	}
	data := make([]byte, c.ContentLength)
	if err := c.readFull(data, func(time.Duration) error { return nil }); err != nil {
		return err
	}
	return c.sendJSON(s.Keeper.Put(c.hash, c.shard, data))
}
