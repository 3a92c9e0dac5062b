package auditlog

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func orderAt(sequence int, operator string) *policy.SignedOrder {
	return &policy.SignedOrder{Text: fmt.Sprintf(`{"after":{"count":%d},"operator":%q,"withdraw":true}`, sequence-1, operator)}
}

func TestOnlyOrdersOfTheSameChainCountAsRotatedAway(t *testing.T) {
	chain := []*policy.SignedOrder{orderAt(1, "olga"), orderAt(2, "olga"), orderAt(3, "olga")}
	for name, c := range map[string]struct {
		oldest *policy.SignedOrder
		want   []uint64
	}{
		"the chain has grown":         {chain[1], []uint64{2, 3}},
		"a restore has cut it short":  {orderAt(9, "olga"), []uint64{9, 1, 2, 3}},
		"it has grown since that cut": {orderAt(3, "oscar"), []uint64{3, 1, 2, 3}},
	} {
		path := filepath.Join(t.TempDir(), "audit.jsonl")
		l, line := newLog(path), OfOrder(c.oldest)
		line.Outcome = InForce
		l.Record(line)
		finish(l)
		ctx, cancel := context.WithCancel(t.Context())
		l.FollowOrders(ctx, "", func() (*rules.State, <-chan struct{}) {
			cancel()
			return &rules.State{Policy: policy.Policy{Orders: chain}}, nil
		})
		finish(l)
		var got []uint64
		for _, line := range read(t, path) {
			got = append(got, line.Sequence)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the log has the orders %v, not %v", name, got, c.want)
		}
	}
}
