package httpapi_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// bank is a bank that can speak the protocol by hand, with one encrypted update.
type bank struct {
	*remote.Cluster
	key         *ckks.Key
	upload      remote.Upload
	ciphertexts []byte
}

// newBank encrypts a constant update of weight 1 for round 1.
func newBank(c *devcluster.Cluster, i int, value float32, wrap api.Wrap) *bank {
	k := must.Get(kit.Open(c.BankKit(i)))
	b := &bank{Cluster: remote.New(k, wrap), key: must.Get(ckks.ParseKey(must.Get(k.SecretKeys())[0]))}
	b.upload = remote.Upload{Round: 1, Key: b.key.ID(), Weight: 1, Source: b}
	encryptor, plan := b.key.Round(1).NewEncryptor(string(b.Bank()), 1), b.key.Plan()
	b.upload.Nonce = encryptor.Nonce()
	for index, share := range slices.Collect(slices.Chunk(slices.Repeat([]float32{value}, plan.Parameters),
		plan.ValuesPerCiphertext)) {
		ciphertext := make([]byte, b.key.Params().UploadBytes())
		must.Do(encryptor.Encrypt(ciphertext, index, share))
		b.ciphertexts = append(b.ciphertexts, ciphertext...)
	}
	return b
}

func (b *bank) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	size := b.key.Params().UploadBytes()
	data := b.ciphertexts[span.First*size:][:span.Count*size]
	fingerprint, err := b.key.Params().Check(span.First, data)
	return data, fingerprint, err
}

// piece returns an honest piece, which the caller may spoil.
func (b *bank) piece(info *api.RoundInfo, shard int) (record.Header, []byte) {
	data, fingerprint, err := b.Ciphertexts(context.Background(), info.Span(shard))
	return record.Header{
		Key: b.upload.Key, Round: 1, Bank: b.Bank(), Nonce: b.upload.Nonce, Weight: 1,
		Shard: shard, Span: info.Span(shard), Fingerprint: fingerprint,
	}, slices.Clone(must.Get(data, err))
}

// claim uploads every piece and stops short of the commit.
func (b *bank) claim(ctx context.Context, t *testing.T, info *api.RoundInfo) record.Claim {
	t.Helper()
	claim := record.Claim{Key: b.upload.Key, Nonce: b.upload.Nonce, Weight: 1}
	for shard, replicas := range info.PieceReplicas {
		h, data := b.piece(info, shard)
		p := record.PieceClaim{Hash: round.HashOf(append(h.Bytes(), data...)), Fingerprint: h.Fingerprint}
		err := steadily(ctx, func() (err error) {
			p.Acks, err = b.Conn(replicas[0]).PutPiece(ctx, 1, p.Hash, "", h.Bytes(), data)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		claim.Pieces = append(claim.Pieces, p)
	}
	must.Do(claim.Sign(b.Credentials(), b.Genesis, 1, b.Terms))
	return claim
}

// steadily repeats a call while its outcome is unknown, as any client would.
func steadily(ctx context.Context, call func() error) error {
	for {
		if err := call(); err == nil || refusal.From(err).Code != refusal.Unavailable || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}
