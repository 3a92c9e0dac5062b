package httpapi_test

import (
	"context"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// run returns some honest pieces, of which spoil may change the last before it is hashed.
func (b *bank) run(info *api.RoundInfo, shards []int, spoil func(*record.Header, []byte)) (run []api.Piece) {
	for i, shard := range shards {
		h, data := b.piece(info, shard)
		if spoil != nil && i == len(shards)-1 {
			spoil(&h, data)
		}
		run = append(run, api.Piece{Hash: round.HashOf(h.Bytes(), data), Header: h.Bytes(), Ciphertexts: data})
	}
	return run
}

// shardsLike returns all the shards that have the same replicas as one.
func shardsLike(info *api.RoundInfo, like int) (shards []int) {
	for shard, replicas := range info.PieceReplicas {
		if replicas == info.PieceReplicas[like] {
			shards = append(shards, shard)
		}
	}
	return shards
}

func TestRunIsCheckedPieceByPieceAndAckedAsAWhole(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(2_000_000)
	ctx, c := clustertest.Context(t), clustertest.Up(t, spec)
	b := newBank(c, 0, 0, nil)
	info := must.Get(b.Begin(ctx, 1, api.Begin{Key: b.key.ID(), Weight: 1}))
	t.Run("runs", func(t *testing.T) { badRuns(ctx, t, b, info) })
	if files := must.Get(filepath.Glob(filepath.Join(c.Nodes()[0].DataDir, "store/rounds/*/*/*"))); len(files) > 0 {
		t.Errorf("refused runs left %v", files)
	}

	honest := record.Claim{
		Key: b.upload.Key, Nonce: b.upload.Nonce, Weight: 1, Pieces: make([]record.PieceClaim, len(info.PieceReplicas)),
	}
	for first := range info.Nodes {
		shards := shardsLike(info, first)
		run := b.run(info, shards, nil)
		must.Do(steadily(ctx, func() error {
			answer, err := b.Conn(info.PieceReplicas[first][0]).PutRun(ctx, 1, "", run)
			for i, shard := range shards {
				honest.Pieces[shard] = record.PieceClaim{
					Hash: run[i].Hash, Fingerprint: must.Get(record.ParseHeader(run[i].Header)).Fingerprint, Acks: answer.Acks,
				}
			}
			return err
		}))
	}
	must.Do(honest.Sign(b.Credentials(), b.Genesis, 1, b.Terms))
	conn, mate := b.Conn(info.PieceReplicas[0][0]), shardsLike(info, 0)[1]
	for name, spoil := range map[string]func(*record.Claim, *record.Ack){
		"another hash in the run":    func(c *record.Claim, _ *record.Ack) { c.Pieces[0].Hash[0]++ },
		"a false fingerprint":        func(c *record.Claim, _ *record.Ack) { c.Pieces[mate].Fingerprint[0] ^= 1 },
		"another run's acks":         func(c *record.Claim, _ *record.Ack) { c.Pieces[mate].Acks = c.Pieces[1].Acks },
		"a shard added to an ack":    func(_ *record.Claim, a *record.Ack) { a.Shards = append(slices.Clone(a.Shards), 1) },
		"a shard taken from an ack":  func(_ *record.Claim, a *record.Ack) { a.Shards = a.Shards[1:] },
		"a run's ack as a piece's":   func(_ *record.Claim, a *record.Ack) { a.Shards = nil },
		"no such shard":              func(_ *record.Claim, a *record.Ack) { a.Shards = []int{-1, mate, 1 << 40} },
		"a forgery after a true ack": func(_ *record.Claim, a *record.Ack) { a.Signature = make([]byte, len(a.Signature)) },
		"another incarnation":        func(_ *record.Claim, a *record.Ack) { a.Incarnation++ },
	} {
		claim := honest
		claim.Pieces = slices.Clone(honest.Pieces)
		claim.Pieces[mate].Acks = slices.Clone(claim.Pieces[mate].Acks[:2]) // A third would stand in for the spoilt one.
		spoil(&claim, &claim.Pieces[mate].Acks[0])
		expect(ctx, t, name, refusal.MissingAcks, func() error { _, err := conn.Commit(ctx, 1, claim); return err })
	}
	must.Do(steadily(ctx, func() error { _, err := conn.Commit(ctx, 1, honest); return err }))

	for i := 1; i < 4; i++ {
		b := newBank(c, i, float32(i), nil)
		must.Get(b.Send(ctx, b.upload))
	}
	aggregate := must.Get(must.Get(client.Open(c.BankKit(3), client.Options{})).Fetch(ctx, 1, clustertest.Patience))
	i := slices.IndexFunc(aggregate.Values, func(v float32) bool { return !(math.Abs(float64(v)-1.5) <= 1e-3) })
	if i >= 0 {
		t.Errorf("value %d is %v, want 1.5", i, aggregate.Values[i])
	}
	t.Run("downloads", func(t *testing.T) { downloadedRuns(ctx, t, conn, shardsLike(info, 0)) })
}

func downloadedRuns(ctx context.Context, t *testing.T, conn *api.Conn, shards []int) {
	get := func(shards ...int) (data []byte) {
		must.Do(steadily(ctx, func() (err error) { data, err = conn.Shards(ctx, 1, shards, api.Aggregate, nil); return err }))
		return data
	}
	var singly []byte
	for _, shard := range shards {
		singly = append(singly, get(shard)...)
	}
	if !slices.Equal(get(shards...), singly) {
		t.Errorf("the run %v is not its shards, one after another", shards)
	}
	for name, bad := range map[string][]int{
		"too many shards": make([]int, record.MaxRunPieces+1),
		"no such shard":   {0, 999},
		"a negative one":  {0, -1},
	} {
		expect(ctx, t, name, refusal.BadRequest, func() error {
			_, err := conn.Shards(ctx, 1, bad, api.Aggregate, nil)
			return err
		})
	}
}

func badRuns(ctx context.Context, t *testing.T, b *bank, info *api.RoundInfo) {
	shards, all := shardsLike(info, 0), make([]int, len(info.PieceReplicas))
	for shard := range all {
		all[shard] = shard
	}
	spoilt := func(spoil func(*record.Header, []byte)) []api.Piece { return b.run(info, shards, spoil) }
	damaged, short := spoilt(nil), spoilt(nil)
	damaged[1].Ciphertexts[0] ^= 1
	short[0].Ciphertexts = short[0].Ciphertexts[1:]
	for name, lie := range map[string]struct {
		want refusal.Code
		run  []api.Piece
	}{
		"damaged":           {refusal.BadUpdate, damaged},
		"short":             {refusal.BadUpdate, short},
		"false fingerprint": {refusal.BadUpdate, spoilt(func(h *record.Header, _ []byte) { h.Fingerprint[0] ^= 1 })},
		"another upload's":  {refusal.BadUpdate, spoilt(func(h *record.Header, _ []byte) { h.Nonce[0]++ })},
		"no such shard":     {refusal.BadUpdate, spoilt(func(h *record.Header, _ []byte) { h.Shard = 1 << 31 })},
		"wrong key":         {refusal.WrongKey, spoilt(func(h *record.Header, _ []byte) { h.Key[0]++ })},
		"as another bank":   {refusal.Forbidden, spoilt(func(h *record.Header, _ []byte) { h.Bank = "bank-0002" })},
		"a piece twice":     {refusal.BadUpdate, b.run(info, []int{0, 0}, nil)},
		"too many bytes":    {refusal.BadUpdate, b.run(info, all[:min(len(all), record.MaxRunPieces)], nil)},
		"too many pieces":   {refusal.BadRequest, b.run(info, make([]int, record.MaxRunPieces+1), nil)},
	} {
		expect(ctx, t, name, lie.want, func() error {
			_, err := b.Conn(info.PieceReplicas[0][0]).PutRun(ctx, 1, "", lie.run)
			return err
		})
	}
}

func TestSlowRunLeavesItsMemoryAndStillArrivesWhole(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(2_000_000)
	spec.Configure = func(c *kit.NodeConfig) { c.BufferMB = 1 }
	ctx, c, hurry := clustertest.Context(t), clustertest.Up(t, spec), make(chan struct{})
	// The first piece and a half go at once, so that the run spills in the middle of its second.
	slow := newBank(c, 0, 1, func(next http.RoundTripper) http.RoundTripper {
		return unhurried(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, r.ContentLength/2), trickling{r.Body, hurry}))
			}
			return next.RoundTrip(r)
		})
	})
	info := must.Get(slow.Begin(ctx, 1, api.Begin{Key: slow.key.ID(), Weight: 1}))
	node, sent := info.PieceReplicas[0][0], make(chan error, 1)
	go func() {
		_, err := slow.Conn(node).PutRun(ctx, 1, info.Ticket, slow.run(info, shardsLike(info, 0)[:3], nil))
		sent <- err
	}()
	awaitSpill(ctx, t, c, node, sent)
	if len(sent) > 0 {
		t.Fatalf("the run ended, with %v, before it had left its memory", <-sent)
	}
	close(hurry)
	must.Do(<-sent)
}
