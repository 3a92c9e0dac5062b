package daemon_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// awaitAudit waits until the nodes' logs have a line that matches, and returns all that do.
func awaitAudit(t *testing.T, what string, matches func(auditlog.Line) bool, nodes ...devcluster.Node) []auditlog.Line {
	t.Helper()
	for ctx := clustertest.Context(t); clock.Sleep(ctx, timing.QuickRetry); {
		var found []auditlog.Line
		for _, n := range nodes {
			text, _ := os.ReadFile(filepath.Join(n.DataDir, "audit.jsonl"))
			for text := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
				var line auditlog.Line
				must.Do(json.Unmarshal(text, &line))
				if matches(line) {
					found = append(found, line)
				}
			}
		}
		if found != nil {
			return found
		}
	}
	t.Fatalf("no audit log has %s", what)
	return nil
}

func TestTheAuditLogsAccountForARound(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	nodes, ctx := c.Nodes(), clustertest.Context(t)
	want := func(kitDir, action, outcome string, n uint64) {
		t.Helper()
		self := must.Get(kit.Open(kitDir)).Credentials.Self()
		awaitAudit(t, action+" by "+self.Name, func(l auditlog.Line) bool {
			return l.Caller == self.Name && l.Serial == self.Serial && l.Address != "" && !l.Time.IsZero() &&
				l.Action == action && l.Outcome == outcome && uint64(l.Round) == n
		}, nodes...)
	}
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	must.Get(clustertest.Operator(t, c).Await(ctx, 1, time.Hour))
	asOperator(t, c, "backup", "--out", filepath.Join(t.TempDir(), "backup"))
	for i := range 4 {
		want(c.BankKit(i), "upload", auditlog.OK, 1)
		want(c.BankKit(i), "receipt", auditlog.OK, 1)
	}
	want(c.OperatorKit(), "download", auditlog.OK, 1)
	want(c.OperatorKit(), "backup", auditlog.OK, 0)
	must.Do(clustertest.Bank(t, c, 1).Decline(ctx, 1))
	awaitAudit(t, "a decline that names nobody", func(l auditlog.Line) bool {
		return l.Action == "decline" && l.Outcome == auditlog.OK && l.Caller+l.Serial+l.Address == "" && l.Bytes == 0
	}, nodes...)

	bank := must.Get(kit.Open(c.BankKit(0)))
	conn := api.Dial(nodes[0].URL, bank.Credentials.ClientTLS(nodes[0].Name), nil)
	defer conn.CloseIdle()
	if err := conn.Call(ctx, http.MethodGet, "/v1/rounds/1/shards/0/sum", nil, nil); !refusal.Is(err, refusal.Forbidden) {
		t.Fatalf("a bank that asked for the exact sum got %v", err)
	}
	want(c.BankKit(0), "download", string(refusal.Forbidden), 1)

	// Every node has every order once, even one that it was away for.
	isOrder := func(sequence uint64) func(auditlog.Line) bool {
		return func(l auditlog.Line) bool { return l.Outcome == auditlog.InForce && l.Sequence == sequence }
	}
	asOperator(t, c, "bank", "cap", "--cap", "900", devcluster.BankName(0))
	awaitAudit(t, "the first order", isOrder(1), nodes[2])
	must.Do(c.Stop(ctx, nodes[2].Name))
	asOperator(t, c, "bank", "cap", "--cap", "800", devcluster.BankName(0))
	must.Do(c.Start(ctx, nodes[2].Name))
	want(c.OperatorKit(), "order", auditlog.OK, 0)
	for _, n := range nodes {
		lines := slices.Concat(awaitAudit(t, "the second order", isOrder(2), n), awaitAudit(t, "the first", isOrder(1), n))
		if len(lines) != 2 || lines[0].Caller != "operator" || lines[0].Serial == "" || lines[0].Detail == "" {
			t.Errorf("%s has these orders: %+v", n.Name, lines)
		}
	}
}
