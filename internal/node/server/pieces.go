package server

import (
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// maxStallWhenBusy is how long a silent sender may keep a buffer that
	// another is waiting for.
	maxStallWhenBusy = 2 * time.Second
	// turns is how many banks' pieces a node works on at once: enough to keep
	// its disk and its links busy.
	turns          = 16
	maxTurnReading = 100 * time.Millisecond
)

func (s *Server) putPiece(c *call) error {
	// The piece counts against its bank's quota while it waits for a turn, too.
	place, err := s.memory.acquire(c.Context(), waitingPiece, c.caller, 0, 0)
	if err != nil {
		return err
	}
	defer place.release()
	p, head, err := s.announce(c)
	if err != nil {
		return err
	}
	// Only a few pieces are worked on at once, the earliest uploads' first. The
	// rest wait unread, so that a busy node finishes updates instead of
	// advancing all of them a little.
	endTurn, err := s.turns.take(c.Context(), 1, p.Ticket)
	if err != nil {
		return err
	}
	defer endTurn()
	// A slow sender gives up its turn while it sends, and then has the next one:
	// its piece holds a buffer, and no new piece should be read before it is done.
	slow := time.AfterFunc(maxTurnReading, endTurn)
	release, err := s.readPiece(c, &p, head, bankPiece)
	if kept := slow.Stop(); err != nil {
		return err
	} else if !kept {
		if endTurn, err = s.turns.take(c.Context(), 1, aheadOfAll); err != nil {
			release()
			return err
		}
		defer endTurn()
	}
	acks, err := s.Node.Accept(c.Context(), c.bank(), p, release)
	return c.sendJSON(api.Acks{Acks: acks}, err)
}

func (s *Server) copyPiece(c *call) error {
	p, head, err := s.announce(c)
	if err != nil {
		return err
	}
	release, err := s.readPiece(c, &p, head, peerPiece)
	if err != nil {
		return err
	}
	defer release()
	ack, err := s.Node.KeepCopy(c.Context(), p)
	return c.sendJSON(api.Acks{Acks: []round.Ack{ack}, Behind: s.isBehind(p.Ticket)}, err)
}

// ackAgain reads the piece from the disk and copies it to the other replicas, so
// it needs the same memory as a piece from the network.
func (s *Server) ackAgain(c *call) error {
	l, err := s.memory.acquire(c.Context(), bankPiece, c.caller, s.fileSizes(c).piece, time.Now().UnixMilli())
	if err != nil {
		return err
	}
	acks, err := s.Node.AckAgain(c.Context(), c.bank(), c.round, c.shard, c.hash, l.buffer(), l.release)
	return c.sendJSON(api.Acks{Acks: acks}, err)
}

// announce reads and checks a piece's header, so that a piece which will be
// refused takes no buffer and is not read.
func (s *Server) announce(c *call) (p aggregator.Piece, header []byte, err error) {
	header = make([]byte, round.HeaderBytes)
	if err := c.readFull(header, func(time.Duration) error { return nil }); err != nil {
		return p, nil, err
	}
	h, err := round.ParseHeader(header)
	if err != nil {
		return p, nil, err
	}
	if c.caller.Role == identity.Bank && h.Bank != c.bank() {
		return p, nil, refusal.New(refusal.Forbidden, "%s may not upload as %q", c.bank(), h.Bank)
	}
	r, err := s.Node.Expect(c.Context(), c.round, h, c.hash)
	if err != nil {
		return p, nil, err
	}
	size := r.PieceBytes(h.Shard)
	if c.ContentLength != int64(size) {
		return p, nil, refusal.New(refusal.BadUpdate, "a piece of shard %d has %d bytes, not %d; check the model and the key", h.Shard, size, c.ContentLength)
	}
	// A ticket decides only the order of service, and none is older than Begin could make it.
	ticket, err := strconv.ParseInt(c.Header.Get(api.HeaderTicket), 10, 64)
	if err != nil {
		ticket = time.Now().UnixMilli()
	}
	return aggregator.Piece{Round: c.round, Hash: c.hash, Ticket: max(ticket, r.OpenedAt.Add(-r.Deadline).UnixMilli())}, header, nil
}

// readPiece reads the rest of an announced piece into p.Data.
func (s *Server) readPiece(c *call, p *aggregator.Piece, header []byte, u use) (release func(), err error) {
	l, err := s.memory.acquire(c.Context(), u, c.caller, int(c.ContentLength), p.Ticket)
	if err != nil {
		return nil, err
	}
	p.Data, release = l.buffer(), l.release
	h, _ := round.ParseHeader(header) // announce has checked it
	number, hash := p.Round, p.Hash
	err = c.readFull(p.Data[copy(p.Data, header):], func(silence time.Duration) error {
		if silence > maxStallWhenBusy && l.pool.contended() {
			return errStalled()
		}
		// A straggler hears of the close now, not when its piece ends.
		if _, err := s.Node.Expect(c.Context(), number, h, hash); refusal.Is(err, refusal.RoundClosed, refusal.Duplicate) {
			return err
		}
		return nil
	})
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func errStalled() error {
	return refusal.New(refusal.Overloaded, "the piece stopped arriving; send it again")
}

// readFull waits for a slow sender but not for a silent one. Now and then it
// tells check how long the sender has been silent, and stops at its refusal.
func (c *call) readFull(buf []byte, check func(silence time.Duration) error) error {
	var reads atomic.Int64
	done, stopped := make(chan struct{}), make(chan error)
	go func() {
		ticker := time.NewTicker(maxStallWhenBusy / 4)
		defer ticker.Stop()
		for seen, movedAt := int64(0), time.Now(); ; {
			select {
			case <-done:
				stopped <- nil
				return
			case <-ticker.C:
			}
			if now := reads.Load(); now != seen {
				seen, movedAt = now, time.Now()
			}
			err := check(time.Since(movedAt))
			if err == nil && time.Since(movedAt) > maxStall {
				err = errStalled()
			}
			if err != nil {
				c.setReadDeadline(time.Now())
				stopped <- err
				return
			}
		}
	}()
	_, err := io.ReadFull(countingReader{c.Body, &reads}, buf)
	close(done)
	if refused := <-stopped; refused != nil {
		c.w.Header().Set("Connection", "close")
		return refused
	}
	if err != nil {
		return refusal.New(refusal.BadUpdate, "the piece is truncated (%v); send it again", err)
	}
	return nil
}

type countingReader struct {
	io.Reader
	reads *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	r.reads.Add(1)
	return r.Reader.Read(p)
}
