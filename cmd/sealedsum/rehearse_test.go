//go:build unix

package main

import (
	"bytes"
	"io"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// A backup reads each model when its turn comes, so a key that is published meanwhile is in only some of them.
func TestARehearsalPassesABackupWhoseModelsHaveDifferentKeys(t *testing.T) {
	t.Parallel()
	c, dir, ctx := clustertest.Up(t, clustertest.Small()), t.TempDir(), clustertest.Context(t)
	olga, saved := " --kit "+c.OperatorKit()+" ", filepath.Join(dir, "backup")
	run := func(line string) {
		if output, err := commandIn(t, dir, line).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", line, err, output)
		}
	}
	var tensors bytes.Buffer
	must.Do(model.Encode(&tensors, model.Flat(10), make([]float32, 10)))
	must.Do(os.WriteFile(filepath.Join(dir, "tensors"), tensors.Bytes(), 0o600))
	run("model add" + olga + "cards tensors")
	run("key rotate --authority " + c.AuthorityDir() + " --out key.mail")
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	must.Get(clustertest.Operator(t, c).Await(ctx, 1, clustertest.Patience))

	var publish sync.Once
	root := newRootCommand()
	root.SetArgs(strings.Fields("backup" + olga + "--out " + saved))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	must.Do(root.ExecuteContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) {
		if durable.MayExist(filepath.Join(saved, "rounds")) {
			publish.Do(func() { run("publish" + olga + "key.mail") })
		}
	}})))
	whole := must.Get(backup.OpenWhole(saved, must.Get(kit.Open(c.OperatorKit()))))
	if whole[0].Ledger.BaseKey() == whole[1].Ledger.BaseKey() {
		t.Fatal("the key was not published between the two models")
	}
	run("restore" + olga + "--rehearse backup")
}
