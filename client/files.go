package client

// This file serves programs that exchange whole files of a model, as the command does.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The keys of a fetched file's metadata.
const federationKey, modelKey, roundKey = "sealedsum.federation", "sealedsum.model", "sealedsum.round"

// Stamp returns a file's metadata with the federation, the model and the round whose result the file has.
func (b *Bank) Stamp(metadata map[string]string, number uint64) map[string]string {
	stamped := map[string]string{}
	maps.Copy(stamped, metadata)
	stamped[federationKey], stamped[modelKey] = b.federation.String(), cmp.Or(b.cluster.Model(), policy.FirstModel)
	stamped[roundKey] = fmt.Sprint(number)
	return stamped
}

// BaseIn returns the round that [Bank.Stamp] wrote into a file's metadata, or 0 if it wrote none.
// The stamp of another federation or model says nothing of this one's rounds, and counts as none.
func (b *Bank) BaseIn(metadata map[string]string) (uint64, error) {
	own := b.Stamp(nil, 0)
	if metadata[federationKey] != own[federationKey] || metadata[modelKey] != own[modelKey] {
		return 0, nil
	}
	base, err := strconv.ParseUint(metadata[roundKey], 10, 63)
	if err != nil || base == 0 {
		return 0, publicError(refusal.New(refusal.BadUpdate,
			"the metadata has %s=%q, which is no round: keep what the fetched file had", roundKey, metadata[roundKey]), nil)
	}
	return base, nil
}

// SubmitStamped is [Bank.SubmitLate] for a base that [Bank.BaseIn] gave. Another program may have fetched that round.
func (b *Bank) SubmitStamped(
	ctx context.Context, number, base, lag, weight uint64, values []float32,
) (*Submission, error) {
	from := history.Origin{Base: round.Number(base), Lag: lag, WasFetched: true}
	return b.submitPlaintext(ctx, number, from, weight, floatsOf(values))
}

// KeepLocal calls submit, which must send an update to a round, and returns its error. If the update is saved,
// the state folder keeps what submit has written, encrypted, in place of what it kept for an earlier one.
func (b *Bank) KeepLocal(number uint64, submit func(local io.Writer) error) error {
	secrets := b.localSecrets()
	return b.state.KeepLocal(round.Number(number), secrets[len(secrets)-1], submit)
}

// DropLocal deletes what [Bank.KeepLocal] has kept.
func (b *Bank) DropLocal() { b.state.DropLocalBut(0) }

// WithLocal calls use with what [Bank.KeepLocal] has kept, and the round of that update. With nothing, local is nil.
func (b *Bank) WithLocal(use func(local io.ReaderAt, number uint64) error) error {
	return b.state.WithLocal(b.localSecrets(), func(local io.ReaderAt, n round.Number) error {
		return use(local, uint64(n))
	})
}

// localSecrets has a secret for each of the bank's keys, the oldest first.
func (b *Bank) localSecrets() (secrets []string) {
	for _, key := range b.keys() {
		mac := hmac.New(sha256.New, key.Marshal())
		mac.Write([]byte("local tensors of " + b.Name()))
		secrets = append(secrets, hex.EncodeToString(mac.Sum(nil)))
	}
	return secrets
}
