package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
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
	if c.w.panel != nil && c.chance(c.w.Mischief) {
		c.cheatHolders(r, weight)
	}
	if len(r.Groups) > 1 && c.chance(c.w.Mischief) {
		stray := c.newUpload(r, weight)
		c.w.after(c.upTo(time.Second), func() { stray.stray(r) })
	}
	honest.submit()
	if c.chance(0.3) || c.w.DoubleLoss {
		c.fetch(r.Number)
	}
}

// upload is a bank's attempt to get a receipt for one update.
type upload struct {
	client
	*update
	dawdle time.Duration
}

func (c client) newUpload(r *round.Round, weight uint64) *upload {
	c.dice = newDice(c.Uint64(), 0)
	u := &upload{client: c}
	if c.w.panel != nil {
		u.update = c.encrypt(r, weight, noCheat)
	} else {
		u.update = newUpdate(r, round.Bank(c.name), weight, c.dice)
	}
	c.w.oracle.expect(u.update)
	return u
}

// submit has the real client send the update, and the oracle judge its answer.
func (u *upload) submit() {
	send := u.forRemote()
	send.Resume = u.chance(0.3)
	send.BeforeCommit = func() error {
		environment{client: u.client}.Sleep(u.w.ctx, u.dawdle+1)
		u.dawdle = 0
		return nil
	}
	var entry record.Entry
	waits := !u.w.StaysAway && (u.w.DoubleLoss || u.chance(0.5)) // for the receipt of a pending entry
	err := u.untilFinal(func(ctx context.Context, cluster *remote.Cluster) error {
		receipt, err := cluster.Send(ctx, send)
		send.Resume = true
		if err == nil && receipt.IsPending && waits {
			_, err = cluster.ConfirmAndMend(ctx, receipt, u.mender(cluster, u.header.Round))
		}
		if err == nil {
			entry = receipt.Entry
		}
		return err
	})
	u.w.oracle.answered(u.update, entry, err)
}

// mender sends the pieces that the replicas ask for.
func (c client) mender(cluster *remote.Cluster, number round.Number) func(context.Context, remote.Need) {
	return func(ctx context.Context, need remote.Need) {
		if u := c.lostUpdate(number); u != nil && !c.w.StaysAway {
			_ = cluster.Mend(ctx, u.forRemote(), need) // the replicas will ask again
		}
	}
}

// fetch has the real client wait for a round and download it. It may fail only if
// the round has no aggregate to give.
func (c client) fetch(number round.Number) {
	var shards sync.Map
	var parts []api.Part
	err := c.untilFinal(func(ctx context.Context, cluster *remote.Cluster) error {
		p, err := cluster.AwaitAndMend(ctx, number, time.Minute, "", c.mender(cluster, number))
		if err != nil {
			return err
		}
		// These banks have no key to restore with, so the round's number decides what they need.
		parts = []api.Part{api.Aggregate}
		if p.Manifest.LowBits > 0 && number > 1 {
			parts = []api.Part{api.Low, api.High}[:1+number%2]
		}
		return cluster.Receive(ctx, p, keeper{parts, &shards})
	})
	h := c.w.oracle.history(number)
	switch code := codeOf(err); {
	case code == refusal.Abandoned && h.abandoned(), code == refusal.Expired && h.dropped:
	case err != nil || h.manifest == nil:
		c.w.violate("false refusal or result: %s fetched round %d with the answer %q", c.name, number, code)
	default:
		for shard, want := range h.results {
			for _, part := range parts {
				if got, _ := shards.Load(fmt.Sprint(part, shard)); got == nil || !slices.Equal(got.([]byte), want[part]) {
					c.w.violate("%s accepted a shard %d of round %d that was not published", c.name, shard, number)
				}
			}
		}
	}
	c.w.note("fetch: "+string(codeOf(err)), c.name, "")
}

// keeper asks for some parts of an aggregate, and keeps what it gets.
type keeper struct {
	parts  []api.Part
	shards *sync.Map
}

func (k keeper) FirstPart() api.Part { return k.parts[0] }
func (k keeper) NeedsHighBits() bool { return len(k.parts) > 1 }

func (k keeper) Take(part api.Part, shard int, data []byte) error {
	k.shards.Store(fmt.Sprint(part, shard), slices.Clone(data))
	return nil
}

// pieceLies spoil a piece, and claimLies a claim for sound pieces.
var (
	pieceLies = []struct {
		name string
		tell func(h *record.Header, body []byte) []byte
	}{
		{"a false fingerprint", func(h *record.Header, body []byte) []byte { h.Fingerprint[1] ^= 1; return body }},
		{"another key", func(h *record.Header, body []byte) []byte { h.Key[0]++; return body }},
		{"another round", func(h *record.Header, body []byte) []byte { h.Round--; return body }},
		{"another bank's name", func(h *record.Header, body []byte) []byte {
			h.Bank = bankName(int(h.Bank[5]-'0') % 2)
			return body
		}},
		{"another range", func(h *record.Header, body []byte) []byte { h.First++; return body }},
		{"a weight beyond the cap", func(h *record.Header, body []byte) []byte { h.Weight++; return body }},
		{"a short piece", func(_ *record.Header, body []byte) []byte { return body[:len(body)-1] }},
		{"residues beyond the modulus", func(_ *record.Header, body []byte) []byte {
			return slices.Repeat([]byte{0xff}, len(body))
		}},
	}
	claimLies = []struct {
		name string
		tell func(c *record.Claim, p *record.PieceClaim)
	}{
		{"one ack", func(_ *record.Claim, p *record.PieceClaim) { p.Acks = p.Acks[:1] }},
		{"one ack twice", func(_ *record.Claim, p *record.PieceClaim) { p.Acks = []record.Ack{p.Acks[0], p.Acks[0]} }},
		{"a forged ack", func(_ *record.Claim, p *record.PieceClaim) {
			p.Acks = p.Acks[:round.AcksNeeded] // a third would make up for it
			p.Acks[1].Signature = p.Acks[0].Signature
		}},
		{"a fingerprint that was not acked", func(_ *record.Claim, p *record.PieceClaim) { p.Fingerprint[0] ^= 1 }},
		{"a weight that was not acked", func(c *record.Claim, _ *record.PieceClaim) { c.Weight-- }},
		{"a shard left out", func(c *record.Claim, _ *record.PieceClaim) { c.Pieces = c.Pieces[1:] }},
	}
)

// lieOnce asks for a receipt that it must not get. The oracle sees if it does.
func (u *upload) lieOnce(r *round.Round) {
	shard := u.IntN(r.Shards())
	if u.chance(0.5) {
		lie, data := pick(u.dice, pieceLies...), u.pieces[shard].Data
		h, _ := record.ParseHeader(data)
		body := lie.tell(&h, data[round.HeaderBytes:])
		u.lie = lie.name
		u.setPiece(shard, h, body)
		u.w.oracle.expect(u.update)
	}
	if u.sendPiecesOnce(r, u.w.oracle.state.ReplicasFor(r, u.header.Bank)) != nil {
		u.w.note("lie or its pieces refused", u.name, u.lie)
		return
	}
	if u.lie != "" {
		u.w.violate("a piece with %s was acked", u.lie)
	}
	lie := pick(u.dice, claimLies...)
	u.lie = lie.name
	lie.tell(&u.claim, &u.claim.Pieces[shard])
	if u.commitOnce(r, u.anyNode().record.Name) != nil {
		u.w.note("lie refused", u.name, u.lie)
	}
}

// commitOnce signs the claim as it is, and presents it to one node.
func (u *upload) commitOnce(r *round.Round, at round.NodeName) error {
	state := u.w.oracle.state
	err := u.claim.Sign(u.w.federation.Bank(round.Bank(u.name)), state.Genesis, r.Number, state.Terms)
	if err == nil {
		u.w.unlocked(func() { _, err = remoteNode{u.client, at}.Commit(u.w.ctx, r.Number, u.claim) })
	}
	return err
}

// sendPiecesOnce sends the pieces as they are, which the real client would not. In a
// scenario with runs, those with the same replicas go together.
func (u *upload) sendPiecesOnce(r *round.Round, placement []round.ReplicaSet) error {
	errs := make([]error, len(u.pieces))
	var sending sync.WaitGroup
	for first := range u.pieces {
		if u.w.Runs && slices.Index(placement, placement[first]) < first {
			continue
		}
		var shards []int
		var run []api.Piece
		for shard, piece := range u.pieces {
			if shard == first || u.w.Runs && placement[shard] == placement[first] {
				shards, run = append(shards, shard), append(run, api.Piece{Hash: piece.Hash, Ciphertexts: piece.Data})
			}
		}
		node := remoteNode{u.client, pick(u.dice, placement[first][:]...)}
		sending.Go(func() {
			var answer api.Acks
			answer, errs[first] = node.PutRun(u.w.ctx, r.Number, "", run)
			for _, shard := range shards {
				u.claim.Pieces[shard].Acks = slices.Clone(answer.Acks)
			}
		})
	}
	u.w.unlocked(sending.Wait)
	return errors.Join(errs...)
}
