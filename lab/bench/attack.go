package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The calls in this file are ones that the real client would never make.

const retryPause = 100 * time.Millisecond

// A piece is a header and the parts of a body, true or not.
type piece struct {
	round.Header
	body [][]byte
}

// piece cuts out one of shards shards of an update.
func (b *bank) piece(s *sealed, shard, shards int) piece {
	span := round.SpanOf(shard, shards, len(s.fingerprints))
	return piece{round.Header{
		Key: s.key, Round: s.number, Bank: b.name, Nonce: s.id, Weight: b.weight,
		Shard: shard, Span: span, Fingerprint: s.fingerprint(span),
	}, [][]byte{s.run(span)}}
}

func (p piece) encode() (parts [][]byte, hash round.Hash, size int64) {
	parts = append([][]byte{p.Bytes()}, p.body...)
	hasher := sha256.New()
	for _, part := range parts {
		hasher.Write(part)
		size += int64(len(part))
	}
	return parts, round.Hash(hasher.Sum(nil)), size
}

// placement returns where the round's shards are, or nil if the run ends first.
func (t *turn) placement(ctx context.Context) *api.RoundInfo {
	for {
		if info, err := t.cluster.Round(ctx, t.number); err == nil {
			return info
		}
		if !clock.Sleep(ctx, retryPause) {
			return nil
		}
	}
}

// onReplica calls a shard's replicas until one gives a final answer.
func (t *turn) onReplica(ctx context.Context, info *api.RoundInfo, shard int, call func(*api.Conn) error) error {
	for i := rand.IntN(round.Replicas); ; i++ {
		err := call(t.cluster.Conn(info.Placement[shard][i%round.Replicas]))
		if err == nil || !refusal.Is(refusal.From(err), refusal.Unavailable, refusal.Overloaded) || !clock.Sleep(ctx, retryPause) {
			return err
		}
		if info = t.placement(ctx); info == nil {
			return err
		}
	}
}

// offer sends a bad piece, which must get the refusal want.
func (t *turn) offer(ctx context.Context, info *api.RoundInfo, what string, p piece, want refusal.Code) error {
	parts, hash, size := p.encode()
	t.note(func(r *BankRecord) { r.BadBytes += size })
	return t.attempt(what, func() error {
		return t.onReplica(ctx, info, p.Shard, func(conn *api.Conn) error {
			_, err := conn.PutPiece(ctx, t.number, hash, "", parts...)
			return err
		})
	}, want, refusal.RoundClosed)
}

func (t *turn) replay(ctx context.Context) {
	defer t.cluster.CloseIdle()
	info := t.placement(ctx)
	for shard := 0; info != nil && shard < len(info.Placement) && ctx.Err() == nil; shard++ {
		err := t.offer(ctx, info, "replayed piece", t.piece(t.first, shard, len(info.Placement)), refusal.BadUpdate)
		if refusal.Is(err, refusal.RoundClosed) {
			return
		}
	}
}

func (t *turn) wrongKey(ctx context.Context) {
	defer t.cluster.CloseIdle()
	t.attempt("upload under another key", func() error { return t.send(ctx, t.uploadOf(t.first)) }, refusal.WrongKey, refusal.RoundClosed)
	// That was refused before its bytes. A client that did not ask first must be refused too.
	if info := t.placement(ctx); info != nil {
		t.offer(ctx, info, "piece under another key", t.piece(t.first, 0, len(info.Placement)), refusal.WrongKey)
	}
}

func (t *turn) impersonate(ctx context.Context) {
	info := t.placement(ctx)
	if info == nil {
		return
	}
	forged := t.piece(t.first, 0, len(info.Placement))
	forged.Bank = round.Bank(devcluster.BankName(t.index + 1))
	_, hash, _ := forged.encode()
	// Where it can, the bank is even told the hash of its victim's real piece.
	if victim := t.victimOf(t.bank); victim != nil {
		stolen := victim.piece(victim.first, 0, len(info.Placement))
		forged.Bank, forged.Weight = victim.name, victim.weight
		_, hash, _ = stolen.encode()
	}
	t.offer(ctx, info, "piece in another bank's name", forged, refusal.Forbidden)
	for what, read := range map[string]func(*api.Conn) ([]byte, error){
		"read of another bank's piece": func(c *api.Conn) ([]byte, error) { return c.PeerFile(ctx, t.number, 0, hash, nil) },
		"read of the unshrunk sum":     func(c *api.Conn) ([]byte, error) { return c.Shard(ctx, t.number, 0, api.Sum, nil) },
	} {
		t.attempt(what, func() error {
			return t.onReplica(ctx, info, 0, func(conn *api.Conn) error {
				_, err := read(conn)
				return err
			})
		}, refusal.Forbidden)
	}
}

func (t *turn) malformed(ctx context.Context) {
	info := t.placement(ctx)
	if info == nil {
		return
	}
	good := t.piece(t.first, 0, len(info.Placement))
	body := good.body[0]
	ones := bytes.Repeat([]byte{math.MaxUint8}, 16) // covers a whole residue of any width
	t.offer(ctx, info, "short piece", piece{good.Header, [][]byte{body[:len(body)-1]}}, refusal.BadUpdate)
	t.offer(ctx, info, "long piece", piece{good.Header, [][]byte{body, ones}}, refusal.BadUpdate)
	t.offer(ctx, info, "residue beyond the modulus", piece{good.Header, [][]byte{body[:len(body)-len(ones)], ones}}, refusal.BadUpdate)
	good.Weight++
	t.offer(ctx, info, "piece above the weight cap", good, refusal.BadUpdate)
	t.attempt("upload above the weight cap", func() error {
		return t.send(ctx, remote.Upload{Round: t.number, Key: t.first.key, Nonce: t.first.id, Weight: t.limit + 1, Source: t.first})
	}, refusal.BadUpdate, refusal.RoundClosed)
}
