package server

import (
	"context"
	"encoding/base64"
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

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
	info, err := s.Node.Begin(c.Context(), c.round, c.bank(), b)
	if err != nil || b.WaitMS == 0 || info.Straggler {
		return c.sendJSON(info, err)
	}
	ctx, cancel := context.WithTimeout(c.Context(), min(time.Duration(b.WaitMS)*time.Millisecond, maxQueueWait))
	defer cancel()
	arrived, timeForAll := time.Now(), func() bool { return s.Node.HasTimeForAll(c.round) }
	if err := s.gate.pass(ctx, info.Ticket, time.Duration(b.WaitedMS)*time.Millisecond, info.UpdateBytes, timeForAll); err != nil {
		return err
	}
	if time.Since(arrived) > gateLook {
		// The round may have closed, and the ticket must come after those given out meanwhile.
		info, err = s.Node.Begin(c.Context(), c.round, c.bank(), b)
	}
	return c.sendJSON(info, err)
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
	if err := c.hold(download, s.manifestBytes(c.round)); err != nil {
		return err
	}
	waitMs, _ := strconv.ParseUint(c.URL.Query().Get("wait_ms"), 10, 32)
	m, err := s.Node.Manifest(c.Context(), c.round, min(time.Duration(waitMs)*time.Millisecond, api.MaxWait))
	if err == nil {
		err = s.Node.Authorize(c.Context(), c.caller) // it may have been revoked while it waited
	}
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
	return func(s *Server, c *call) error {
		sizes := s.fileSizes(c)
		bytes := sizes.sum
		if part == api.Aggregate {
			bytes = sizes.aggregate
		}
		if err := c.hold(download, bytes); err != nil {
			return err
		}
		return c.sendBytes(s.Node.Shard(c.Context(), c.round, c.shard, part))
	}
}

type fileSizes struct{ piece, sum, aggregate int }

// fileSizes says how much memory each file of the call's shard takes to read.
// All readers share one copy of the latest aggregate, so that takes none.
func (s *Server) fileSizes(c *call) (sizes fileSizes) {
	state, _ := s.Node.Ledger.State()
	r := state.Rounds[c.round]
	if r == nil || c.shard >= len(r.Placement) {
		return sizes
	}
	count := r.Span(c.shard).Count
	if c.round < state.Latest {
		sizes.aggregate = count * r.Params.ShrunkBytes()
	}
	sizes.piece, sizes.sum = r.PieceBytes(c.shard), count*r.Params.SumBytes()
	return sizes
}

// manifestBytes estimates the memory of a manifest, encoded and parsed. All
// readers share one copy of the latest.
func (s *Server) manifestBytes(n round.Number) int {
	const fixed, perBank = 64 << 10, 512
	if state, _ := s.Node.Ledger.State(); n < state.Latest {
		return fixed + perBank*len(state.Members)
	}
	return 0
}

// peerFile waits for the node to know the ledger, and so who has been revoked.
func (s *Server) peerFile(c *call) error {
	if !s.Node.Joined() {
		return refusal.New(refusal.Unavailable, "this node is starting; try another")
	}
	sizes := s.fileSizes(c)
	if err := c.hold(peerPiece, max(sizes.piece, sizes.sum)); err != nil {
		return err
	}
	return c.sendBytes(s.Node.File(c.round, c.shard, c.hash))
}

func (s *Server) peerManifest(c *call) error {
	if err := c.hold(peerPiece, s.manifestBytes(c.round)); err != nil {
		return err
	}
	return c.sendBytes(s.Node.ArchivedManifest(c.round))
}
