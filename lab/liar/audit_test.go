package liar

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// awaitAudit waits until round n passes its audit. Nodes store the banks' signatures in the background.
func (v *victim) awaitAudit(n int) {
	v.t.Helper()
	for !strings.Contains(v.run("audit --round "+strconv.Itoa(n), v.OperatorKit()), `{"ok":true`) {
		if v.ctx.Err() != nil {
			v.t.Fatalf("round %d never passed its audit", n)
		}
	}
}

// consentsOf waits until a node has the banks' signatures of round 1, and returns their file.
func (v *victim) consentsOf(node devcluster.Node) string {
	v.t.Helper()
	for ; v.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if found := must.Get(filepath.Glob(filepath.Join(node.DataDir, "*", "rounds", "1", "consents-0"))); found != nil {
			return found[0]
		}
	}
	v.t.Fatalf("%s never had the signatures", node.Name)
	return ""
}

func TestAuditChecksEachBanksSignature(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	m := v.play(1).Manifest
	v.awaitAudit(1)
	m.Banks[2].Digest[0]++
	unproven := must.Get(operate.Consents(v.ctx, v.operator, m)).Lacking(m)
	if !slices.Equal(unproven, []round.Bank{"bank-0003"}) {
		t.Errorf("with the update of bank-0003 replaced, the audit doubts %v", unproven)
	}

	export := t.TempDir()
	v.run("export --out "+export, v.OperatorKit())
	v.wantOutput("audit --export "+export, v.OperatorKit(), `{"ok":true`)
	must.Do(os.Remove(filepath.Join(export, "rounds", "1", "consents")))
	v.wantOutput("audit --export "+export, v.OperatorKit(), `"code":"verification_failed"`)

	// A node replaces a copy that it has lost.
	must.Do(os.Remove(v.consentsOf(v.Nodes()[0])))
	must.Do(v.Stop(v.ctx, "node-1"))
	must.Do(v.Start(v.ctx, "node-1"))
	var files []string
	for _, node := range v.Nodes() {
		files = append(files, v.consentsOf(node))
	}
	// With no copy left, the audit takes nobody's word for them.
	must.Do(v.Kill())
	for _, file := range files {
		must.Do(os.Remove(file))
		must.Do(os.RemoveAll(filepath.Join(filepath.Dir(file), "drafts")))
	}
	must.Do(v.Start(v.ctx))
	v.wantOutput("audit --round 1", v.OperatorKit(), `"code":"verification_failed"`)
}
