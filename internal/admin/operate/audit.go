package operate

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Audit checks, without any key, that a round's sum is the weighted sum of its
// receipts, and that the banks' aggregate is that sum shrunk. It needs an
// operator's kit.
func Audit(ctx context.Context, c *remote.Cluster, p *remote.Publication) error {
	if p.Manifest.Detail != record.Full {
		return refusal.New(refusal.Forbidden, "an audit reads the exact sums, which no bank may see; use an operator's kit")
	}
	params, err := residue.New(p.Manifest.Key.Residue)
	if err == nil {
		err = p.Manifest.CheckFingerprints(params)
	}
	if err != nil {
		return refusal.New(refusal.VerificationFailed, "%v; do not use this round", err)
	}
	return c.DownloadTogether(ctx, p, []api.Part{api.Sum, api.Aggregate}, func(shard int, data [][]byte) error {
		return p.Manifest.AuditShard(params, shard, data[0], data[1])
	})
}
