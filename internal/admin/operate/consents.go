package operate

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// witnesses is how many nodes must say a thing that nobody has signed, since one may lie.
const witnesses = 2

// Consents gathers the banks' own signatures of a round from the nodes, and returns those that it found.
//
// If some are lacking and there is no error, they are gone: the round's replicas have answered without them for a few
// seconds. One replica may be dead, and is waited for only as long as the cluster's Patience. If more are still silent
// by then, or have not seen the publication, the error is Unavailable. It is Expired if the round has expired.
func Consents(ctx context.Context, c *remote.Cluster, m *record.Manifest) (record.Consents, error) {
	consents := record.Consents{}
	began := time.Now()
	for answeringSince := began; ; {
		var answered []round.NodeName
		for name := range c.Nodes() {
			encoded, err := c.Conn(name).Consents(ctx, m.Round)
			if err == nil {
				consents.Add(c.Credentials(), m, encoded)
			}
			if len(consents) == len(m.Banks) {
				return consents, nil
			}
			if err == nil || refusal.Is(err, refusal.NotHeld) {
				answered = append(answered, name)
			}
		}
		silent, err := silentReplicas(ctx, c, m.Round, answered)
		isWaitOver := time.Since(began) >= c.Patience
		switch {
		case refusal.Is(err, refusal.Expired), err != nil && (ctx.Err() != nil || c.Patience != 0 && isWaitOver):
			return consents, err
		case err != nil:
			answeringSince = time.Now()
		case time.Since(answeringSince) > timing.QueueWait && (silent == 0 || isWaitOver):
			return consents, nil
		}
		_, _ = c.Round(ctx, m.Round) // only to learn of replicas that have joined or moved since the kit was made
		clock.Sleep(ctx, timing.Retry)
	}
}

// silentReplicas counts the replicas of a round that are not among the nodes that answered, or whose own view does not
// have it as published yet. It fails unless there is at most one.
func silentReplicas(ctx context.Context, c *remote.Cluster, n round.Number, answered []round.NodeName) (int, error) {
	upToDate, namedBy, expired := map[round.NodeName]bool{}, map[round.NodeName]int{}, 0
	for _, name := range answered {
		info, err := c.Conn(name).Placement(ctx, n)
		if refusal.Is(err, refusal.Expired) {
			expired++
		}
		if err != nil || info.Phase != round.Published && info.Phase != round.Retired {
			continue
		}
		upToDate[name] = true
		var replicas []round.NodeName
		for _, set := range slices.Concat(append(info.Groups, info.PieceReplicas)...) {
			replicas = append(replicas, set[:]...)
		}
		slices.Sort(replicas)
		for _, replica := range slices.Compact(replicas) {
			namedBy[replica]++
		}
	}
	if expired >= witnesses {
		return 0, refusal.New(refusal.Expired, "round %d has expired, and its banks' signatures with it", n)
	}
	heard, silent := 0, 0
	for replica, count := range namedBy {
		if count >= witnesses && upToDate[replica] {
			heard++
		} else if count >= witnesses {
			silent++
		}
	}
	if heard < witnesses || silent > 1 {
		return silent, refusal.New(refusal.Unavailable,
			"too few nodes answered to get the banks' signatures of round %d; try again once they are up", n)
	}
	return silent, nil
}
