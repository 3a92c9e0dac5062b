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
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file puts the real package admission in front of each node, as package httpapi
// does. Its methods of process are called without the world's lock.

// newAdmission gives some nodes room for only a piece or two, so that queues form and the door shuts.
func (w *world) newAdmission(m *machine, log *slog.Logger) *admission.Controller {
	return admission.New(admission.Config{
		Self: m.record.Name, Supplies: admission.NewSupplies(pick(newDice(w.Seed, 1), 3000, 12_000, 1<<30, 1<<30)),
		Signer: ticketSigner{}, Log: log,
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
	return admission.RoundIn(state, number, p.admission.Self)
}

func (p *process) begin(
	ctx context.Context, number round.Number, bank round.Bank, b api.Begin,
) (info *api.RoundInfo, err error) {
	begin := func() (err error) {
		info, err = p.node.Ingest.Begin(ctx, number, bank, b)
		return err
	}
	if b.Weight == 0 {
		err = begin()
		return info, err
	}
	ticket, err := p.admission.Admit(ctx, admission.Visit{
		Bank: bank, Token: b.Ticket, Work: begin,
		Round: func() admission.Round {
			state, _ := p.node.View.State()
			return admission.UploadIn(state, number, p.admission.Self, bank)
		},
		Pulse: func(pulse api.Pulse) error {
			if b.Heard != nil {
				b.Heard(pulse)
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	info.Ticket, info.UpdateBytes = ticket.Token, p.loadOf(number).UpdateBytes
	return info, nil
}

// probe finds that the bank's padding took as long as it is told.
func (p *process) probe(
	ctx context.Context, number round.Number, bank round.Bank, took time.Duration,
) (api.Probed, error) {
	load := p.loadOf(number)
	if load.Number == 0 {
		return api.Probed{}, nil
	}
	ticket, again, err := p.admission.Probe(ctx, bank, load, func() (time.Duration, error) { return took, nil })
	return api.Probed{Ticket: ticket.Token, Again: again}, err
}

// withRun runs use with a run in leased memory. Each piece's memory is wiped when its last
// user releases it, so a node that goes on reading it stores a damaged piece.
func (p *process) withRun(
	ctx context.Context, r admission.Request, run ingest.Run, use func(ingest.Run, func()) error,
) error {
	r.Round = p.loadOf(run.Round)
	for _, piece := range run.Pieces {
		r.Pieces, r.Sizes, r.Bytes = append(r.Pieces, piece.Hash), append(r.Sizes, len(piece.Data)), r.Bytes+len(piece.Data)
	}
	lease, err := p.admission.Acquire(ctx, r)
	if err != nil {
		return err
	}
	if r.Use == admission.BankPiece {
		h, _ := record.ParseHeader(run.Pieces[0].Data) // Accept refuses a malformed one
		peer := p.admission.Self
		if !run.IsAlone {
			peer = p.node.Ingest.SecondReplica(run.Round, h.Bank, h.Shard)
		}
		if err := lease.Work(ctx, peer); err != nil {
			lease.Done(err)
			lease.Release()
			return err
		}
	}
	leased := ingest.Run{Round: run.Round, QueuePlace: lease.Place, IsAlone: run.IsAlone}
	var letGo []func()
	for i, data := range lease.Buffers() {
		copy(data, run.Pieces[i].Data)
		var users atomic.Int32
		hold := func(release func()) func() {
			users.Add(1)
			return func() {
				if users.Add(-1) == 0 {
					clear(data)
				}
				release()
			}
		}
		retain := func() func() { return hold(lease.Retain(i)) }
		leased.Pieces = append(leased.Pieces, ingest.Piece{Hash: run.Pieces[i].Hash, Data: data, Retain: retain})
		letGo = append(letGo, hold(func() {}))
	}
	err = use(leased, func() {
		for _, each := range letGo {
			each()
		}
		lease.Release()
	})
	lease.Done(err)
	return err
}

func (p *process) putRun(
	ctx context.Context, bank round.Bank, ticket string, run ingest.Run,
) (answer api.Acks, err error) {
	err = p.withRun(ctx, fromBank(bank, ticket), run, func(run ingest.Run, release func()) (err error) {
		answer.Acks, err = p.node.Ingest.Accept(ctx, bank, run, release)
		return err
	})
	return answer, err
}

func (p *process) ackAgain(
	ctx context.Context, bank round.Bank, ticket string, number round.Number, shard int, hash round.Hash,
) (acks []record.Ack, err error) {
	piece := ingest.Piece{Hash: hash}
	if state, _ := p.node.View.State(); state.Rounds[number] != nil {
		piece.Data = make([]byte, state.Rounds[number].PieceBytes(shard))
	}
	run := ingest.Run{Round: number, Pieces: []ingest.Piece{piece}}
	err = p.withRun(ctx, fromBank(bank, ticket), run, func(run ingest.Run, release func()) (err error) {
		acks, err = p.node.Ingest.AckAgain(ctx, bank, number, shard, hash, slices.Clip(run.Pieces[0].Data), release)
		return err
	})
	return acks, err
}

func fromBank(bank round.Bank, ticket string) admission.Request {
	return admission.Request{
		Caller: admission.Caller{Kind: admission.Bank, Name: string(bank)}, Use: admission.BankPiece, Token: ticket,
	}
}

func (p *process) keepCopy(ctx context.Context, run ingest.Run) (answer api.Acks, err error) {
	r := admission.Request{Caller: admission.Caller{Kind: admission.Node}, Use: admission.PeerPiece, Place: run.QueuePlace}
	err = p.withRun(ctx, r, run, func(run ingest.Run, release func()) error {
		defer release()
		header, _ := record.ParseHeader(run.Pieces[0].Data) // KeepCopy refuses a bad one.
		stored := p.admission.NoteCopy(header.Bank, p.loadOf(run.Round), len(run.Pieces[0].Data))
		ack, err := p.node.Ingest.KeepCopy(ctx, run)
		stored(err == nil)
		answer = api.Acks{Acks: []record.Ack{ack}}
		return err
	})
	return answer, err
}

// checkAdmission expects every node to get all its memory back once the banks are done.
func (w *world) checkAdmission() {
	holds := func(m *machine) bool { return m.process != nil && m.process.admission.HeldBytes() > 0 }
	for until := time.Now().Add(patience); slices.ContainsFunc(w.machines, holds) && w.sleep(w.ctx, time.Second); {
		if i := slices.IndexFunc(w.machines, holds); i >= 0 && time.Now().After(until) {
			w.violate("memory leaked: %s holds %d bytes with nothing under way",
				w.machines[i].name, w.machines[i].process.admission.HeldBytes())
		}
	}
}
