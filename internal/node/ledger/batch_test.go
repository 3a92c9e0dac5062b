package ledger_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// slowTxns returns a node whose transactions take some time, and their count.
func slowTxns(t *testing.T, store ledger.KV, took time.Duration) (node, *atomic.Int64) {
	kv, count := withSlowTxns(store, took)
	return start(t, kv), count
}

func withSlowTxns(store ledger.KV, took time.Duration) (ledger.KV, *atomic.Int64) {
	kv, count := newFlaky(store), new(atomic.Int64)
	kv.txn = func(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
		count.Add(1)
		time.Sleep(took)
		return store.Txn(ctx, guards, ops)
	}
	return kv, count
}

// commitAll begins some banks' commits one after another, and returns a function that waits for their outcomes.
func (n node) commitAll(banks ...round.Bank) (wait func() []error) {
	var commits sync.WaitGroup
	errs := make([]error, len(banks))
	for i, bank := range banks {
		commits.Go(func() { _, errs[i] = n.Update(n.t.Context(), receipt(bank)) })
		synctest.Wait()
	}
	return func() []error { commits.Wait(); return errs }
}

func TestReceiptsThatWaitShareATransactionAndHaveOneOrderEverywhere(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		n, txns := slowTxns(t, store, time.Millisecond)
		began := time.Now()
		must.Do(errors.Join(n.commitAll("bank-9", "bank-3", "bank-10", "bank-1")()...))
		if txns.Load() != 2 || time.Since(began) != 2*time.Millisecond {
			t.Errorf("they took %d transactions and %v", txns.Load(), time.Since(began))
		}
		watched, listed := banksOf(healthy.sync()), banksOf(start(t, store).sync())
		if watched != listed || len(strings.Fields(listed)) != 4 {
			t.Errorf("a watch shows %s, and a list %s", watched, listed)
		}
	})
}

func TestADuplicateInABatchCostsNoOtherBankItsReceipt(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		n, _ := slowTxns(t, store, time.Millisecond)
		errs := n.commitAll("bank-0", "bank-0", "bank-1")()
		if errs[0] != nil || !refusal.Is(errs[1], refusal.Duplicate) || errs[2] != nil {
			t.Errorf("the outcomes are %v", errs)
		}
		if got := banksOf(healthy.sync()); got != "bank-0 bank-1" {
			t.Errorf("the receipts are %s", got)
		}
	})
}

func TestNoBatchGetsInAfterTheClose(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		healthy.commit(receipt("bank-9"))
		n, _ := slowTxns(t, store, time.Millisecond)
		wait := n.commitAll("bank-0", "bank-1", "bank-2")
		healthy.commit(next)
		for _, err := range wait() {
			if !refusal.Is(err, refusal.RoundClosed) {
				t.Errorf("the outcome is %v", err)
			}
		}
	})
}
