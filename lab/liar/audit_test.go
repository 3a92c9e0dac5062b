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
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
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

// No hash covers the vouchers, so any node can add one to the round's record.
func TestAWrongSpareVoucherInTheLedgerSpoilsNoAudit(t *testing.T) {
	v := newVictim(t, nil)
	m := v.play(1).Manifest
	v.awaitAudit(1)
	m.Vouchers = append(m.Vouchers, must.Get(record.Vouch(v.credentials(0), round.Hash{}, m.Vouchers[0].Results)))
	f := v.forger()
	f.await("the round retires", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
	f.editRound(1, func(r *round.Round) { r.Vouchers = record.EncodeVouchers(m.Vouchers, m.Shards) })
	// Older programs also stored such a manifest as it was.
	must.Do(v.Kill())
	files, checksum := 0, round.HashOf(m.Bytes())
	for _, node := range v.Nodes() {
		for _, file := range must.Get(filepath.Glob(filepath.Join(node.DataDir, "*", "manifests", "*", "1"))) {
			must.Do(os.WriteFile(file, append(checksum[:], m.Bytes()...), 0o600))
			files++
		}
	}
	if files < round.VouchersNeeded {
		t.Fatalf("found %d copies of the manifest", files)
	}
	must.Do(v.Start(v.ctx))
	v.awaitAudit(1)
	backup := t.TempDir()
	v.run("backup --out "+backup, v.OperatorKit())
	v.wantOutput("audit --export "+backup, v.OperatorKit(), `{"ok":true`)
}

func TestAnAuditorRefusesAWrongSpareVoucher(t *testing.T) {
	v := newVictim(t, nil)
	p, i := v.play(1), v.impostor(0, 0)
	i.serve(v, p)
	i.forge(p.Manifest, func(m *record.Manifest) {
		m.Vouchers = append(m.Vouchers, must.Get(record.Vouch(v.credentials(0), round.Hash{}, m.Vouchers[0].Results)))
	})
	must.Get(i.bank.Fetch(v.ctx, 1, 0))
	_, err := remote.New(must.Get(kit.Open(i.kitDir)), nil).Manifest(v.ctx, 1, record.Full, 0)
	v.want("a wrong spare voucher", err, refusal.VerificationFailed, "signature in the manifest of round 1 is wrong")
}
