package httpapi_test

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestBanksSeeLessThanOperators(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	clustertest.Submit(t, c, 1, 1)
	bank, operator := remote.New(must.Get(kit.Open(c.BankKit(0))), nil), clustertest.Operator(t, c)

	private := regexp.MustCompile(`bank-|health|incarnation|ledger_|_bytes`)
	status := must.Get(bank.Status(ctx))
	if text := must.Get(json.Marshal(status)); private.Match(text) || status.Receipts != 1 || len(status.Nodes) != 3 {
		t.Errorf("a bank is told %s", text)
	}
	if text := must.Get(json.Marshal(must.Get(operator.Status(ctx)))); !private.Match(text) {
		t.Errorf("an operator is told only %s", text)
	}

	conn := bank.Conn("node-1")
	expect(ctx, t, "overview", refusal.Forbidden, func() error { _, err := conn.Overview(ctx); return err })
	expect(ctx, t, "activity", refusal.Forbidden, func() error { _, err := conn.Activity(ctx); return err })
	response := must.Get(http.Get(c.Nodes()[0].AdminURL() + "/metrics"))
	defer response.Body.Close()
	if !regexp.MustCompile(`sealedsum_refusals_total\{code="forbidden"\} [1-9]`).
		Match(must.Get(io.ReadAll(response.Body))) {
		t.Error("the refusals were not counted")
	}

	// A bank cannot wipe the others off the page by naming a round that is far ahead.
	expect(ctx, t, "begin", refusal.RoundNotOpen, func() error { _, err := conn.Begin(ctx, 99, api.Begin{}); return err })
	a := must.Get(api.Dial(c.Nodes()[0].PeerURL, must.Get(identity.Load(c.Nodes()[1].Dir)).ClientTLS("node-1"), nil).
		Activity(ctx))
	if a.Round > 1 {
		t.Errorf("node-1 is recording round %d", a.Round)
	}
}
