package client

// Part of a model's file never leaves the bank. The state folder keeps it from a submit to the next fetch.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// KeepLocal calls submit, which must send an update to a round, and returns its error. If the update is saved,
// the state folder keeps what submit has written, encrypted, in place of what it kept for an earlier one.
func (b *Bank) KeepLocal(number uint64, submit func(local io.Writer) error) error {
	secrets := b.localSecrets()
	return b.state.KeepLocal(round.Number(number), secrets[len(secrets)-1], func(local *history.LocalDraft) error {
		return submit(local)
	})
}

type localKey struct{}

// LocalIsWritten returns the context in which to send an update, once all has been written to the writer of
// [Bank.KeepLocal]. That is then kept even if the update counts and its receipt never arrives.
func LocalIsWritten(ctx context.Context, local io.Writer) context.Context {
	return context.WithValue(ctx, localKey{}, local)
}

func keepLocalFor(ctx context.Context, nonce round.Nonce) error {
	if draft, has := ctx.Value(localKey{}).(*history.LocalDraft); has {
		return draft.KeepFor(nonce)
	}
	return nil
}

// mostRoundsSearched bounds the manifests that one call asks for, in search of the bank's last update.
const mostRoundsSearched = 256

// LastUpdateUpTo looks for an update of the bank's that is later than what [Bank.KeepLocal] has kept, in a fetched
// round and those before it. The state folder may be an old copy, or a submit may have ended before its receipt came.
// It returns the round of the last such update, or 0. If that update's local part is still there, it is now kept.
func (b *Bank) LastUpdateUpTo(ctx context.Context, fetched *Manifest) (uint64, error) {
	known, err := b.state.LocalIsNewestUpTo()
	if err != nil || uint64(known) >= fetched.Round {
		return 0, err
	}
	m, err := record.ParseManifest(fetched.Encoded)
	for searched := 0; err == nil; searched++ {
		if own, has := m.Entry(b.cluster.Bank()); has {
			return uint64(m.Round), b.state.SettleLocal(m.Round, own.Nonce)
		}
		if m.Previous <= known {
			b.state.NoteLocalIsNewest(round.Number(fetched.Round))
			return 0, nil
		}
		if searched == mostRoundsSearched {
			return 0, fmt.Errorf("more than %d rounds have published since", mostRoundsSearched)
		}
		m, err = b.cluster.Manifest(ctx, m.Previous, record.Short, 0)
	}
	return 0, publicError(err, nil)
}

// DropLocal deletes what [Bank.KeepLocal] has kept.
func (b *Bank) DropLocal() { b.state.DropLocal() }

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
