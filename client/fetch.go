package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Latest asks Fetch for the latest published round.
const Latest = 0

// Aggregate is a round's result, verified and decrypted.
type Aggregate struct {
	Manifest *Manifest `json:"manifest"`
	// Values is the weighted average of the manifest's banks.
	Values []float32 `json:"-"`
	// Bytes is the size of the encrypted aggregate.
	Bytes int64 `json:"bytes"`
}

// Fetch returns a round's aggregate, waiting up to wait for it to publish.
//
// It returns nothing unless a node signed the manifest, the bank's own receipt
// is in it, every shard has the manifest's hash, and every ciphertext's check slots or
// marker decrypt to what the manifest's banks and weights make it. It also refuses a
// round with fewer banks than the kit's terms, and a second result for a round.
func (b *Bank) Fetch(ctx context.Context, number uint64, wait time.Duration) (*Aggregate, error) {
	return call(ctx, b, func(ctx context.Context) (*Aggregate, error) { return b.fetch(ctx, round.Number(number), wait) })
}

func (b *Bank) fetch(ctx context.Context, number round.Number, wait time.Duration) (*Aggregate, error) {
	// This is read first, since another call may fetch a later round meanwhile.
	seen, err := b.state.highestRound(resultsDir)
	if err != nil {
		return nil, err
	}
	publication, err := b.cluster.Await(ctx, number, wait)
	if err != nil {
		return nil, err
	}
	m, hash := publication.Manifest, round.HashOf(publication.Signed.Bytes)
	if number == Latest && m.Round < seen {
		return nil, refusal.New(refusal.VerificationFailed, "the cluster's latest round is %d, but this bank has seen round %d; tell the operator", m.Round, seen)
	}
	if err := b.checkManifest(m, hash); err != nil {
		return nil, err
	}
	key, err := b.keyOf(m)
	if err != nil {
		return nil, err
	}
	if err := m.CheckFingerprints(key.Params()); err != nil {
		return nil, refusal.New(refusal.VerificationFailed, "%v; tell the operator", err)
	}
	a := &Aggregate{
		Manifest: manifestOf(m, publication.Signed.Bytes), Values: make([]float32, key.Plan().Parameters),
		Bytes: int64(key.Params().Ciphertexts()) * int64(key.Params().ShrunkBytes()),
	}
	progress, decrypt := &progressMeter{total: a.Bytes, report: b.progress}, shardDecrypter(key, m, a.Values)
	err = b.cluster.Download(ctx, publication, api.Aggregate, func(shard int, data []byte) error {
		progress.add(len(data))
		return decrypt(shard, data)
	})
	if err != nil {
		return nil, err
	}
	// A result that is not on record could later be followed by another for its round.
	if err := b.state.keepResult(m.Round, hash); err != nil {
		return nil, err
	}
	if err := b.state.keepFirstUse(key.ID(), m.Round); err != nil {
		return nil, err
	}
	b.state.dropSpools(m.Round)
	return a, nil
}

// checkManifest compares a manifest with the bank's terms and with its records.
func (b *Bank) checkManifest(m *round.Manifest, hash round.Hash) error {
	if quorum := b.kit.Federation.Terms.Quorum; len(m.Banks) < quorum {
		return refusal.New(refusal.Terms, "round %d was published with %d banks, and this kit's terms need %d; do not use it, and tell the other banks",
			m.Round, len(m.Banks), quorum)
	}
	if err := errors.Join(b.state.checkResult(m.Round, hash), b.state.checkResult(m.Previous, m.PreviousManifest)); err != nil {
		return err
	}
	receipt, err := b.state.receipt(m.Round)
	if receipt == nil {
		return err
	}
	if entry, _ := m.Entry(receipt.Bank); entry != receipt.Entry {
		return refusal.New(refusal.VerificationFailed, "this bank has a receipt for round %d that is not in its manifest; tell the operator", m.Round)
	}
	return nil
}

// shardDecrypter returns a function that decrypts one shard into its part of values.
func shardDecrypter(key *ckks.Key, m *round.Manifest, values []float32) func(shard int, data []byte) error {
	banks := make([]ckks.Contributor, len(m.Banks))
	for i, e := range m.Banks {
		banks[i] = ckks.Contributor{Bank: string(e.Bank), Weight: e.Weight, Nonce: e.Nonce}
	}
	decryptor := key.Round("", uint64(m.Round)).NewDecryptor(banks)
	size, shares := key.Params().ShrunkBytes(), slices.Collect(slices.Chunk(values, key.Plan().ValuesPerCiphertext))
	return func(shard int, data []byte) error {
		span := m.Span(shard)
		if len(data) != span.Count*size {
			return refusal.New(refusal.VerificationFailed, "shard %d has the wrong length; tell the operator", shard)
		}
		for i := range span.Count {
			if err := decryptor.Decrypt(shares[span.First+i], span.First+i, data[i*size:][:size]); err != nil {
				return refusal.New(refusal.VerificationFailed, "ciphertext %d of round %d: %v; do not use this round", span.First+i, m.Round, err)
			}
		}
		return nil
	}
}
