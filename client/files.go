package client

// This file serves programs that exchange whole files of a model, as the command does.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The keys of a fetched file's metadata.
const (
	federationKey, modelKey = "sealedsum.federation", "sealedsum.model"
	roundKey, manifestKey   = "sealedsum.round", "sealedsum.manifest"
)

// Stamp returns a file's metadata with the federation, the model and the round whose result the file has.
// If the bank has fetched that round, it also has the hash of its manifest.
func (b *Bank) Stamp(metadata map[string]string, number uint64) map[string]string {
	stamped := map[string]string{}
	maps.Copy(stamped, metadata)
	delete(stamped, model.StatementKey) // It spoke of another file.
	stamped[federationKey], stamped[modelKey] = b.federation.String(), cmp.Or(b.cluster.Model(), policy.FirstModel)
	stamped[roundKey] = fmt.Sprint(number)
	delete(stamped, manifestKey)
	if hash, _ := b.state.Result(round.Number(number)); hash != nil { // The fetch has failed if that cannot be read.
		stamped[manifestKey] = hash.String()
	}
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
