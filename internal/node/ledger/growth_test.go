package ledger_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Most changes rewrite the head, and every node reads each of them. So what a
// change costs must not depend on how much has happened before it.
func TestTransactionsDoNotGrowWithHistory(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, _ node) {
		written, kv := 0, newFlaky(store)
		kv.txn = func(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
			for _, op := range ops {
				written += len(op.Value)
			}
			return store.Txn(ctx, guards, ops)
		}
		n := start(t, kv)
		rotate := func(id byte) ledger.Rule {
			key := genesis().Settings.Key
			key.ID[0] = id
			return order(policy.Instruction{Amend: &policy.Amendment{Key: &key}})
		}
		var costs []int
		for i := 1; i <= 200; i++ {
			written = 0
			n.commit(abandon, order(policy.Instruction{Revoke: &round.Revocation{Serial: fmt.Sprint(i)}}), rotate(byte(i)), next)
			costs = append(costs, written)
		}
		if first, last := costs[0], costs[len(costs)-1]; last > first+first/10 {
			t.Errorf("the same four changes wrote %d bytes at first and %d in the end", first, last)
		}
		// Nothing was forgotten, even by a node that starts now.
		state := start(t, store).sync()
		if err := state.Readable(1); !refusal.Is(err, refusal.Abandoned) {
			t.Errorf("round 1: %v", err)
		}
		if _, err := rotate(1)(state); err == nil {
			t.Error("a former key came back into use")
		}
	})
}
