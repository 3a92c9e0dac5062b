package httpapi_test

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// One bank tells every lie that the protocol allows. Each gets its refusal,
// none leaves a trace, and the round then publishes the right average.
func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	liar := newBank(c, 0, 1, nil)
	info := must.Get(liar.Begin(ctx, 1, api.Begin{Key: liar.key.ID(), Weight: 1}))

	t.Run("pieces", func(t *testing.T) { badPieces(ctx, t, liar, info) })
	if files := must.Get(filepath.Glob(filepath.Join(c.Nodes()[0].DataDir, "store/rounds/*/*/*"))); len(files) > 0 {
		t.Errorf("refused pieces left %v", files)
	}
	t.Run("claims", func(t *testing.T) { badClaims(ctx, t, liar, newBank(c, 1, 5, nil), info) })
	t.Run("unknown bank", func(t *testing.T) { unknownBank(ctx, t, c) })
	if status := must.Get(liar.Status(ctx)); status.Receipts != 0 {
		t.Fatalf("%d receipts after nothing but lies", status.Receipts)
	}

	// Acked pieces of other encryptions are on the disks, and must not count.
	for i := range 4 {
		b := newBank(c, i, float32(i), nil)
		must.Get(b.Send(ctx, b.upload))
	}
	aggregate := must.Get(must.Get(client.Open(c.BankKit(3), client.Options{})).Fetch(ctx, 1, clustertest.Patience))
	i := slices.IndexFunc(aggregate.Values, func(v float32) bool { return !(math.Abs(float64(v)-1.5) <= 1e-3) })
	if i >= 0 {
		t.Errorf("value %d is %v, want 1.5", i, aggregate.Values[i])
	}
}

func expect(ctx context.Context, t *testing.T, name string, want refusal.Code, call func() error) {
	t.Helper()
	if err := steadily(ctx, call); !refusal.Is(err, want) {
		t.Errorf("%s: got %v, want %s", name, err, want)
	}
}

func badPieces(ctx context.Context, t *testing.T, b *bank, info *api.RoundInfo) {
	type piece struct {
		record.Header
		data   []byte
		path   round.Number
		inWire func([]byte) []byte // what happens after the hash is taken
	}
	for name, lie := range map[string]struct {
		want  refusal.Code
		spoil func(*piece)
	}{
		"truncated":      {refusal.BadUpdate, func(p *piece) { p.data = p.data[:len(p.data)-1] }},
		"oversized":      {refusal.BadUpdate, func(p *piece) { p.data = append(p.data, 0) }},
		"half a header":  {refusal.BadUpdate, func(p *piece) { p.inWire = func(w []byte) []byte { return w[:50] } }},
		"another format": {refusal.BadUpdate, func(p *piece) { p.inWire = func(w []byte) []byte { w[3]++; return w } }},
		"damaged": {
			refusal.BadUpdate, func(p *piece) { p.inWire = func(w []byte) []byte { w[len(w)/2] ^= 1; return w } },
		},
		"beyond modulus":    {refusal.BadUpdate, func(p *piece) { p.data = bytes.Repeat([]byte{0xff}, len(p.data)) }},
		"false fingerprint": {refusal.BadUpdate, func(p *piece) { p.Fingerprint[0] ^= 1 }},
		"wrong span":        {refusal.BadUpdate, func(p *piece) { p.First++ }},
		"no such shard":     {refusal.BadUpdate, func(p *piece) { p.Shard = 1 << 31 }},
		"another round's":   {refusal.BadUpdate, func(p *piece) { p.Round = 2 }},
		"weight over cap":   {refusal.BadUpdate, func(p *piece) { p.Weight = 1001 }},
		"no weight":         {refusal.BadUpdate, func(p *piece) { p.Weight = 0 }},
		"wrong key":         {refusal.WrongKey, func(p *piece) { p.Key[0]++ }},
		"as another bank":   {refusal.Forbidden, func(p *piece) { p.Bank = "bank-0002" }},
		"too early":         {refusal.RoundNotOpen, func(p *piece) { p.Round, p.path = 2, 2 }},
	} {
		p := &piece{path: 1, inWire: func(w []byte) []byte { return w }}
		p.Header, p.data = b.piece(info, 0)
		lie.spoil(p)
		wire := append(p.Bytes(), p.data...)
		hash := round.HashOf(wire)
		wire = p.inWire(wire)
		expect(ctx, t, name, lie.want, func() error {
			_, err := b.Conn(info.PieceReplicas[0][0]).PutPiece(ctx, p.path, hash, "", wire)
			return err
		})
	}
}

func badClaims(ctx context.Context, t *testing.T, b, victim *bank, info *api.RoundInfo) {
	honest, victims, conn := b.claim(ctx, t, info), victim.claim(ctx, t, info), b.Conn(info.PieceReplicas[0][0])
	for name, lie := range map[string]struct {
		want  refusal.Code
		spoil func(*record.Claim)
	}{
		"a piece short":     {refusal.BadUpdate, func(c *record.Claim) { c.Pieces = c.Pieces[1:] }},
		"weight over cap":   {refusal.BadUpdate, func(c *record.Claim) { c.Weight = 1001 }},
		"another weight":    {refusal.MissingAcks, func(c *record.Claim) { c.Weight = 2 }},
		"another upload":    {refusal.MissingAcks, func(c *record.Claim) { c.Nonce[0]++ }},
		"another hash":      {refusal.MissingAcks, func(c *record.Claim) { c.Pieces[0].Hash[0]++ }},
		"false fingerprint": {refusal.MissingAcks, func(c *record.Claim) { c.Pieces[0].Fingerprint[0] ^= 1 }},
		"one ack":           {refusal.MissingAcks, func(c *record.Claim) { c.Pieces[0].Acks = c.Pieces[0].Acks[:1] }},
		"one ack twice": {
			refusal.MissingAcks, func(c *record.Claim) { c.Pieces[0].Acks = slices.Repeat(c.Pieces[0].Acks[:1], 2) },
		},
		"another's acks":      {refusal.MissingAcks, func(c *record.Claim) { *c = victims }},
		"unsigned":            {refusal.BadUpdate, func(c *record.Claim) { c.Signature = identity.Signature{} }},
		"another's signature": {refusal.BadUpdate, func(c *record.Claim) { c.Signature = victims.Signature }},
		"stricter terms": {
			refusal.Terms, func(c *record.Claim) { must.Do(c.Sign(b.Credentials(), b.Genesis, 1, round.Terms{Quorum: 4})) },
		},
		"wrong key": {refusal.WrongKey, func(c *record.Claim) { c.Key[0]++ }},
	} {
		claim := honest
		claim.Pieces = slices.Clone(honest.Pieces)
		lie.spoil(&claim)
		expect(ctx, t, name, lie.want, func() error { _, err := conn.Commit(ctx, 1, claim); return err })
	}
	expect(ctx, t, "not a claim", refusal.BadRequest, func() error {
		return conn.Call(ctx, http.MethodPost, "/v1/rounds/1/commit", "x", nil)
	})
	expect(ctx, t, "acks for another's piece", refusal.NotHeld, func() error {
		_, err := conn.AckAgain(ctx, 1, 0, victims.Pieces[0].Hash, "")
		return err
	})
	expect(ctx, t, "another's piece", refusal.Forbidden, func() error {
		_, err := conn.PeerFile(ctx, 1, 0, victims.Pieces[0].Hash, nil)
		return err
	})
	expect(ctx, t, "a partial sum", refusal.Forbidden, func() error {
		_, err := conn.Shard(ctx, 1, 0, api.Sum, nil)
		return err
	})
	expect(ctx, t, "an early aggregate", refusal.NotPublished, func() error {
		_, err := conn.Shard(ctx, 1, 0, api.Aggregate, nil)
		return err
	})
	expect(ctx, t, "an early manifest", refusal.NotPublished, func() error {
		_, err := conn.Manifest(ctx, 1, record.Short, time.Millisecond)
		return err
	})
}

// unknownBank has a good certificate, and is not on the roster.
func unknownBank(ctx context.Context, t *testing.T, c *devcluster.Cluster) {
	dir, node := t.TempDir(), c.Nodes()[0]
	must.Do(must.Get(identity.LoadAuthority(c.AuthorityDir())).Issue(dir,
		identity.Subject{Role: identity.Bank, Name: "stranger"}))
	conn := api.Dial(node.URL, must.Get(identity.Load(dir)).ClientTLS(node.Name), nil)
	expect(ctx, t, "begin", refusal.Forbidden, func() error {
		_, err := conn.Begin(ctx, 1, api.Begin{Weight: 1})
		return err
	})
	expect(ctx, t, "status", refusal.Forbidden, func() error { _, err := conn.Status(ctx); return err })
}

// A restart voids a node's acks. The bank gets new ones without sending a byte
// of ciphertext again.
func TestRestartedNodesAckAgain(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	b := newBank(c, 0, 1, nil)
	info := must.Get(b.Begin(ctx, 1, api.Begin{Key: b.key.ID(), Weight: 1}))
	claim := b.claim(ctx, t, info)
	for _, name := range []string{"node-1", "node-2"} {
		must.Do(c.Kill(name))
		must.Do(c.Start(ctx, name))
	}
	conn := b.Conn("node-3")
	expect(ctx, t, "stale acks", refusal.MissingAcks, func() error { _, err := conn.Commit(ctx, 1, claim); return err })
	for shard := range claim.Pieces {
		p := &claim.Pieces[shard]
		holder := b.Conn(p.Acks[0].Node)
		must.Do(steadily(ctx, func() (err error) { p.Acks, err = holder.AckAgain(ctx, 1, shard, p.Hash, ""); return err }))
	}
	err := steadily(ctx, func() error { _, err := conn.Commit(ctx, 1, claim); return err })
	if err != nil && !refusal.Is(err, refusal.Duplicate) {
		t.Fatal(err)
	}
}

// A bank that keeps starting afresh cannot fill the disks. It can still finish
// an upload that it began, and other banks are not held up.
func TestOneBanksUnfinishedUploadsAreBounded(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	b := newBank(c, 0, 1, nil)
	info := must.Get(b.Begin(ctx, 1, api.Begin{Key: b.key.ID(), Weight: 1}))
	h, data := b.piece(info, 0)
	// Any two replicas may be the ones that ack, and the third may miss a piece.
	const allowed, mostAcked = 8, 8 * round.Replicas / round.AcksNeeded
	for acked := 0; ; acked++ {
		err := steadily(ctx, func() error {
			_, err := b.Conn(info.PieceReplicas[0][0]).PutPiece(ctx, 1,
				round.HashOf(append(h.Bytes(), data...)), "", h.Bytes(), data)
			return err
		})
		if refusal.Is(err, refusal.Forbidden) && acked >= allowed {
			break
		} else if err != nil || acked == mostAcked {
			t.Fatalf("after %d uploads: %v", acked, err)
		}
		h.Nonce[0]++
	}
	for _, b := range []*bank{b, newBank(c, 1, 1, nil)} {
		must.Get(b.Send(ctx, b.upload))
	}
}
