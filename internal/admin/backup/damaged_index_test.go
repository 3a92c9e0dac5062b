package backup

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func spoilIndex(dir string) {
	path := folder(dir).indexPath()
	must.Do(os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("ledger"), []byte("ledgep"), 1), 0o600))
}

// The index says which cluster the folder is from, and how far that had come. Without it, the manifests say so.
func TestACorruptIndexIsWrittenAgain(t *testing.T) {
	spec := clustertest.Small()
	spec.Caps, spec.Federation.Quorum = spec.Caps[:1], 1
	c, other := clustertest.Up(t, spec), clustertest.Up(t, spec)
	ctx, operator, bank, dir := clustertest.Context(t), clustertest.Operator(t, c), clustertest.Bank(t, c, 0), t.TempDir()
	for n := uint64(1); n <= 2; n++ { // with no earlier index, and with one
		values := make([]float32, bank.Parameters())
		values[0] = float32(n)
		must.Get(bank.Submit(ctx, n, spec.Caps[0], values))
		must.Get(bank.Fetch(ctx, n, clustertest.Patience))
		must.Get(From(operator).Backup(ctx, dir))
		spoilIndex(dir)
		_, err := From(clustertest.Operator(t, other)).Backup(ctx, dir)
		if err == nil || !strings.Contains(err.Error(), "that this cluster does not") {
			t.Fatalf("a cluster that lacks the folder's rounds gets %v", err)
		}
		if _, err := From(operator).Backup(ctx, dir); err != nil {
			t.Fatal("the next backup fails:", err)
		}
	}
	for _, keep := range []time.Duration{time.Hour, 0} {
		must.Do(Prune(dir, operator.Kit(), keep))
		if left := must.Get(folder(dir).earlier()); (len(left) == 0) != (keep == 0) {
			t.Errorf("pruning all but %v leaves the indexes %v", keep, left)
		}
	}
	if e := must.Get(Open(dir, operator.Kit())); e.Last != 2 || !e.passesAudit() {
		t.Errorf("the backup ends with round %d, or fails its audit", e.Last)
	}
}
