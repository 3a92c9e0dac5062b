package fault_test

// These scripts are like those of alerts_test.go, for the alerts that fire while every node is well.

import (
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func (w *world) untilMetric(series string, want float64) {
	w.Helper()
	w.poll(series+" has its value", func() bool { return w.metric("node-1", "sealedsum_"+series) == want })
}

func enrolBanksAgain(w *world) {
	w.operate("bank", "suspend", "bank-0003")
	w.operate("revoke", "--bank=bank-0004")
	w.operate("round", "abandon", "--round=3", "--reason=too few banks")
	w.untilMetric("round_blocked", 1)
	w.untilShown("enrol more", w.status)
	w.operate("bank", "enrol", "--cap=1000", "bank-0003")
	w.untilMetric("round_newest", 4)
	w.untilMetric("round_blocked", 0)
	w.submit(4, 0, 1, 2)
	must.Get(w.banks[0].Fetch(w.ctx, 4, clustertest.Patience))
}

func callTheHolders(w *world) {
	w.untilMetric("round_holders_needed", 3)
	w.must(w.cluster.Kill("holder-1", "holder-2"))
	w.untilMetric("round_holders_missing", 2)
	w.untilShown("waiting for holder-1.*holder-2", w.status)
	w.must(w.cluster.Start(w.ctx, "holder-1", "holder-2"))
	w.untilMetric("round_holders_missing", 0)
}

func backUpByHand(w *world) {
	w.untilMetric("backup_timestamp_seconds", 0)
	w.operate("backup", "--out", w.TempDir())
	w.poll("the backup shows", func() bool { return w.metric("node-1", "sealedsum_backup_timestamp_seconds") > 0 })
}

func checkAnotherFederationsKit(w *world) {
	dir := w.TempDir()
	w.must(os.CopyFS(dir, os.DirFS(w.cluster.BankKit(3))))
	w.must(must.Get(identity.NewAuthority("dev")).Issue(dir, identity.Subject{Role: identity.Bank, Name: "bank-0004"}))
	said, _ := w.program(w.ctx, "sealedsum", "check", "--kit", dir).CombinedOutput()
	w.wantText(string(said), "certificate")
	w.poll("the alert's metric is up", func() bool {
		return w.metric("node-1", `sealedsum_handshake_failures_total{reason="refused_by_caller"}`) > 0
	})
}

func bringBackAVoter(w *world) {
	w.must(w.cluster.Kill("node-3"))
	w.untilMetric("ledger_voters", 2)
	w.must(w.cluster.Start(w.ctx, "node-3"))
	w.untilMetric("ledger_voters", 3)
}

func haveBanksRenewTheSnapshot(w *world) {
	const header = `{"w":{"dtype":"F32","shape":[100],"data_offsets":[0,400]}}`
	file, zeros := filepath.Join(w.TempDir(), "model"), make([]float32, 100)
	text := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	w.must(os.WriteFile(file, append(text, make([]byte, 400)...), 0o600))
	w.operate("model", "add", "moves", file, "--differences")
	var banks []*client.Bank
	for i := range w.banks {
		banks = append(banks, must.Get(client.Open(w.cluster.BankKit(i), client.Options{Model: "moves"})))
		defer banks[i].Close()
		must.Get(banks[i].SubmitAfter(w.ctx, 1, 0, 500, zeros))
	}
	w.poll("the snapshot is lost", func() bool { // A keeper may be copying it meanwhile.
		_ = filepath.WalkDir(filepath.Join(w.cluster.Dir, "nodes"), func(path string, _ fs.DirEntry, _ error) error {
			if strings.Contains(path, "/base/") && filepath.Base(path) == "0" {
				_ = os.Remove(path)
			}
			return nil
		})
		return !slices.ContainsFunc(w.cluster.Nodes(), func(n devcluster.Node) bool {
			return w.metric(n.Name, `sealedsum_snapshot_lacking{kind="lost"}`) != 1
		})
	})
	for _, bank := range banks {
		must.Get(bank.Fetch(w.ctx, 1, clustertest.Patience))
	}
	w.untilMetric(`snapshot_lacking{kind="lost"}`, 0)
}
