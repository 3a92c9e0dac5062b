package httpapi

import (
	"bytes"
	"io"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// The steps of an upload, in order: begin, perhaps a probe, the pieces, and commit.

func (s *Server) begin(c *call) error {
	var b api.Begin
	if err := c.readJSON(&b); err != nil {
		return err
	}
	info, err := s.Node.Ingest.Begin(c.Context(), c.round, c.bank(), b)
	if err != nil {
		return err
	}
	load, arrived := s.loadOf(c.round), time.Now()
	ticket, err := s.Admission.Admit(c.Context(), c.bank(), load, b.Ticket, func() bool { return s.Node.Ingest.HasTimeForAll(c.round) })
	if err == nil && time.Since(arrived) > 2*timing.RoundTrip {
		info, err = s.Node.Ingest.Begin(c.Context(), c.round, c.bank(), b) // the round may have closed meanwhile
	}
	if err != nil {
		return err
	}
	info.Ticket, info.Wait, info.UpdateBytes, info.ProbeBytes = ticket.Token, !ticket.Admitted, load.UpdateBytes, load.ProbeBytes()
	return c.sendJSON(info, nil)
}

// probe times the request's body. The bank sends that only when the node starts to
// read it, because the request says "Expect: 100-continue".
func (s *Server) probe(c *call) error {
	load := s.loadOf(c.round)
	if load.Number == 0 || c.ContentLength != int64(load.ProbeBytes()) {
		return refusal.New(refusal.BadRequest, "a probe is for the open round, and has the length that begin gave")
	}
	ticket, again, err := s.Admission.Probe(c.Context(), c.bank(), load, func() (time.Duration, error) {
		c.setReadDeadline(time.Now().Add(timing.QueueWait))
		defer c.setReadDeadline(time.Time{})
		// The clock starts at the first byte, so that the round trip does not count.
		_, err := io.CopyN(io.Discard, c.Body, 1)
		began := time.Now()
		if err == nil {
			_, err = io.Copy(io.Discard, c.Body)
		}
		return time.Since(began), err
	})
	return c.sendJSON(api.Probed{Ticket: ticket.Token, Again: again}, err)
}

func (s *Server) putPiece(c *call) (err error) {
	header, err := s.readHeader(c)
	if err != nil {
		return err
	}
	lease, err := s.acquire(c, admission.Request{Use: admission.BankPiece, Bytes: int(c.ContentLength)})
	if err != nil {
		return err
	}
	defer func() { lease.Done(err) }()
	piece, err := s.readPiece(c, header, lease)
	if err != nil {
		lease.Release()
		return err
	}
	// A copy to a slow replica may still need the buffer after this call, so Accept releases it.
	acks, err := s.Node.Ingest.Accept(c.Context(), c.bank(), piece, lease.Release)
	return c.sendJSON(api.Acks{Acks: acks}, err)
}

func (s *Server) copyPiece(c *call) error {
	header, err := s.readHeader(c)
	if err != nil {
		return err
	}
	place, _ := strconv.ParseInt(c.Header.Get(api.HeaderPlace), 10, 64) // 0 is the back of the queue
	if err := s.hold(c, admission.Request{Use: admission.PeerPiece, Bytes: int(c.ContentLength), Place: place}); err != nil {
		return err
	}
	piece, err := s.readPiece(c, header, c.leases[len(c.leases)-1])
	if err != nil {
		return err
	}
	ack, err := s.Node.Ingest.KeepCopy(c.Context(), piece)
	return c.sendJSON(api.Acks{Acks: []round.Ack{ack}, Behind: s.Admission.IsBehind()}, err)
}

// ackAgain reads the piece from the disk and copies it to a second replica, so
// it costs as much as a piece from the network.
func (s *Server) ackAgain(c *call) error {
	lease, err := s.acquire(c, admission.Request{Use: admission.BankPiece, Bytes: s.pieceSize(c)})
	if err != nil {
		return err
	}
	acks, err := s.Node.Ingest.AckAgain(c.Context(), c.bank(), c.round, c.shard, c.hash, lease.Buffer(), lease.Release)
	lease.Done(err)
	return c.sendJSON(api.Acks{Acks: acks}, err)
}

// readHeader reads and checks a piece's header, so that a piece which will be
// refused takes no memory and is not read.
func (s *Server) readHeader(c *call) (h round.Header, err error) {
	encoded := make([]byte, round.HeaderBytes)
	if err := c.readFull(encoded, func(time.Duration) error { return nil }); err != nil {
		return h, err
	}
	if h, err = round.ParseHeader(encoded); err != nil {
		return h, err
	}
	if c.caller.Role == identity.Bank && h.Bank != c.bank() {
		return h, refusal.New(refusal.Forbidden, "%s may not upload as %q", c.bank(), h.Bank)
	}
	r, err := s.Node.Ingest.Expect(c.Context(), c.round, h, c.hash)
	if err != nil {
		return h, err
	}
	if size := r.PieceBytes(h.Shard); c.ContentLength != int64(size) {
		return h, refusal.New(refusal.BadUpdate, "a piece of shard %d has %d bytes, not %d; check the model and the key", h.Shard, size, c.ContentLength)
	}
	return h, nil
}

// readPiece reads the rest of a piece into the lease's buffer.
func (s *Server) readPiece(c *call, h round.Header, lease *admission.Lease) (ingest.Piece, error) {
	p := ingest.Piece{Round: c.round, Hash: c.hash, QueuePlace: lease.Place, Share: lease.Share}
	check := func(silence time.Duration) error {
		if lease.MustYield(silence) {
			return errStalled()
		}
		// A straggler hears of the close now, not when its piece ends.
		if _, err := s.Node.Ingest.Expect(c.Context(), c.round, h, c.hash); refusal.Is(err, refusal.RoundClosed, refusal.Duplicate) {
			return err
		}
		return nil
	}
	err := lease.Receive(c.Context(), func() error {
		return c.readBody(check, func(body io.Reader) error { return s.fill(c, lease, io.MultiReader(bytes.NewReader(h.Bytes()), body)) })
	})
	if err == nil {
		p.Data = lease.Buffer()
	}
	return p, err
}

func (s *Server) commit(c *call) error {
	var claim round.Claim
	if err := s.readClaim(c, &claim); err != nil {
		return err
	}
	entry, err := s.Node.Ingest.Commit(c.Context(), c.round, c.bank(), claim)
	if err != nil {
		return err
	}
	return c.sendJSON(s.signReceipt(c.round, entry))
}

// readClaim waits for a claim that arrives slowly. With key holders it carries hundreds of
// kilobytes of shares, which a slow link could never deliver in the time that readJSON allows.
func (s *Server) readClaim(c *call, claim *round.Claim) error {
	if len(c.leases) == 0 {
		return c.readJSON(claim) // it is too small to need a lease
	}
	began := time.Now()
	check := func(time.Duration) error {
		// The memory is this claim's for as long as readJSON would allow, and then while nobody else waits for it.
		if c.leases[0].MustYield(time.Since(began) - timing.Stall) {
			return refusal.New(refusal.Overloaded, "the claim arrives too slowly; send it again")
		}
		if err := s.Node.Ingest.ExpectClaim(c.Context(), c.round, c.bank()); refusal.Is(err, refusal.RoundClosed, refusal.Duplicate) {
			return err
		}
		return nil
	}
	return c.readBody(check, func(body io.Reader) error { return c.decodeJSON(body, claim) })
}

func (s *Server) signReceipt(n round.Number, entry round.Entry) (*api.Receipt, error) {
	signature, err := s.Credentials.Sign(api.PurposeReceipt, entry.Statement(n))
	return &api.Receipt{Round: n, Entry: entry, Signature: signature}, err
}
