package ledger_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// twoGroups has nodes a, b and c in group 0, and d, e and f in group 1.
func twoGroups() policy.Genesis {
	g := genesis()
	g.Nodes = append(g.Nodes, round.Node{Name: "d"}, round.Node{Name: "e"}, round.Node{Name: "f"})
	g.Settings.GroupBanks = 1
	return g
}

func startAs(t *testing.T, name round.NodeName, kv ledger.KV) node {
	n := node{ledger.New(kv, kits.Policy(twoGroups()), name, slog.New(slog.DiscardHandler)), t, make(chan error, 1)}
	go func() { n.ended <- n.Run(t.Context()) }()
	synctest.Wait()
	return n
}

// withTwoGroups runs a test against an open round of two groups. The writer follows both.
func withTwoGroups(t *testing.T, test func(t *testing.T, store *ledgertest.Memory, writer node)) {
	synctest.Test(t, func(t *testing.T) {
		store := ledgertest.NewMemory()
		writer := startAs(t, "", store)
		must.Do(writer.Create(t.Context(), twoGroups()))
		writer.commit(next)
		test(t, store, writer)
	})
}

func receiptIn(group int, bank round.Bank) ledger.Rule {
	return func(*rules.State) (*rules.Change, error) {
		return &rules.Change{
			Receipt: &record.Receipt{Round: 1, Group: group, Entry: record.Entry{Bank: bank, Weight: 1}},
		}, nil
	}
}

func checkpoint(group int) ledger.Rule {
	return func(s *rules.State) (*rules.Change, error) {
		return s.Checkpoint(round.GroupID{Round: 1, Group: group}), nil
	}
}

// holdBack returns a KV whose watches of one stream deliver nothing until release is called.
func holdBack(store ledger.KV, stream string) (kv *flaky, release func()) {
	kv, released := newFlaky(store), make(chan struct{})
	kv.watch = func(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
		if strings.Contains(prefix, stream) {
			select {
			case <-released:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return store.Watch(ctx, prefix, after, apply)
	}
	return kv, func() { close(released); synctest.Wait() }
}

func (n node) view() *rules.State {
	synctest.Wait()
	s, _ := n.State()
	return s
}

func TestNodeReadsOnlyItsOwnGroupsReceipts(t *testing.T) {
	withTwoGroups(t, func(t *testing.T, store *ledgertest.Memory, writer node) {
		watcher := startAs(t, "a", store)
		writer.commit(receiptIn(0, "x"), receiptIn(1, "y"), checkpoint(0),
			checkpoint(1), receiptIn(0, "z"), receiptIn(1, "w"))
		for how, s := range map[string]*rules.State{"watching": watcher.sync(), "listing": startAs(t, "a", store).sync()} {
			// It has heard of y through its group's checkpoint, and not of w.
			count := s.ReceiptCount(s.Rounds[1])
			due, _ := s.DueSum(round.GroupID{Round: 1})
			if banksOf(s) != "x z" || count != 3 || due != 1 {
				t.Errorf("%s gives the receipts %q, a count of %d and a due sum of %d", how, banksOf(s), count, due)
			}
		}
	})
}

func TestCloseIsSeenOnlyTogetherWithEveryReceiptBeforeIt(t *testing.T) {
	for late, early := range map[string]string{"/group/0/": "", "/state/": "x"} {
		withTwoGroups(t, func(t *testing.T, store *ledgertest.Memory, writer node) {
			kv, release := holdBack(store, late)
			n := startAs(t, "a", kv)
			writer.commit(receiptIn(0, "x"), next)
			if s := n.view(); s.Rounds[1].Phase != round.Open || banksOf(s) != early {
				t.Errorf("without the stream %s the round is %s, with the receipts %q", late, s.Rounds[1].Phase, banksOf(s))
			}
			release()
			if n.view().Rounds[1].Phase != round.Closed || banksOf(n.view()) != "x" {
				t.Errorf("with the stream %s the round is %s, with the receipts %q",
					late, n.view().Rounds[1].Phase, banksOf(n.view()))
			}
		})
	}
}

func TestReplacementReadsTheGroupThatItJoins(t *testing.T) {
	withTwoGroups(t, func(t *testing.T, store *ledgertest.Memory, writer node) {
		var nodes []node
		for _, name := range []round.NodeName{"a", "b", "c"} {
			nodes = append(nodes, startAs(t, name, store))
		}
		markDown := func(s *rules.State) (*rules.Change, error) { return s.MarkDown("d", 0, true), nil }
		move := func(s *rules.State) (*rules.Change, error) { return s.Next(rules.Clock{}) }
		writer.commit(receiptIn(1, "x"), checkpoint(1), markDown, move, receiptIn(1, "y"))
		id := round.GroupID{Round: 1, Group: 1}
		if !slices.ContainsFunc(nodes, func(n node) bool {
			s := n.sync()
			due, _ := s.DueSum(id)
			return banksOf(s) == "x y" && due == 1
		}) {
			t.Error("no node of group 0 has taken over the records of group 1")
		}
	})
}

// A watch can fall silent without failing. Traffic on another stream must not hide that.
func TestSilentStreamIsNoticedWhileAnotherIsBusy(t *testing.T) {
	withTwoGroups(t, func(t *testing.T, store *ledgertest.Memory, writer node) {
		kv := newFlaky(store)
		kv.replaceFirstWatch(func(ctx context.Context, _ string, _ int64, _ func([]ledger.Entry) error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		n := startAs(t, "a", kv)
		writer.commit(receiptIn(0, "x"))
		for i := range 20 {
			writer.commit(receiptIn(1, round.Bank(fmt.Sprint("bank-", i))), checkpoint(1))
			time.Sleep(250 * time.Millisecond)
		}
		if banks := banksOf(n.view()); banks != "x" {
			t.Errorf("after 5 s the receipts are %q", banks)
		}
	})
}
