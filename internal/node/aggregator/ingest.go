package aggregator

import (
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxVersions bounds the different pieces that one bank may store for one
// shard of a round. Each fresh encryption after a restart is one.
const maxVersions = 8

// Piece is a piece on its way in.
type Piece struct {
	Round round.Number
	// Hash is the sender's claim, until a replica has checked it.
	Hash   round.Hash
	Ticket int64
	Data   []byte
}

// Begin tells a bank whether it may upload, before it sends any ciphertext.
func (n *Node) Begin(ctx context.Context, number round.Number, bank round.Bank, b api.Begin) (*api.RoundInfo, error) {
	state, err := n.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	r, err := state.Admit(number, bank, b.Key, b.Weight)
	if err != nil {
		return nil, n.explain(ctx, err, number, bank)
	}
	if err := n.checkRoom(n.shareOf(r)); err != nil {
		return nil, err
	}
	return infoOf(state, r), nil
}

func (n *Node) checkRoom(bytes int) error {
	if bytes == 0 || n.Disk.Free() >= int64(bytes) {
		return nil
	}
	n.noteWrite(errors.New("the disk is full"), bytes)
	return refusal.New(refusal.Overloaded, "the disk of %s is full; try another node", n.name)
}

// Expect refuses a piece on its header alone, or returns its round.
func (n *Node) Expect(ctx context.Context, number round.Number, h round.Header, hash round.Hash) (r *round.Round, err error) {
	err = n.decide(ctx, func(s *round.State) error {
		if r, err = s.Wants(number, h, hash); err == nil && !r.Placement[h.Shard].Has(n.name) {
			return refusal.New(refusal.Unavailable, "%s is not a replica of shard %d; ask for the placement again", n.name, h.Shard)
		}
		return err
	})
	if err != nil {
		return nil, n.explain(ctx, err, number, h.Bank)
	}
	return r, n.checkRoom(r.PieceBytes(h.Shard))
}

// check verifies all that can be known of a piece without the key.
func (n *Node) check(ctx context.Context, p Piece) (*round.Round, round.Header, error) {
	h, err := round.ParseHeader(p.Data)
	if err != nil {
		return nil, h, err
	}
	r, err := n.Expect(ctx, p.Round, h, p.Hash)
	if err != nil {
		return nil, h, err
	}
	if len(p.Data) != r.PieceBytes(h.Shard) || round.HashOf(p.Data) != p.Hash {
		return nil, h, refusal.New(refusal.BadUpdate, "the piece does not match its length or hash, so it was damaged on the way; send it again")
	}
	fingerprint, err := r.Params.Check(h.First, p.Data[round.HeaderBytes:])
	if err != nil {
		return nil, h, refusal.New(refusal.BadUpdate, "%v; encrypt the update again", err)
	}
	if fingerprint != h.Fingerprint {
		return nil, h, refusal.New(refusal.BadUpdate, "the piece's fingerprint is not the one in its header; encrypt the update again")
	}
	return r, h, nil
}

// keep makes a checked piece durable, and only then acks it.
func (n *Node) keep(r *round.Round, h round.Header, p Piece) (round.Ack, error) {
	s := n.shard(shardID{p.Round, h.Shard})
	held, err := s.reserve(h, p.Hash)
	if err == nil && !held {
		// A crash here leaves a file that no receipt names, or none at all.
		if err = n.put(s.piece(p.Hash).name(), p.Data); err == nil {
			n.stored.add(len(p.Data))
			s.tally.add(r.Params, p.Hash, p.Data)
		}
		s.settle(h, p.Hash, err == nil)
	}
	if err != nil {
		return round.Ack{}, err
	}
	return round.SignAck(n.AckKey, n.name, n.incarnation.Load(), h, p.Hash), nil
}

// KeepCopy takes a piece from another replica. It trusts none of its checks.
func (n *Node) KeepCopy(ctx context.Context, p Piece) (round.Ack, error) {
	r, h, err := n.check(ctx, p)
	if err != nil {
		return round.Ack{}, err
	}
	n.ingestBytes.Add(int64(len(p.Data)))
	return n.keep(r, h, p)
}

// Accept takes a piece from its bank and sends it to the other replicas. It
// returns as soon as two of the three have acked, and calls release when it no
// longer needs p.Data, which may be later.
func (n *Node) Accept(ctx context.Context, bank round.Bank, p Piece, release func()) ([]round.Ack, error) {
	r, h, err := n.check(ctx, p)
	if err == nil && h.Bank != bank {
		err = refusal.New(refusal.Forbidden, "%s may not upload as %q", bank, h.Bank)
	}
	if err != nil {
		release()
		return nil, err
	}
	n.ingestBytes.Add(int64(len(p.Data)))
	return n.replicate(ctx, r, h, p, release)
}

// AckAgain gives a bank new acks for a piece that this node already holds. It
// reads the piece into buf, and calls release as Accept does.
func (n *Node) AckAgain(ctx context.Context, bank round.Bank, number round.Number, shard int, hash round.Hash, buf []byte, release func()) ([]round.Ack, error) {
	if _, err := n.view(); err != nil {
		release()
		return nil, err
	}
	data, err := n.load(file{shardID{number, shard}, pieces, hash}, buf)
	if err != nil {
		n.distrust(shardID{number, shard}, hash)
	}
	// Another bank's piece gets the same answer as no piece.
	if h, _ := round.ParseHeader(data); err != nil || h.Bank != bank {
		release()
		return nil, refusal.New(refusal.NotHeld, "%s does not hold that piece; send it", n.name)
	}
	return n.Accept(ctx, bank, Piece{Round: number, Hash: hash, Data: data}, release)
}

// Commit turns a bank's acks into its receipt, in one ledger transaction.
func (n *Node) Commit(ctx context.Context, number round.Number, bank round.Bank, claim round.Claim) (round.Entry, error) {
	change, err := n.Update(ctx, func(s *round.State) (*round.Change, error) { return s.Commit(number, bank, claim) })
	if err != nil {
		return round.Entry{}, n.explain(ctx, err, number, bank)
	}
	return change.Receipt.Entry, nil
}

// DuplicateError is the refusal Duplicate together with the first receipt.
type DuplicateError struct {
	Round round.Number
	Entry round.Entry
}

func (e *DuplicateError) Error() string { return e.Unwrap().Error() }
func (e *DuplicateError) Unwrap() error { return round.Duplicate(e.Round, e.Entry.Bank) }

// explain gives a bank that has a receipt that receipt, however long ago its
// round closed. The view is at least as new as the one that refused.
func (n *Node) explain(ctx context.Context, refused error, number round.Number, bank round.Bank) error {
	if !refusal.Is(refused, refusal.Duplicate, refusal.RoundClosed) {
		return refused
	}
	state, _ := n.Ledger.State()
	if receipt := state.Receipts[number].Of(bank); receipt != nil {
		return &DuplicateError{number, receipt.Entry}
	}
	if state.Readable(number) == nil {
		m, err := n.manifest(ctx, state, number)
		if err != nil {
			return err
		}
		if entry, ok := m.Entry(bank); ok {
			return &DuplicateError{number, entry}
		}
	}
	_, err := state.OpenTo(number, bank)
	return err
}
