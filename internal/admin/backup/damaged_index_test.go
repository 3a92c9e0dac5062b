package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// The index says which cluster the folder is from, and how far that had come. Without it, nothing is overwritten.
func TestACorruptIndexIsWrittenAgain(t *testing.T) {
	if knownbug.Stands(t, "bug 585", "the next backup fails: .*index.json is damaged") {
		return
	}
	c := clustertest.Up(t, clustertest.Small())
	ctx, source, dir := clustertest.Context(t), From(clustertest.Operator(t, c)), t.TempDir()
	must.Get(source.Backup(ctx, dir))
	path := folder(dir).indexPath()
	must.Do(os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("ledger"), []byte("ledgep"), 1), 0o600))
	if _, err := source.Backup(ctx, dir); err != nil {
		t.Fatal("the next backup fails:", err)
	}
}
