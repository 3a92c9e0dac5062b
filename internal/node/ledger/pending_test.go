package ledger_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var onlyGroup = round.GroupID{Round: 1}

// enter is the rule for a pending entry in round 1, without its acks.
func enter(bank round.Bank) ledger.Rule {
	return func(s *rules.State) (*rules.Change, error) {
		c, err := receipt(bank)(s)
		if err == nil {
			c.Receipt.NeedsMark = true
		}
		return c, err
	}
}

// save has three nodes say that they cover so many entries.
func save(entries int) ledger.Rule {
	return func(s *rules.State) (*rules.Change, error) {
		var words []rules.Word
		for _, node := range s.Nodes {
			word := rules.Word{Node: node.Name, Incarnation: node.Incarnation}
			for shard := range s.Rounds[1].Shards() {
				word.Shards = append(word.Shards, shard)
			}
			words = append(words, word)
		}
		return s.Save(onlyGroup, len(s.Rounds[1].Struck), entries, words), nil
	}
}

func strike(bank round.Bank) ledger.Rule {
	return func(s *rules.State) (*rules.Change, error) {
		entry, _ := s.ReceiptOf(1, bank)
		return s.Strike(entry), nil
	}
}

func TestOfAMarkAndAStrikeThatCrossOnlyTheFirstHolds(t *testing.T) {
	for want, rule := range map[string][2]ledger.Rule{"x": {save(1), strike("x")}, "": {strike("x"), save(1)}} {
		withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
			healthy.commit(enter("x"))
			kv := newFlaky(store)
			kv.txn = func(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
				healthy.commit(rule[0])
				return store.Txn(ctx, guards, ops)
			}
			if change, err := start(t, kv).Update(t.Context(), rule[1]); change != nil || err != nil {
				t.Errorf("the second has made the change %+v: %v", change, err)
			}
			if s := healthy.sync(); banksOf(s) != want || len(s.PendingIn(onlyGroup)) != 0 {
				t.Errorf("the entries are %q, want %q and none pending", banksOf(s), want)
			}
		})
	}
}

func TestWatchingListingAndReadingOneEntryAgreeOnWhatIsSaved(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, watcher node) {
		for i, step := range []struct {
			rule  ledger.Rule
			banks string
			saved int
		}{
			{receipt("old"), "old", 1}, // as earlier versions wrote it
			{enter("z"), "old z", 1},
			{enter("a"), "old z a", 1},
			{enter("m"), "old z a m", 1},
			{save(2), "old z a m", 2},
			{strike("a"), "old z m", 2},
			{enter("a"), "old z m a", 2},
			{save(3), "old z m a", 3},
			{receipt("b"), "old z m a b", 3}, // on three disks, and behind a pending one
			{save(4), "old z m a b", 5},
			{enter("c"), "old z m a b c", 5},
			{receipt("d"), "old z m a b c d", 5},
			{strike("c"), "old z m a b d", 6},
		} {
			watcher.commit(step.rule)
			for _, s := range []*rules.State{watcher.sync(), start(t, store).sync()} {
				if banksOf(s) != step.banks || s.Saved(onlyGroup) != step.saved {
					t.Errorf("after step %d, %d of %q are saved", i, s.Saved(onlyGroup), banksOf(s))
				}
			}
			for index, bank := range strings.Fields(step.banks) {
				entry := must.Get(watcher.Receipt(t.Context(), onlyGroup, round.Bank(bank)))
				if isSaved := must.Get(watcher.IsSaved(t.Context(), entry)); isSaved != (index < step.saved) {
					t.Errorf("after step %d, the ledger says that %s is saved: %t", i, bank, isSaved)
				}
			}
		}
	})
}

func TestAnEntryThatWasStruckOutIsNotSavedByAMarkThatPassesItsPlace(t *testing.T) {
	withOpenRound(t, func(t *testing.T, _ *ledgertest.Memory, n node) {
		n.commit(enter("x"), enter("y"))
		read := must.Get(n.Receipt(t.Context(), onlyGroup, "x"))
		n.commit(strike("x"), save(1))
		if must.Get(n.IsSaved(t.Context(), read)) {
			t.Error("a witness would sign its receipt")
		}
	})
}

// listedEntries counts what lists have returned.
type listedEntries struct {
	ledger.KV
	count atomic.Int64
}

func (l *listedEntries) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	entries, err := l.KV.List(ctx, prefix)
	l.count.Add(int64(len(entries)))
	return entries, err
}

func TestToLearnWhetherAnEntryIsSavedANodeReadsNoOthers(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		healthy.commit(enter("z"), enter("a"), enter("m"), enter("b"), save(2))
		kv := &listedEntries{KV: store}
		n := start(t, kv)
		for bank, want := range map[round.Bank]bool{"z": true, "a": true, "m": false, "b": false} {
			entry := must.Get(n.Receipt(t.Context(), onlyGroup, bank))
			kv.count.Store(0)
			if isSaved := must.Get(n.IsSaved(t.Context(), entry)); isSaved != want || kv.count.Load() > 1 {
				t.Errorf("it has listed %d records, and says that %s is saved: %t", kv.count.Load(), bank, isSaved)
			}
		}
	})
}

func TestARoundIsNotAbandonedAsEmptyWhileItsFirstEntryLands(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		kv := newFlaky(store)
		kv.txn = func(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
			healthy.commit(receipt("x"))
			return store.Txn(ctx, guards, ops)
		}
		abandon := order(policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "a new key", IfEmpty: true}})
		if _, err := start(t, kv).Update(t.Context(), abandon); err == nil || banksOf(healthy.sync()) != "x" {
			t.Errorf("promise 2: the entries are %q, and the order's answer is %v", banksOf(healthy.sync()), err)
		}
	})
}
