package orders

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

func TestKeptOrdersAreReadBackAsTheyWereSaved(t *testing.T) {
	kits, dir := roundtest.New(), (&Kept{DataDir: t.TempDir(), Damage: durable.NewDamage(slog.Default())}).folder("")
	first := policy.Policy{Verifier: kits.Node("a")}
	operator := kits.Operator("olga")
	extend := func(p policy.Policy, to int, node round.NodeName) policy.Policy {
		for len(p.Orders) < to {
			order := policy.Tip{Position: p.Position()}
			p = must.Get(p.With(must.Get(order.Sign(operator, time.Now(), policy.Instruction{Drain: node}))))
		}
		return p
	}
	var saved round.Position
	save := func(p policy.Policy) {
		t.Helper()
		must.Do(dir.save(&p, saved))
		saved = p.Position()
		if read, err := dir.apply(first); err != nil || read.Position() != saved {
			t.Fatalf("saved %d orders, and read %d: %v", saved.Count, len(read.Orders), err)
		}
	}
	p := first
	for _, count := range []int{1, ordersPerFile, ordersPerFile + 1} {
		p = extend(p, count, "a")
		save(p)
	}
	// A restore has brought another chain, which is shorter.
	save(extend(first, ordersPerFile, "b"))
	save(extend(first, 2, "c"))
}

func TestANodeNotesWhereItsOrdersEndedWhenItLearnsOfARestore(t *testing.T) {
	nodetest.WithCluster(t, 3, nil, func(x *nodetest.Cluster) {
		dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
		var restoredAt atomic.Uint64
		start := func() *ledger.Ledger {
			first := nodetest.Kits.Policy(x.Genesis)
			l, k := ledger.New(x.Store, first, "a", quiet), &Kept{DataDir: dir, Damage: durable.NewDamage(quiet), Log: quiet}
			k.Recall(l, first)
			go l.Run(x.Context())
			go k.Keep(x.Context(), l, func() (round.Number, error) { return round.Number(restoredAt.Load()), nil })
			nodetest.Pass(time.Second)
			return l
		}
		running := start()
		x.Order(policy.Instruction{Cap: &policy.CapChange{Bank: "bank-6"}})
		want := policy.SinceRestore{FirstRound: 100, After: x.State().Position()}
		restoredAt.Store(100)
		x.Order(policy.Instruction{Cap: &policy.CapChange{Bank: "bank-7"}})
		for _, l := range []*ledger.Ledger{running, start()} {
			if got := *l.SinceRestore.Load(); got != want {
				x.Errorf("it has noted %+v, want %+v", got, want)
			}
		}

		// The ledger shows the override, at first without the orders.
		orders := x.State().Orders
		must.Get(x.Store.Txn(x.Context(), nil, []ledger.Op{{Key: "sealedsum/v1/state/order/"}}))
		nodetest.Pass(time.Second)
		x.Commit(func(s *rules.State) (*rules.Change, error) { return s.SkipTo(100) })
		if got := *running.SinceRestore.Load(); got != want {
			x.Errorf("with orders that the override may have lost, it has noted %+v", got)
		}
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			return &rules.Change{Head: &s.Head, Orders: orders, FirstOrder: 1}, nil
		})
		if got := *start().SinceRestore.Load(); got.FirstRound != 100 || got.After.Count != 0 {
			x.Errorf("with orders that the override has kept, it has noted %+v", got)
		}
	})
}
