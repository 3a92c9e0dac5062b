package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// sendBanks sends every bank to every round.
func (w *world) sendBanks() {
	seen := w.UsedRounds
	for w.await(time.Hour, func() bool { return w.oracle.state.Newest > seen }) {
		seen = w.oracle.state.Newest
		r := w.oracle.state.Rounds[seen]
		if r == nil || w.lastRound != 0 && seen > w.lastRound {
			continue
		}
		for i, weight := range w.Weights {
			c := w.newClient(string(bankName(i)))
			w.after(c.upTo(pick(c.dice, w.Latency, r.Deadline, 2*r.Deadline)), func() { c.takePart(r, weight) })
		}
	}
}

// takePart is a bank's round. Whatever else it does, it ends with an honest
// upload, so that a round always gets its quorum.
func (c client) takePart(r *round.Round, weight uint64) {
	honest := c.newUpload(r, weight)
	if c.chance(c.w.Mischief) {
		switch c.IntN(4) {
		case 0:
			c.newUpload(r, weight).lieOnce(r)
		case 1: // two different updates at once
			twin := c.newUpload(r, 1+c.Uint64N(weight))
			c.w.spawn(twin.submit)
		case 2: // it sits on its acks while nodes restart and the round closes
			honest.dawdle = c.upTo(8 * time.Second)
		case 3: // it comes back much later, perhaps when the receipts are gone
			again := c.newUpload(r, weight)
			c.w.after(c.upTo(15*time.Second), again.submit)
		}
	}
	honest.submit()
}

// upload is a bank's attempt to get a receipt for one update.
type upload struct {
	client
	*update
	placement []round.ReplicaSet
	dawdle    time.Duration
}

func (c client) newUpload(r *round.Round, weight uint64) *upload {
	c.dice = newDice(c.Uint64(), 0)
	u := &upload{client: c, update: newUpdate(r, round.Bank(c.name), weight, c.dice), placement: r.Placement}
	c.w.oracle.expect(u.update)
	return u
}

func isFinal(err error) bool {
	return err == nil || !refusal.From(err).Retry && !refusal.Is(err, refusal.MissingAcks, refusal.NotHeld)
}

// submit tries until it has a final answer, which the oracle judges.
func (u *upload) submit() {
	for {
		entry, err := u.attempt()
		if isFinal(err) {
			u.w.oracle.answered(u.update, entry, err)
			return
		}
		if !u.rest() {
			return
		}
	}
}

func (u *upload) attempt() (round.Entry, error) {
	h := u.header
	info, err := ask(u.client, u.anyNode(), fmt.Sprint("begin ", h.Round, h.Upload), func(ctx context.Context, n *aggregator.Node) (*api.RoundInfo, error) {
		return n.Ingest.Begin(ctx, h.Round, h.Bank, api.Begin{Key: h.Key, Weight: h.Weight})
	})
	if err != nil {
		return round.Entry{}, err
	}
	u.placement = info.Placement
	if err := u.sendPieces(); err != nil {
		return round.Entry{}, err
	}
	u.w.sleep(u.w.ctx, u.dawdle+1)
	u.dawdle = 0
	for {
		entry, err := u.commit()
		if refusal.Is(err, refusal.MissingAcks) {
			for _, shard := range refusal.From(err).Shards {
				u.claim.Pieces[shard].Acks = nil
			}
		}
		if codeOf(err) != refusal.Unavailable || !u.rest() {
			return entry, err
		}
	}
}

// sendPieces sends, all at once, the pieces that have no acks. Its error is a
// final one if any piece got that.
func (u *upload) sendPieces() error {
	errs := make([]error, len(u.pieces))
	var sending sync.WaitGroup
	for shard := range u.pieces {
		if u.claim.Pieces[shard].Acks != nil {
			continue
		}
		c := client{u.w, u.name, newDice(u.Uint64(), 0)}
		sending.Add(1)
		u.w.spawn(func() {
			defer sending.Done()
			u.claim.Pieces[shard].Acks, errs[shard] = u.sendPiece(c, shard)
		})
	}
	u.w.unlocked(sending.Wait)
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil && isFinal(err) }); i >= 0 {
		return errs[i]
	}
	return errors.Join(errs...)
}

func (u *upload) sendPiece(c client, shard int) ([]round.Ack, error) {
	var replicas []*machine
	for _, name := range u.placement[shard] {
		replicas = append(replicas, u.w.machine(name))
	}
	to, bank := c.oneOf(replicas), round.Bank(u.name)
	piece, release := lend(u.pieces[shard])
	if c.chance(0.3) {
		acks, err := ask(c, to, "ack again "+piece.Hash.String(), func(ctx context.Context, n *aggregator.Node) ([]round.Ack, error) {
			return n.Ingest.AckAgain(ctx, bank, piece.Round, shard, piece.Hash, nil, func() {})
		})
		if !refusal.Is(err, refusal.NotHeld) {
			return acks, err
		}
	}
	return ask(c, to, "piece "+piece.Hash.String(), func(ctx context.Context, n *aggregator.Node) ([]round.Ack, error) {
		return n.Ingest.Accept(ctx, bank, piece, release)
	})
}

func (u *upload) commit() (round.Entry, error) {
	h, claim := u.header, u.claim
	claim.Pieces = slices.Clone(claim.Pieces)
	return ask(u.client, u.anyNode(), fmt.Sprint("commit ", h.Round, h.Upload), func(ctx context.Context, n *aggregator.Node) (round.Entry, error) {
		return n.Ingest.Commit(ctx, h.Round, round.Bank(u.name), claim)
	})
}

// pieceLies spoil a piece, and claimLies a claim for sound pieces.
var (
	pieceLies = []struct {
		name string
		tell func(h *round.Header, body []byte) []byte
	}{
		{"a false fingerprint", func(h *round.Header, body []byte) []byte { h.Fingerprint[1] ^= 1; return body }},
		{"another key", func(h *round.Header, body []byte) []byte { h.Key[0]++; return body }},
		{"another round", func(h *round.Header, body []byte) []byte { h.Round--; return body }},
		{"another bank's name", func(h *round.Header, body []byte) []byte { h.Bank = bankName(int(h.Bank[5]-'0') % 2); return body }},
		{"another range", func(h *round.Header, body []byte) []byte { h.First++; return body }},
		{"a weight beyond the cap", func(h *round.Header, body []byte) []byte { h.Weight++; return body }},
		{"a short piece", func(_ *round.Header, body []byte) []byte { return body[:len(body)-1] }},
		{"residues beyond the modulus", func(_ *round.Header, body []byte) []byte { return slices.Repeat([]byte{0xff}, len(body)) }},
	}
	claimLies = []struct {
		name string
		tell func(c *round.Claim, p *round.PieceClaim)
	}{
		{"one ack", func(_ *round.Claim, p *round.PieceClaim) { p.Acks = p.Acks[:1] }},
		{"one ack twice", func(_ *round.Claim, p *round.PieceClaim) { p.Acks = []round.Ack{p.Acks[0], p.Acks[0]} }},
		{"a forged ack", func(_ *round.Claim, p *round.PieceClaim) { p.Acks[1].Signature = p.Acks[0].Signature }},
		{"a fingerprint that was not acked", func(_ *round.Claim, p *round.PieceClaim) { p.Fingerprint[0] ^= 1 }},
		{"a weight that was not acked", func(c *round.Claim, _ *round.PieceClaim) { c.Weight-- }},
		{"a shard left out", func(c *round.Claim, _ *round.PieceClaim) { c.Pieces = c.Pieces[1:] }},
	}
)

// lieOnce asks for a receipt that it must not get. The oracle sees if it does.
func (u *upload) lieOnce(r *round.Round) {
	shard := u.IntN(len(r.Placement))
	if u.chance(0.5) {
		lie, data := pick(u.dice, pieceLies...), u.pieces[shard].Data
		h, _ := round.ParseHeader(data)
		body := lie.tell(&h, data[round.HeaderBytes:])
		u.lie = lie.name
		u.setPiece(shard, h, body)
		u.w.oracle.expect(u.update)
	}
	if u.sendPieces() != nil {
		u.w.note("lie or its pieces refused", u.name, u.lie)
		return
	}
	if u.lie != "" {
		u.w.violate("a piece with %s was acked", u.lie)
	}
	lie := pick(u.dice, claimLies...)
	u.lie = lie.name
	lie.tell(&u.claim, &u.claim.Pieces[shard])
	if _, err := u.commit(); err != nil {
		u.w.note("lie refused", u.name, u.lie)
	}
}
