package fault_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func findAnOldProgram(w *world) {
	credentials := must.Get(kit.Open(w.cluster.BankKit(3))).Credentials
	for _, node := range w.cluster.Nodes() { // A real one tries them all too.
		old := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS(node.Name)}}
		defer old.CloseIdleConnections()
		w.poll("the alert's metric is up", func() bool {
			call := must.Get(http.NewRequestWithContext(w.ctx, http.MethodGet, node.URL+"/v1/status", nil))
			call.Header.Set(api.HeaderProtocol, strconv.Itoa(version.Protocol-2))
			if answer, err := old.Do(call); err == nil {
				answer.Body.Close()
			}
			return w.metric(node.Name, `sealedsum_refusals_total{code="incompatible"}`) > 0
		})
	}
	w.untilShown("refused for their version: bank bank-0004", w.status)
	w.untilShown(`bank-0004 .*REFUSED`, func() string { return w.operate("bank", "list", "--retry-for=1m") })
}

func mendTheAuditLogsDisk(w *world) {
	node := must.Get(w.cluster.Node("node-1"))
	read := func(path string) func() string {
		return func() string {
			text, _ := os.ReadFile(path) // then the caller finds nothing in it
			return string(text)
		}
	}
	// The log goes to a disk of its own, which is then taken away.
	disk, settings := filepath.Join(w.TempDir(), "disk"), filepath.Join(node.Dir, "node.toml")
	log := filepath.Join(disk, "audit.jsonl")
	w.must(w.cluster.Stop(w.ctx, node.Name))
	w.must(os.WriteFile(settings, []byte("audit_log = '"+log+"'\n"+read(settings)()), 0o600))
	w.must(w.cluster.Start(w.ctx, node.Name))
	w.untilBeginIsRefused(node.Name, round.KeyID{1}, string(refusal.WrongKey))
	w.untilShown(`"caller":"bank-0003".*"outcome":"wrong_key"`, read(log))
	w.poll("the alert's metric is up", func() bool {
		w.must(os.RemoveAll(disk + ".gone"))
		_ = os.Rename(disk, disk+".gone") // It is back only if the node was opening its log just then.
		w.untilBeginIsRefused(node.Name, round.KeyID{1}, string(refusal.WrongKey))
		return w.metric(node.Name, "sealedsum_audit_lines_lost_total") > 0
	})
	w.untilShown("cannot write the audit log", read(node.LogPath()))

	w.must(os.MkdirAll(disk, 0o700))
	w.untilShown(`"outcome":"lines_lost"`, read(log))
}
