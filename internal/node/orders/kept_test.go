package orders

import (
	"log/slog"
	"testing"
	"time"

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
