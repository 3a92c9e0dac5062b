package orders

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAnEmptyDiskPassesOnARestoreOnlyIfTwoOthersNameIt(t *testing.T) {
	for ofC, isPassedOn := range map[round.Number]bool{100: true, 0: false, 200: false} {
		synctest.Test(t, func(t *testing.T) {
			m := &Membership{Kit: new(kit.Kit)}
			m.Ledger = ledger.New(ledgertest.NewMemory(), policy.Policy{}, "a", slog.New(slog.DiscardHandler))
			m.Kit.Federation.Nodes, m.Revocations = []kit.Address{{Name: "b"}, {Name: "c"}}, NewRevocations(m.Ledger, "a")
			r := &Restores{Self: "a", DataDir: t.TempDir(), IsExternal: true}
			must.Do(r.Open(true))
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			r.Ask(ctx, m, func(_ context.Context, node round.Node) (*api.Health, error) {
				return &api.Health{LastRestore: new(map[round.NodeName]round.Number{"b": 100, "c": ofC}[node.Name])}, nil
			})
			if word := r.Word(m); (word != nil) != isPassedOn || word != nil && *word != 100 {
				t.Errorf("b names round 100 and c round %d, and a gives a word: %t", ofC, word != nil)
			}
		})
	}
}
