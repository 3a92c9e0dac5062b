package ledger_test

import (
	"log/slog"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func TestDroppingAModelLeavesTheOthers(t *testing.T) {
	kv := ledgertest.NewMemory()
	stays := map[string]bool{
		"sealedsum/v1/state/head": true, "sealedsum/v1/models/m10/state/head": true,
		"sealedsum/v1/models/m1/state/head": false, "sealedsum/v1/models/m1/group/1/tick": false,
		"sealedsum/v1/models/m1/state/of-round/1/receipt": false, "sealedsum/v1/models/m1/state/order/1": true,
	}
	for key := range stays {
		must.Get(kv.Txn(t.Context(), nil, []ledger.Op{{Key: key, Value: []byte("{}")}}))
	}
	must.Do(ledger.New(kv, policy.Policy{}, "a", slog.Default()).DropModel(t.Context(), "m1"))
	for key, want := range stays {
		if got := must.Get(kv.Revision(t.Context(), key)) != 0; got != want {
			t.Errorf("%s is there: %t", key, got)
		}
	}
}
