package campaign

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// strikeHolders kills or pauses some key holders, if there are any. It strikes up to one more
// than a round can do without, and now and then all of them. Its draws are its own, so that the
// nodes meet the same faults with and without holders.
func (n *nemesis) strikeHolders(ctx context.Context) {
	all, draw := n.cluster.Holders(), n.holderDraws
	if len(all) == 0 || draw.IntN(2) == 0 {
		return
	}
	count := 1 + draw.IntN(len(all)-holders.DefaultThreshold(len(all))+1)
	if draw.IntN(10) == 0 {
		count = len(all)
	}
	var targets []string
	for _, i := range draw.Perm(len(all))[:count] {
		targets = append(targets, all[i].Name)
	}
	slices.Sort(targets)
	action := []workload.Action{workload.Kill, workload.Pause}[draw.IntN(2)]
	n.strike(ctx, action, targets, time.Duration(draw.Int64N(int64(shortFault))))
}

// nextKey draws a new secret, with the same plan and any holders of the old key.
func nextKey(old *ckks.Key) (*ckks.Key, error) {
	key, err := ckks.GenerateKey(old.Plan())
	if err != nil || old.Holders() == nil {
		return key, err
	}
	var cards []holders.Card
	for _, seat := range old.Holders().Seats {
		cards = append(cards, seat.Card)
	}
	return dealer.SeatHolders(key, cards, old.Holders().Threshold)
}
