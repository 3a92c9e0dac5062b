package metrics_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	deploy = "../../../../deploy/monitoring/"
	docs   = "../../../../docs/"
)

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// matches returns the distinct values of a pattern's group, sorted.
func matches(pattern, text string) []string {
	var found []string
	for _, match := range regexp.MustCompile("(?m)"+pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// scrapeUntil returns the first scrape that has all of the lines.
func scrapeUntil(t *testing.T, node devcluster.Node, lines ...string) string {
	t.Helper()
	for ctx := clustertest.Context(t); ; time.Sleep(200 * time.Millisecond) {
		response, err := http.Get(node.AdminURL() + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		missing := slices.IndexFunc(lines, func(line string) bool {
			return !regexp.MustCompile("(?m)^" + line + "$").Match(body)
		})
		if missing < 0 {
			return string(body)
		} else if ctx.Err() != nil {
			t.Fatalf("there is no line %s in:\n%s", lines[missing], body)
		}
	}
}

func TestANodeServesWhatIsUsedAndDocumented(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	node := c.Nodes()[0]
	before := scrapeUntil(t, node, "sealedsum_round_open 1", "sealedsum_round_receipts 0", "sealedsum_fit 1")

	// Rules and panels rely on nothing that only appears with traffic.
	used := read(t, deploy+"alerts.yml") + strings.ReplaceAll(read(t, deploy+"dashboard.json"), `\"`, `"`)
	served := matches(`^(\w+)`, before)
	for _, name := range matches(`\b((?:sealedsum|process|go|etcd)_\w+)`, used) {
		if !slices.Contains(served, name) {
			t.Errorf("%s is used but not served", name)
		}
	}
	for _, label := range matches(`\b((?:route|code|role|state)!?="[^"]*")`, used) {
		if !strings.Contains(before, strings.Replace(label, "!=", "=", 1)) {
			t.Errorf("no series has %s", label)
		}
	}
	ours := matches(`^# TYPE (sealedsum_\w+)`, before)
	documented := matches("^\\| `(sealedsum_\\w+)", read(t, docs+"metrics.md"))
	if !slices.Equal(ours, documented) {
		t.Errorf("served:\n%v\ndocumented:\n%v", ours, documented)
	}

	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	scrapeUntil(t, node, "sealedsum_round_newest 2")
	clustertest.Submit(t, c, 2, 0)
	after := scrapeUntil(t, node,
		"sealedsum_round_latest_published 1", "sealedsum_round_newest 2",
		"sealedsum_round_receipts 1", "sealedsum_round_quorum 3",
		"sealedsum_close_to_publish_seconds_count 1",
		`sealedsum_fsync_seconds_count [1-9]\d*`, `sealedsum_round_pending_bytes [1-9].*`,
		`sealedsum_request_seconds_count\{route="GET /v1/peer/health"\} [1-9]\d*`, `sealedsum_nodes\{state="up"\} 3`)
	const series = `^(sealedsum_.*) \S+$`
	if was, is := matches(series, before), matches(series, after); !slices.Equal(was, is) {
		t.Errorf("a round took the node from %d series to %d", len(was), len(is))
	}

	causeTrouble(t, c)
	if err := c.Kill("node-2", "node-3"); err != nil {
		t.Fatal(err)
	}
	alone := scrapeUntil(t, node, "sealedsum_ledger_in_touch 0", "sealedsum_fit 0")
	if strings.Contains(alone, "sealedsum_round_") {
		t.Error("a node that is cut off still speaks of the round")
	}
}

// causeTrouble does what leaves every node healthy, and yet needs somebody's attention.
func causeTrouble(t *testing.T, c *devcluster.Cluster) {
	ctx, node, operator := clustertest.Context(t), c.Nodes()[0], clustertest.Operator(t, c)
	scrapeUntil(t, node, "sealedsum_ledger_voters 3", "sealedsum_backup_timestamp_seconds 0", "sealedsum_round_blocked 0")
	must.Do(operator.Conn(round.NodeName(node.Name)).NoteBackup(ctx, api.Backup{}))

	for by, end := range map[*identity.Authority]time.Time{
		must.Get(identity.NewAuthority("another")):         {},
		must.Get(identity.LoadAuthority(c.AuthorityDir())): time.Now().Add(-time.Minute),
	} {
		dir, config := t.TempDir(), operator.Credentials().ClientTLS(node.Name)
		must.Do(by.Issue(dir, identity.Subject{Role: identity.Bank, Name: "stranger", NotAfter: end}))
		config.ClientSessionCache = nil
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(filepath.Join(dir, identity.CertFile), filepath.Join(dir, identity.KeyFile))
			return &pair, err
		}
		if _, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get(node.URL); err == nil {
			t.Fatal("a stranger got an answer")
		}
	}

	for _, bank := range []string{"bank-0003", "bank-0004"} {
		must.Get(operate.Revoke(ctx, operator, round.Revocation{Role: "bank", Name: bank}))
	}
	abandon := exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"),
		"round", "abandon", "--kit", c.OperatorKit(), "--round=2", "--reason=no quorum")
	must.Do(abandon.Run())
	scrapeUntil(t, node, "sealedsum_round_blocked 1", "sealedsum_round_overdue_seconds [1-9].*",
		"sealedsum_backup_timestamp_seconds [1-9].*", `sealedsum_handshake_failures_total\{reason="expired"\} 1`,
		`sealedsum_handshake_failures_total\{reason="untrusted"\} 1`)
	if !strings.Contains(read(t, node.LogPath()), `"claims_to_be":"stranger"`) {
		t.Error("the log does not say whose certificate was refused")
	}
}

func TestEveryAlertHasATestAndARunbookEntry(t *testing.T) {
	rules := read(t, deploy+"alerts.yml")
	alerts := matches(`- alert: (\w+)`, rules)
	if tested := matches(`alertname="(\w+)"`, read(t, deploy+"alerts_test.yml")); !slices.Equal(alerts, tested) {
		t.Errorf("alerts:\n%v\nmade to fire:\n%v", alerts, tested)
	}
	if entries := matches(`^### (\w+)`, read(t, docs+"runbook.md")); !slices.Equal(alerts, entries) {
		t.Errorf("alerts:\n%v\nin the runbook:\n%v", alerts, entries)
	}
	for _, alert := range alerts {
		if !strings.Contains(rules, "runbook.md#"+strings.ToLower(alert)+"'\n") {
			t.Errorf("%s does not link to its entry", alert)
		}
	}
}

func promtool(t *testing.T, args ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("there is no promtool to check the rules with; install the package prometheus")
	}
	if output, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, output)
	}
}

func TestAlertRules(t *testing.T) {
	for _, file := range []string{"prometheus.yml", "alerts.yml", "alerts_test.yml"} {
		read(t, deploy+file) // makes a cached result depend on it
	}
	promtool(t, "check", "config", deploy+"prometheus.yml")
	promtool(t, "test", "rules", deploy+"alerts_test.yml")
}

// promtool parses the dashboard's queries when they are dressed as rules.
func TestDashboardQueries(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	err := json.Unmarshal([]byte(read(t, deploy+"dashboard.json")), &dashboard)
	if err != nil || len(dashboard.Panels) == 0 {
		t.Fatal("no panels:", err)
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n",
				i+1, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	promtool(t, "check", "rules", path)
}
