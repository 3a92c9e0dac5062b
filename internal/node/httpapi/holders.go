package httpapi

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// envelopeBytesPerHolder is a little more than one holder's share and card take in a claim.
const envelopeBytesPerHolder = 52 << 10

func (s *Server) holderCalls(c *call) error {
	wait := api.PollWait
	if c.URL.Query().Get("wait") != "true" {
		wait = 0
	}
	answer := api.Calls{Calls: s.Node.Relay.Poll(c.Context(), c.caller.Name, wait)}
	if len(answer.Calls) == 0 {
		for _, node := range s.state().Nodes {
			answer.Nodes = append(answer.Nodes, api.Address{Name: node.Name, URL: node.URL})
		}
	}
	return c.sendJSON(answer, nil)
}

func (s *Server) holderAnswer(c *call) error {
	var a holders.Answer
	if err := c.readJSON(&a); err != nil {
		return err
	}
	s.Node.Relay.Deliver(c.caller.Name, a)
	return c.sendJSON(struct{}{}, nil)
}

func (s *Server) sharesAgain(c *call) error {
	envelope := new(holders.Envelope)
	if err := c.readJSON(envelope); err != nil {
		return err
	}
	return c.sendJSON(struct{}{}, s.Node.Relay.TakeAgain(c.Context(), c.round, c.bank(), envelope))
}

func (s *Server) lateSums(c *call) error {
	if err := s.holdDownload(c, s.manifestBytes()); err != nil {
		return err
	}
	m, err := s.Node.Download.Manifest(c.Context(), c.round, 0)
	if err != nil {
		return err
	}
	sums, err := s.Node.Relay.LateSums(c.Context(), m.Manifest)
	return c.sendJSON(api.KeySums{Sums: sums}, err)
}

func (s *Server) sketchPiece(c *call) error {
	var request api.SketchRequest
	if err := c.readJSON(&request); err != nil {
		return err
	}
	// An upload that is being screened has all but finished, so it goes to the front of the queue.
	if err := s.hold(c, admission.Request{Use: admission.PeerPiece, Bytes: s.pieceSize(c), Place: 1}); err != nil {
		return err
	}
	buf := c.leases[len(c.leases)-1].Buffer()
	return c.sendJSON(s.Node.Ingest.Sketch(c.round, c.shard, c.hash, request.Challenge, buf))
}

// Sketch implements aggregator.Peers. A node asks even itself over the network, so that
// the piece's memory is leased in one place.
func (p *Peers) Sketch(
	ctx context.Context, from round.Node, n round.Number, shard int, piece round.Hash, r api.SketchRequest,
) ([]uint64, error) {
	conn, err := p.conn(from)
	if err != nil {
		return nil, err
	}
	return conn.Sketch(ctx, n, shard, piece, r)
}

// signedBytes is how much of a bank's JSON body is charged as signatures to check.
// An envelope of shares has only one, and pays for its screening at a tenth of its size.
func (s *Server) signedBytes(jsonBytes int) int {
	state := s.state()
	if r := state.Rounds[state.Newest]; r != nil && r.Key.Holders != nil {
		return jsonBytes - min(jsonBytes, envelopeBytesPerHolder*len(r.Key.Holders.Seats))*9/10
	}
	return jsonBytes
}
