package simulation

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file puts the real package admission in front of each node, as package httpapi
// does. Its methods of process are called without the world's lock.

// newAdmission gives some nodes room for only a piece or two, so that queues form and the gate shuts.
func (w *world) newAdmission(m *machine, log *slog.Logger) *admission.Controller {
	return admission.New(admission.Config{
		Self: m.record.Name, BufferBytes: pick(newDice(w.Seed, 1), 3000, 12_000, 1<<30, 1<<30), Signer: ticketSigner{}, Log: log,
	})
}

// ticketSigner stands in for the nodes' certificates, which would take most of a run's time.
type ticketSigner struct{}

func (ticketSigner) Sign(message []byte) ([]byte, error) {
	sum := sha256.Sum256(message)
	return sum[:], nil
}

func (s ticketSigner) Verify(message, signature []byte) error {
	if want, _ := s.Sign(message); !hmac.Equal(want, signature) {
		return errors.New("a forged ticket")
	}
	return nil
}

type processKey struct{}

// serving returns the process that a handler runs in.
func serving(ctx context.Context) *process { return ctx.Value(processKey{}).(*process) }

func (p *process) loadOf(number round.Number) admission.Round {
	state, _ := p.node.View.State()
	r := state.Rounds[number]
	if r == nil {
		return admission.Round{}
	}
	return admission.Round{Number: number, Deadline: r.Deadline, UpdateBytes: r.Params.WholeUpdateBytes()}
}

func (p *process) begin(ctx context.Context, number round.Number, bank round.Bank, b api.Begin) (*api.RoundInfo, error) {
	info, err := p.node.Ingest.Begin(ctx, number, bank, b)
	if err != nil {
		return nil, err
	}
	load := p.loadOf(number)
	ticket, err := p.admission.Admit(ctx, bank, load, b.Ticket, func() bool { return p.node.Ingest.HasTimeForAll(number) })
	if info.Ticket, info.Wait = ticket.Token, !ticket.Admitted; load.Number != 0 {
		info.ProbeBytes = load.ProbeBytes()
	}
	return info, err
}

// probe finds that the bank's padding took as long as it is told.
func (p *process) probe(ctx context.Context, number round.Number, bank round.Bank, took time.Duration) (api.Probed, error) {
	load := p.loadOf(number)
	if load.Number == 0 {
		return api.Probed{}, nil
	}
	ticket, again, err := p.admission.Probe(ctx, bank, load, func() (time.Duration, error) { return took, nil })
	return api.Probed{Ticket: ticket.Token, Again: again}, err
}

// withPiece runs use with a piece in leased memory. That memory is wiped when its last
// holder releases it, so a node that goes on reading it stores a damaged piece.
func (p *process) withPiece(ctx context.Context, r admission.Request, piece ingest.Piece, use func(ingest.Piece, func()) error) error {
	r.Round, r.Piece, r.Bytes = p.loadOf(piece.Round), piece.Hash, len(piece.Data)
	lease, err := p.admission.Acquire(ctx, r)
	if err != nil {
		return err
	}
	data := lease.Buffer()
	copy(data, piece.Data)
	piece.Data, piece.QueuePlace = data, lease.Place
	var holders atomic.Int32
	hold := func(release func()) func() {
		holders.Add(1)
		return func() {
			if holders.Add(-1) == 0 {
				clear(data)
			}
			release()
		}
	}
	piece.Share = func() func() { return hold(lease.Share()) }
	err = use(piece, hold(lease.Release))
	lease.Done(err)
	return err
}

func (p *process) putPiece(ctx context.Context, bank round.Bank, ticket string, piece ingest.Piece) (acks []round.Ack, err error) {
	err = p.withPiece(ctx, fromBank(bank, ticket), piece, func(piece ingest.Piece, release func()) (err error) {
		acks, err = p.node.Ingest.Accept(ctx, bank, piece, release)
		return err
	})
	return acks, err
}

func (p *process) ackAgain(ctx context.Context, bank round.Bank, ticket string, number round.Number, shard int, hash round.Hash) (acks []round.Ack, err error) {
	piece := ingest.Piece{Round: number, Hash: hash}
	if state, _ := p.node.View.State(); state.Rounds[number] != nil {
		piece.Data = make([]byte, state.Rounds[number].PieceBytes(shard))
	}
	err = p.withPiece(ctx, fromBank(bank, ticket), piece, func(piece ingest.Piece, release func()) (err error) {
		acks, err = p.node.Ingest.AckAgain(ctx, bank, number, shard, hash, slices.Clip(piece.Data), release)
		return err
	})
	return acks, err
}

func fromBank(bank round.Bank, ticket string) admission.Request {
	return admission.Request{Caller: admission.Caller{Kind: admission.Bank, Name: string(bank)}, Use: admission.BankPiece, Token: ticket}
}

func (p *process) keepCopy(ctx context.Context, piece ingest.Piece) (answer api.Acks, err error) {
	r := admission.Request{Caller: admission.Caller{Kind: admission.Node}, Use: admission.PeerPiece, Place: piece.QueuePlace}
	err = p.withPiece(ctx, r, piece, func(piece ingest.Piece, release func()) error {
		defer release()
		ack, err := p.node.Ingest.KeepCopy(ctx, piece)
		answer = api.Acks{Acks: []round.Ack{ack}, Behind: p.admission.IsBehind()}
		return err
	})
	return answer, err
}

// checkAdmission expects every node to get all its memory back once the banks are done.
func (w *world) checkAdmission() {
	holds := func(m *machine) bool { return m.process != nil && m.process.admission.HeldBytes() > 0 }
	for until := time.Now().Add(patience); slices.ContainsFunc(w.machines, holds) && w.sleep(w.ctx, time.Second); {
		if i := slices.IndexFunc(w.machines, holds); i >= 0 && time.Now().After(until) {
			w.violate("memory leaked: %s holds %d bytes with nothing under way", w.machines[i].name, w.machines[i].process.admission.HeldBytes())
		}
	}
}
