package ledger_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// overtaken is an etcd in which something happens after each list of the shared stream.
type overtaken struct {
	ledger.Etcd
	meanwhile func()
}

func (o overtaken) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	if strings.HasSuffix(prefix, "/state/") {
		defer o.meanwhile()
	}
	return o.Etcd.List(ctx, prefix)
}

func TestANodeCatchesUpThoughTheHeadChangesDuringEveryLoad(t *testing.T) {
	_, conn := startEtcd(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	run := func(kv ledger.KV) *ledger.Ledger {
		l := ledger.New(kv, kits.Policy(genesis()), "", slog.New(slog.DiscardHandler))
		go l.Run(ctx)
		return l
	}
	kv, loads := ledger.Etcd{Connection: conn}, 0
	healthy := run(kv)
	commit := func(rule ledger.Rule) {
		must.Get(healthy.Sync(ctx))
		must.Get(healthy.Update(ctx, rule))
	}
	must.Do(healthy.Create(ctx, genesis()))
	commit(next)
	commit(receipt("bank-1"))
	state, err := run(overtaken{kv, func() {
		commit(func(s *rules.State) (*rules.Change, error) { return &rules.Change{Head: new(s.Head)}, nil })
		switch loads++; loads {
		case 1:
			commit(receipt("bank-2"))
		case 10:
			cancel()
		}
	}}).Sync(ctx)
	if err != nil {
		t.Fatal("the node has no view after ten loads:", err)
	}
	if got := banksOf(state); got != "bank-1 bank-2" {
		t.Errorf("the view has the receipts of %q", got)
	}
}
