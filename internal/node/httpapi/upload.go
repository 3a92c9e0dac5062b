package httpapi

import (
	"cmp"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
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
	var info *api.RoundInfo
	begin := func() (err error) {
		info, err = s.Node.Ingest.Begin(c.Context(), c.round, c.bank(), b)
		return err
	}
	if b.Weight == 0 { // No upload has that weight. The bank asks only for its receipt, or how the round stands.
		err := begin()
		return c.sendJSON(info, err)
	}
	ticket, err := s.admit(c, c.round, b, begin)
	if err != nil {
		return err
	}
	load := s.loadOf(c.round)
	info.Ticket, info.UpdateBytes, info.ExpectTwice = ticket, load.UpdateBytes, s.Admission.WantsTwice(load)
	if queue := s.Admission.Queue(); queue != nil {
		info.Short = queue.Short
	}
	return c.sendJSON(info, nil)
}

// probe times the request's body. The bank sends that only when the node starts to
// read it, because the request says "Expect: 100-continue".
func (s *Server) probe(c *call) error {
	load := s.loadOf(c.round)
	if load.Number == 0 || c.ContentLength != int64(load.ProbeBytes()) {
		return refusal.New(refusal.BadRequest, "a probe is for the open round, and has the length that the node asked for")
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

func (s *Server) putPiece(c *call) error {
	acks, err := s.acceptRun(c)
	state, _ := s.Node.View.Head()
	answer := api.Acks{Acks: acks, Placed: view.Placed(state.Rounds[c.round]), GiveWay: s.Admission.MustGiveWay(c.bank())}
	if err == nil && s.Admission.WantsTwice(s.loadOf(c.round)) {
		answer.Twice = s.Node.Ingest.AskForTwice(c.round, c.bank())
	}
	return c.sendJSON(answer, err)
}

// acceptRun ends its turn before the answer is sent. A bank that did not read that would keep the door shut.
func (s *Server) acceptRun(c *call) (_ []record.Ack, err error) {
	announced, err := s.readHeaders(c)
	if err != nil {
		return nil, err
	}
	defer s.Node.Control.HearRun(c.round, announced.headers)()
	endWait := s.Node.Control.KeepWaiting(c.round, c.bank())
	lease, err := s.acquire(c, admission.Request{
		Use: admission.BankPiece, Bytes: int(c.ContentLength), Sizes: announced.sizes,
	})
	endWait()
	if err != nil {
		return nil, err
	}
	defer func() { lease.Done(err) }()
	began := time.Now()
	run, err := s.readRun(c, announced, lease)
	s.Node.Control.NoteArrival(c.round, c.bank(), time.Since(began))
	defer s.Node.Control.KeepWaiting(c.round, c.bank())()
	peer := s.Admission.Self
	if run.IsAlone = c.isAlone(); !run.IsAlone {
		peer = s.Node.Ingest.SecondReplica(c.round, c.bank(), announced.headers[0].Shard)
	}
	if err == nil {
		err = lease.Work(c.Context(), peer)
	}
	if err != nil {
		lease.Release()
		return nil, err
	}
	// A copy to a slow replica may still need the buffer after this call, so Accept releases it.
	return s.Node.Ingest.Accept(c.Context(), c.bank(), run, lease.Release)
}

// isAlone reports whether the bank sends the call's pieces to the other replicas itself.
func (c *call) isAlone() bool { return c.URL.Query().Has("alone") }

func (s *Server) copyPiece(c *call) error {
	began := time.Now()
	announced, err := s.readHeaders(c)
	if err != nil {
		return err
	}
	place, _ := strconv.ParseInt(c.Header.Get(api.HeaderPlace), 10, 64) // 0 is the back of the queue
	err = s.hold(c, admission.Request{
		Use: admission.PeerPiece, Bytes: int(c.ContentLength), Sizes: announced.sizes, Place: place,
	})
	if err != nil {
		return err
	}
	run, err := s.readRun(c, announced, c.leases[len(c.leases)-1])
	if err != nil {
		return err
	}
	defer s.Node.Control.HearRun(c.round, announced.headers)()
	s.Node.Speed.NoteCopy(round.NodeName(c.caller.Name), c.ContentLength, time.Since(began))
	stored := s.Admission.NoteCopy(announced.headers[0].Bank, s.loadOf(c.round), announced.sizes...)
	ack, err := s.Node.Ingest.KeepCopy(c.Context(), run)
	stored(err == nil)
	return c.sendJSON(api.Acks{Acks: []record.Ack{ack}}, err)
}

// ackAgain reads the piece from the disk and copies it to a second replica, so
// it costs as much as a piece from the network.
func (s *Server) ackAgain(c *call) error {
	defer s.Node.Control.KeepWaiting(c.round, c.bank())()
	lease, err := s.acquire(c, admission.Request{Use: admission.BankPiece, Bytes: s.pieceSize(c)})
	if err != nil {
		return err
	}
	if err := lease.Work(c.Context(), s.Node.Ingest.SecondReplica(c.round, c.bank(), c.shard)); err != nil {
		lease.Done(err)
		lease.Release()
		return err
	}
	acks, err := s.Node.Ingest.AckAgain(c.Context(), c.bank(), c.round, c.shard, c.hash, lease.Buffer(), lease.Release)
	lease.Done(err)
	return c.sendJSON(api.Acks{Acks: acks}, err)
}

// announcedRun is a run of which only the headers have arrived.
type announcedRun struct {
	round   *round.Round
	headers []record.Acked
	sizes   []int
}

// readHeaders reads and checks the headers with which a run begins, so that a run which
// will be refused takes no memory and is not read.
func (s *Server) readHeaders(c *call) (*announcedRun, error) {
	var headers []record.Acked
	encoded := make([]byte, len(c.hashes)*round.HeaderBytes)
	if err := c.readFull(encoded, func(time.Duration) error { return nil }); err != nil {
		return nil, err
	}
	for i, hash := range c.hashes {
		h, err := record.ParseHeader(encoded[i*round.HeaderBytes:])
		if err != nil {
			return nil, err
		}
		if c.caller.Role == identity.Bank && h.Bank != c.bank() {
			return nil, refusal.New(refusal.Forbidden, "%s may not upload as %q", c.bank(), h.Bank)
		}
		headers = append(headers, record.Acked{Header: h, Hash: hash})
	}
	r, err := s.Node.Ingest.Expect(c.Context(), c.round, headers)
	if err != nil {
		return nil, err
	}
	var sizes []int
	total := 0
	for _, h := range headers {
		sizes, total = append(sizes, r.PieceBytes(h.Shard)), total+r.PieceBytes(h.Shard)
	}
	if c.ContentLength != int64(total) {
		return nil, refusal.New(refusal.BadUpdate,
			"the request for shard %d must have %d bytes, not %d; check the model and the key",
			headers[0].Shard, total, c.ContentLength)
	}
	return &announcedRun{r, headers, sizes}, nil
}

// readRun reads the rest of a run into the lease's buffers.
func (s *Server) readRun(c *call, announced *announcedRun, lease *admission.Lease) (ingest.Run, error) {
	headers := announced.headers
	digests := make([]*ingest.Digest, len(headers))
	for i, buf := range lease.Buffers() {
		copy(buf, headers[i].Bytes())
		digests[i] = ingest.NewDigest(announced.round, headers[i].Header)
	}
	check := func(silence time.Duration) error {
		if lease.MustYield(silence) {
			return errStalled()
		}
		// A straggler hears of the close now, not when its piece ends.
		_, err := s.Node.Ingest.Expect(c.Context(), c.round, headers)
		if refusal.Is(err, refusal.RoundClosed, refusal.Duplicate) {
			return err
		}
		return nil
	}
	run := ingest.Run{Round: c.round, QueuePlace: lease.Place}
	err := c.readBody(check, func(body io.Reader) error { return s.fill(c, lease, body, digests) })
	if err != nil {
		return run, err
	}
	for i, buf := range lease.Buffers() {
		if digests[i] == nil { // the piece has moved to other memory
			copy(buf, headers[i].Bytes())
		}
		run.Pieces = append(run.Pieces, ingest.Piece{
			Hash: headers[i].Hash, Data: buf, Digest: digests[i], Retain: func() func() { return lease.Retain(i) },
		})
	}
	return run, nil
}

func (s *Server) commit(c *call) error {
	defer s.Node.Control.Hear(c.round, c.bank())()
	var claim record.Claim
	if err := s.readClaim(c, &claim); err != nil {
		return err
	}
	defer s.Node.Control.KeepWaiting(c.round, c.bank())()
	entry, err := s.Node.Ingest.Commit(c.Context(), c.round, c.bank(), claim)
	if pending, ok := errors.AsType[*ingest.PendingError](err); ok {
		c.audit.Outcome = auditlog.Pending
		return c.sendJSON(&api.Receipt{Round: c.round, Entry: pending.Entry, IsPending: true}, nil)
	} else if err != nil {
		return err
	}
	q := api.CopiesQuestion{Bank: entry.Bank, Digest: entry.Digest, Challenge: claim.Challenge}
	copies := s.Node.Copies.Statements(c.Context(), c.round, q)
	receipt, err := s.signReceipt(c.round, entry)
	receipt.Copies = copies
	return c.sendJSON(receipt, err)
}

func (s *Server) confirm(c *call) error {
	entry, err := s.Node.Ingest.Confirm(c.Context(), c.round, c.bank())
	if err != nil {
		return err
	}
	return c.sendJSON(s.signReceipt(c.round, entry))
}

func (s *Server) copies(c *call) error {
	var q api.CopiesQuestion
	if err := c.readJSON(&q); err != nil {
		return err
	}
	q.Bank = c.bank()
	return c.sendJSON(s.Node.Copies.Collect(c.Context(), c.round, q))
}

func (s *Server) held(c *call) error {
	var asked []api.CopiesQuestion
	if err := c.readJSON(&asked); err != nil {
		return err
	}
	return c.sendJSON(s.Node.Copies.Held(c.Context(), c.round, asked))
}

// readClaim waits for a claim that arrives slowly. With key holders it carries hundreds of
// kilobytes of shares, which a slow link could never deliver in the time that readJSON allows.
func (s *Server) readClaim(c *call, claim *record.Claim) error {
	if len(c.leases) == 0 {
		return c.readJSON(claim) // it is too small to need a lease
	}
	began := time.Now()
	check := func(time.Duration) error {
		// The memory is this claim's for as long as readJSON would allow, and then while nobody else waits for it.
		if c.leases[0].MustYield(time.Since(began) - timing.Stall) {
			return refusal.New(refusal.Overloaded, "the claim arrives too slowly; send it again")
		}
		err := s.Node.Ingest.ExpectClaim(c.Context(), c.round, c.bank())
		if refusal.Is(err, refusal.RoundClosed, refusal.Duplicate) {
			return err
		}
		return nil
	}
	return c.readBody(check, func(body io.Reader) error { return c.decodeJSON(body, maxJSONBytes, claim) })
}

func (s *Server) signReceipt(n round.Number, entry record.Entry) (*api.Receipt, error) {
	signature, err := s.Credentials.Sign(api.PurposeReceipt, entry.ReceiptMessage(n))
	partner, witnesses := s.Node.Witness.Partner(), s.Node.Witness.WitnessesOfReceipt()
	partner = cmp.Or(partner, s.Node.Witness.Partner()) // A node may have fallen silent in between.
	return &api.Receipt{
		Round: n, Entry: entry, Signature: signature,
		Witnesses: witnesses, Partner: partner, Starts: s.Node.Witness.Starts(),
	}, err
}
