package operate

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Reversion returns the order to revert to round n, unless banks could not work out its result any more.
func Reversion(ctx context.Context, c *remote.Cluster, n round.Number) (policy.Instruction, error) {
	if c.First == nil && c.Federation().Plan.Summed { // Nodes know that only of an added model.
		return policy.Instruction{}, policy.ErrRevertsASum
	}
	if n == 0 {
		return policy.Instruction{}, refusal.New(refusal.BadRequest, "name a published round; to go back to the "+
			"initial weights, start the model again with 'sealedsum model add'")
	}
	_, err := snapshotFor(ctx, c, n)
	return policy.Instruction{Revert: n}, err
}

// Pinning returns the order that keeps round n, with all that banks need to work out its result.
func Pinning(ctx context.Context, c *remote.Cluster, n round.Number) (policy.Instruction, error) {
	pin := &policy.Pin{Round: n}
	kept, err := snapshotFor(ctx, c, n)
	if kept != nil {
		pin.Snapshot, pin.From = kept.Pin.Tag(), min(kept.Index.Round+1, max(kept.Pin.Round, 1), n)
	}
	return policy.Instruction{Pin: pin}, err
}

// snapshotFor returns a snapshot that leads to round n, or nil if that has whole weights.
// It leaves a round that is not retained for the nodes to refuse.
func snapshotFor(ctx context.Context, c *remote.Cluster, n round.Number) (*remote.KeptBase, error) {
	ledger, err := Snapshot(ctx, c)
	if err != nil || ledger.Round(n) == nil || !ledger.Round(n).Key.Residue.Differences {
		return nil, err
	}
	kept, silent, err := c.KeptBases(ctx)
	if err != nil {
		return nil, err
	}
	// One that is pinned already comes first, so that to repeat a pin changes nothing.
	isForRound := func(k *remote.KeptBase) bool {
		return slices.ContainsFunc(ledger.Pins, func(pin policy.Pin) bool { return pin.Round == n && pin.Snapshot == k.Pin.Tag() })
	}
	if i := slices.IndexFunc(kept, isForRound); i > 0 {
		kept = slices.Concat(kept[i:i+1], kept)
	}
	leading, err := c.LeadingTo(ctx, kept, ledger, n)
	switch {
	case err != nil || leading != nil:
		return leading, err
	case silent >= round.ActiveReplicas:
		return nil, refusal.New(refusal.Unavailable,
			"no node that answers has a snapshot of the base that leads to round %d, and %d do not answer; try again", n, silent)
	}
	return nil, refusal.New(refusal.Expired, "round %d has only a step, and no snapshot of the base leads to it any more; "+
		"name a later round, or restore a backup", n)
}
