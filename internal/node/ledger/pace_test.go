package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// arrive has some callers come 5 ms apart, and returns the longest that one took.
func arrive(callers int, call func(i int)) (longest time.Duration) {
	var all sync.WaitGroup
	took := make([]time.Duration, callers)
	time.Sleep(time.Millisecond) // One that came just at a tick would be before or after that tick's call by chance.
	for i := range callers {
		all.Go(func() {
			began := time.Now()
			call(i)
			took[i] = time.Since(began)
		})
		time.Sleep(5 * time.Millisecond)
	}
	all.Wait()
	for _, each := range took {
		longest = max(longest, each)
	}
	return longest
}

func genesisOfACrowd() policy.Genesis {
	g := genesis()
	for i := range 50 {
		g.Members = append(g.Members, policy.Member{Bank: round.Bank(fmt.Sprint("further-", i)), Cap: 1})
	}
	return g
}

func TestOnlyACrowdThatUploadsWaitsToShareItsReads(t *testing.T) {
	withOpenRoundOf(t, genesisOfACrowd(), func(t *testing.T, store *ledgertest.Memory, healthy node) {
		kv, reads := newFlaky(store), new(atomic.Int64)
		kv.revision = func(ctx context.Context, key string) (int64, error) {
			reads.Add(1)
			return store.Revision(ctx, key)
		}
		n := startFrom(t, kv, genesisOfACrowd())
		read := func(int) { must.Get(n.SyncShared(t.Context(), n.Now())) }
		if longest := arrive(200, read); longest > 0 {
			t.Errorf("with no receipt in the round, one waited for %v", longest)
		}
		healthy.commit(receipt("bank-0"))
		reads.Store(0)
		if longest := arrive(400, read); reads.Load() > 30 || longest > 100*time.Millisecond {
			t.Errorf("400 callers in 2 s made %d reads, and one waited for %v", reads.Load(), longest)
		}
		time.Sleep(time.Second)
		if longest := arrive(1, read); longest > 0 {
			t.Errorf("one that came a second later waited for %v", longest)
		}
	})
}

func TestTheReadsOfAFewBanksWaitForNoTick(t *testing.T) {
	withOpenRound(t, func(t *testing.T, _ *ledgertest.Memory, n node) {
		n.commit(receipt("bank-0"))
		if longest := arrive(250, func(int) { must.Get(n.SyncShared(t.Context(), n.Now())) }); longest > 0 {
			t.Errorf("one waited for %v", longest)
		}
	})
}

func TestReceiptsDoNotWaitForADistantLedgerTwice(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, _ node) {
		const trip = 40 * time.Millisecond
		n, _ := slowTxns(t, store, trip)
		if longest := arrive(60, n.commitBank); longest != trip {
			t.Errorf("one took %v", longest)
		}
	})
}

func TestACrowdSharesItsTransactions(t *testing.T) {
	withOpenRoundOf(t, genesisOfACrowd(), func(t *testing.T, store *ledgertest.Memory, healthy node) {
		kv, txns := withSlowTxns(store, 0)
		n := startFrom(t, kv, genesisOfACrowd())
		if longest := arrive(240, n.commitBank); txns.Load() > 14 || longest > 100*time.Millisecond {
			t.Errorf("240 receipts took %d transactions, and one waited for %v", txns.Load(), longest)
		}
		if got := len(healthy.sync().ReceiptsInView(1)); got != 240 {
			t.Errorf("the ledger has %d of them", got)
		}
	})
}

func (n node) commitBank(i int) {
	must.Get(n.Update(n.t.Context(), receipt(round.Bank(fmt.Sprint("bank-", i)))))
}
