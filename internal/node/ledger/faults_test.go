package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// lister calls a function before each list, which fails if that does.
type lister struct {
	ledger.KV
	before func(prefix string) error
}

func (l lister) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	if err := l.before(prefix); err != nil {
		return nil, err
	}
	return l.KV.List(ctx, prefix)
}

// cutOff can neither list nor write.
func cutOff(store ledger.KV) ledger.KV {
	kv := newFlaky(lister{store, func(string) error { return errLost }})
	kv.txn = func(context.Context, []ledger.Guard, []ledger.Op) (bool, error) { return false, errLost }
	return kv
}

func idle(kv ledger.KV) *ledger.Ledger {
	return ledger.New(kv, kits.Policy(genesis()), "", slog.New(slog.DiscardHandler))
}

func TestAViewIsNeverMadeOfListsThatFailedOrDoNotFitTogether(t *testing.T) {
	for _, failing := range []string{"/state/", "/group/0/", "neither"} {
		withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
			healthy.commit(receipt("bank-0"))
			var hasHappened atomic.Bool
			n := node{idle(lister{store, func(prefix string) error {
				if strings.HasSuffix(prefix, failing) && !hasHappened.Swap(true) {
					return errLost
				}
				if failing == "neither" && strings.Contains(prefix, "/group/") && !hasHappened.Swap(true) {
					healthy.commit(abandon) // which deletes the receipt, after the round was listed as open
				}
				return nil
			}}), t, nil}
			_, changed := n.State()
			go n.Run(t.Context())
			<-changed
			if got, want := n.view(), healthy.sync(); got.HeadRevision != want.HeadRevision || banksOf(got) != banksOf(want) {
				t.Errorf("promise 10, that a node catches up before it answers: when %s fails, its first view has %q",
					failing, banksOf(got))
			}
		})
	}
}

func TestOnlyANewGroupIsListed(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		var lists, watches atomic.Int64
		kv := newFlaky(lister{store, func(string) error { lists.Add(1); return nil }})
		kv.watch = func(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
			if watches.Add(1) == 1 {
				return errLost
			}
			return store.Watch(ctx, prefix, after, apply)
		}
		n := start(t, kv)
		healthy.commit(receipt("bank-0"), next)
		time.Sleep(time.Minute)
		if n.sync(); lists.Load() != 2 || watches.Load() > 4 {
			t.Errorf("two streams, one broken watch and a close took %d lists and %d watches", lists.Load(), watches.Load())
		}
	})
}

func TestThoseWhoWaitForTheHeadAreNotWokenByReceipts(t *testing.T) {
	withOpenRound(t, func(t *testing.T, _ *ledgertest.Memory, healthy node) {
		wakes := func(rule ledger.Rule) bool {
			healthy.sync()
			_, changed := healthy.Head()
			healthy.commit(rule)
			healthy.sync()
			select {
			case <-changed:
				return true
			default:
				return false
			}
		}
		if wakes(receipt("bank-0")) || !wakes(next) {
			t.Error("a receipt wakes them, or the close does not")
		}
	})
}

func TestANodeReadsLessWhileNoBankIsWaiting(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		var reads atomic.Int64
		kv := newFlaky(store)
		kv.revision = func(ctx context.Context, key string) (int64, error) {
			reads.Add(1)
			return store.Revision(ctx, key)
		}
		start(t, kv)
		inAMinute := func() int64 {
			time.Sleep(10 * time.Minute)
			reads.Store(0)
			time.Sleep(time.Minute)
			return reads.Load()
		}
		quiet := inAMinute()
		healthy.commit(receipt("bank-0"))
		if busy := inAMinute(); quiet > 31 || busy < 200 {
			t.Errorf("it reads %d times a minute while the round is empty, and %d times with a receipt", quiet, busy)
		}
	})
}

func TestAReceiptIsReadFromTheLedgerOrNotAtAll(t *testing.T) {
	const promise = "promise 7, that a duplicate is refused"
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		healthy.commit(receipt("bank-10"))
		id := round.GroupID{Round: 1}
		for bank, has := range map[round.Bank]bool{"bank-10": true, "bank-1": false} {
			if got, err := idle(store).Receipt(t.Context(), id, bank); (got != nil) != has || err != nil {
				t.Errorf("%s: %s has the receipt %v: %v", promise, bank, got, err)
			}
		}
		if _, err := idle(cutOff(store)).Receipt(t.Context(), id, "bank-10"); !refusal.Is(err, refusal.Unavailable) {
			t.Errorf("%s: a node that cannot read the ledger says %v", promise, err)
		}
	})
}

func TestMailIsWrittenOnlyOnceAndItsFailuresAreNotHidden(t *testing.T) {
	store := ledgertest.NewMemory()
	write := func(kv ledger.KV) error {
		return idle(kv).WriteMail(t.Context(), []ledger.Guard{{Key: "a"}}, []ledger.Op{{Key: "a", Value: []byte("1")}})
	}
	for _, c := range []struct {
		kv   ledger.KV
		want string
	}{{cutOff(store), "cannot be written"}, {store, "<nil>"}, {store, "somebody else"}} {
		if got := fmt.Sprint(write(c.kv)); !strings.Contains(got, c.want) {
			t.Errorf("got %s, want %q", got, c.want)
		}
	}
	if got, err := idle(store).ReadMail(t.Context(), ""); err != nil || len(got) != 1 || got[0].Key != "a" {
		t.Errorf("it reads %v: %v", got, err)
	}
	if _, err := idle(cutOff(store)).ReadMail(t.Context(), ""); err == nil {
		t.Error("a node that cannot read the ledger says that there is no letter")
	}
}

func TestARestoreWritesEveryModelAndOrderBeforeTheFirstHead(t *testing.T) {
	const promise = "promise 4, that published rounds outlast a restore"
	g := genesis()
	g.Past = &policy.Past{Models: map[string]*policy.Past{"cards": {}, "loans": {}}}
	for i := range 150 {
		// Only the last few are large.
		g.Past.Orders = append(g.Past.Orders, &policy.SignedOrder{Text: strings.Repeat("x", 1+i/145*(100<<10))})
	}
	for failAt := 1; ; failAt++ {
		store, txns := ledgertest.NewMemory(), 0
		kv := newFlaky(store)
		kv.txn = func(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
			bytes := 0
			for _, op := range ops {
				bytes += len(op.Value)
			}
			if len(ops) > 128 || bytes > 400<<10 {
				t.Fatalf("a transaction of %d operations and %d bytes is too large", len(ops), bytes)
			}
			if txns++; txns == failAt {
				return false, errLost
			}
			return store.Txn(ctx, guards, ops)
		}
		err := idle(kv).Create(t.Context(), g)
		count := func(prefix string) int { return len(must.Get(store.List(t.Context(), "sealedsum/v1/"+prefix))) }
		if txns >= failAt {
			if !errors.Is(err, errLost) || count("state/head") > 0 {
				t.Fatalf("%s: write %d failed, and it went on: %v", promise, failAt, err)
			}
			continue
		}
		heads := count("state/head") + count("models/cards/state/head") + count("models/loans/state/head")
		if err != nil || heads != 3 || count("state/order/") != 150 || txns > 10 {
			t.Errorf("%s: %d writes left %d heads and %d orders: %v", promise, txns, heads, count("state/order/"), err)
		}
		return
	}
}

func TestTamperingIsLoggedOnceAndTakesNoOrderBack(t *testing.T) {
	for what, value := range map[string][]byte{"deleted": nil, "spoilt": []byte("{")} {
		withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
			var log must.Log
			n := node{ledger.New(store, kits.Policy(genesis()), "", log.Logger()), t, nil}
			go n.Run(t.Context())
			healthy.commit(abandon)
			n.sync()
			must.Get(store.Txn(t.Context(), nil, []ledger.Op{
				{Key: fmt.Sprintf("sealedsum/v1/state/order/%020d", 1), Value: value},
				{Key: fmt.Sprintf("sealedsum/v1/state/order/%020d", 2), Value: []byte("{")},
				{Key: "sealedsum/v1/state/tick", Value: []byte("ordinary")},
			}))
			healthy.commit(func(s *rules.State) (*rules.Change, error) { return s.MarkDown("a", 0, true), nil })
			if s := n.sync(); len(s.Orders) != 1 || log.Count("has tampered") != 1 {
				t.Errorf("promise 12: after an order was %s, there are %d, and the log says:\n%s", what, len(s.Orders), &log)
			}
		})
	}
}

func TestARoundOfTwoGroupsSharesOnlyItsFinalReports(t *testing.T) {
	withTwoGroups(t, func(t *testing.T, store *ledgertest.Memory, writer node) {
		for isFinal, stream := range map[bool]string{false: "group/1", true: "state"} {
			writer.commit(func(*rules.State) (*rules.Change, error) {
				return &rules.Change{Partial: &record.PartialReport{Round: 1, Group: 1, Final: isFinal}}, nil
			})
			synctest.Wait()
			if len(must.Get(store.List(t.Context(), "sealedsum/v1/"+stream+"/of-round/"))) != 1 {
				t.Errorf("a report that is final (%v) is not in the stream %s", isFinal, stream)
			}
		}
	})
}

// A watch from the same place would meet the damaged record again. A list tries the other members.
func TestADamagedRecordInAWatchIsReadAgainInAList(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		kv := newFlaky(store)
		kv.watch = func(ctx context.Context, prefix string, after int64, _ func([]ledger.Entry) error) error {
			return store.Watch(ctx, prefix, after, func([]ledger.Entry) error { return ledger.ErrChecksum })
		}
		n := start(t, kv)
		healthy.commit(receipt("x"))
		if time.Sleep(time.Minute); banksOf(n.view()) != "x" {
			t.Error("promise 10, that a fault costs only time: one member's damaged record stops the view")
		}
	})
}
