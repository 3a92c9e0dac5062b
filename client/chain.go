package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

var errGoneBack = refusal.New(refusal.Unavailable, "the cluster no longer has a round that it has shown this bank, "+
	"as after a restore; try again, and tell the operator if this goes on")

func isDenial(err error) bool { return refusal.Is(err, refusal.Abandoned, refusal.NotPublished) }

// checkChain makes sure that m lies on one chain with the rounds that this bank has
// fetched before. Those have been checked against each other, so the nearest on each side will do.
// One side is not enough, because only a shortcut may have joined the two, and a node can forge that.
func (b *Bank) checkChain(ctx context.Context, m *record.Manifest) error {
	notices := b.cluster.Notices()
	if notices.IsLost(m.Round) { // A later restore may have brought it back, and no manifest may name that one yet.
		restores, err := b.restoresBefore(ctx, round.MaxFirstRound)
		if err != nil {
			return err
		}
		notices = notices.With(restores...)
	}
	return b.checkChainWith(ctx, m, notices)
}

func (b *Bank) checkChainWith(ctx context.Context, m *record.Manifest, notices policy.Notices) error {
	if notices.IsLost(m.Round) {
		return refusal.New(refusal.Abandoned,
			"round %d was lost when the cluster was restored from a backup, or overridden; use a later round", m.Round)
	}
	fetched, err := b.state.Fetched()
	if err != nil {
		return err
	}
	seen := slices.DeleteFunc(fetched, notices.IsLost)
	i, isSeen := slices.BinarySearch(seen, m.Round)
	if isSeen {
		return b.followBack(ctx, m, m.Round, nil)
	}
	if i < len(seen) {
		later, err := b.fetchedManifest(ctx, seen[i])
		if err == nil {
			err = b.followBack(ctx, later, m.Round, m)
		}
		// No manifest names a restore until a round has published after it, and that takes the restored result.
		if errors.Is(err, errGoneBack) || isDenial(err) {
			restores, err := b.restoresBefore(ctx, seen[len(seen)-1]+1)
			if notices = notices.With(restores...); notices.IsLost(seen[i]) {
				return b.checkChainWith(ctx, m, notices)
			}
			return cmp.Or[error](err, errGoneBack)
		}
		if err != nil {
			return err
		}
	}
	if i > 0 {
		return b.followBack(ctx, m, seen[i-1], nil)
	}
	return nil
}

// fetchedManifest returns the manifest of a round that this bank has fetched.
func (b *Bank) fetchedManifest(ctx context.Context, n round.Number) (*record.Manifest, error) {
	if m, err := b.state.Manifest(n); m != nil || err != nil {
		return m, err
	}
	m, err := b.cluster.Manifest(ctx, n, record.Bare, 0)
	if err != nil {
		return nil, err
	}
	return m, b.state.CheckResult(n, m.Hash())
}

// followBack follows the chain from later back to round n, whose manifest is earlier
// or, if that is nil, the one on record.
func (b *Bank) followBack(ctx context.Context, later *record.Manifest, n round.Number, earlier *record.Manifest) error {
	for {
		link, ok := later.LinkTowards(n)
		if !ok || link.Round == n {
			break
		}
		linked, err := b.cluster.Manifest(ctx, link.Round, record.Bare, 0)
		if isDenial(err) {
			// A restore that has lost the linked round has lost the later one too.
			if _, err := b.cluster.Manifest(ctx, later.Round, record.Bare, 0); isDenial(err) {
				return errGoneBack
			} else if err != nil {
				return err
			}
			return refusal.New(refusal.VerificationFailed,
				"the chain of manifests leads to round %d, which the cluster denies (%v); tell the operator", link.Round, err)
		}
		if err == nil {
			err = b.compare(later, linked.Round, linked.Hash(), linked)
		}
		if err != nil {
			return err
		}
		later = linked
	}
	if earlier != nil {
		return b.compare(later, n, earlier.Hash(), earlier)
	}
	hash, err := b.state.Result(n)
	if hash == nil {
		return err
	}
	return b.compare(later, n, *hash, nil)
}

// compare refuses a manifest that contradicts an earlier round, and keeps the proof.
func (b *Bank) compare(later *record.Manifest, n round.Number, hash round.Hash, earlier *record.Manifest) (err error) {
	if earlier == nil {
		earlier, err = b.state.Manifest(n)
	}
	contradiction := later.Contradicts(n, hash)
	if contradiction == "" && earlier != nil {
		contradiction = later.ContradictsManifest(earlier)
	}
	if contradiction == "" {
		return err
	}
	proof := "This bank no longer has the earlier manifest to prove it"
	if earlier != nil {
		var path string
		path, err = b.state.KeepFork(later, record.Fork{Earlier: bare(earlier), Later: bare(later)})
		if err == nil {
			proof = fmt.Sprintf("The nodes' signatures prove it: run 'sealedsum audit --proof %s'", path)
		}
	}
	return errors.Join(refusal.New(refusal.VerificationFailed,
		"the cluster has shown this bank two histories: %s. %s, and tell the other banks", contradiction, proof), err)
}

// showProof gives the nodes the newest manifest that this bank has fetched, and its receipt for round n. If
// enough of their disks are old, only banks know that the ledger has gone back. The caller has an error of its own.
func (b *Bank) showProof(ctx context.Context, n round.Number) {
	var proof record.Proof
	if m := b.state.NewestManifest(); m != nil {
		proof.Manifest = bare(m)
	}
	receipt, _ := b.state.Receipt(n)
	if receipt != nil {
		proof.Receipt, proof.Entry = receipt.Signature, receipt.Entry
	}
	if proof.Manifest != nil || receipt != nil {
		ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
		defer cancel()
		_ = b.cluster.Show(ctx, n, proof)
	}
}

// proofsOf returns the manifest of round n and the receipt for it, or whichever this bank has.
func (b *Bank) proofsOf(n round.Number) (proofs []*record.Proof) {
	var sums []round.KeySum
	if m, _ := b.state.Manifest(n); m != nil {
		proofs, sums = append(proofs, &record.Proof{Manifest: m.Bytes()}), m.KeySums
	}
	if receipt, _ := b.state.Receipt(n); receipt != nil {
		proofs = append(proofs, &record.Proof{
			Receipt: receipt.Signature, Entry: receipt.Entry, Confirmations: receipt.Confirmations, KeySums: sums,
		})
	}
	return proofs
}

func bare(m *record.Manifest) []byte {
	shortened := *m
	shortened.Detail = record.Bare
	return shortened.Bytes()
}
