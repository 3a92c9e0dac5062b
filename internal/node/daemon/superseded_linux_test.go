package daemon_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// runElsewhere starts a node's kit a second time, with an empty disk, where nobody calls it. It returns the log's path.
func runElsewhere(t *testing.T, node devcluster.Node) string {
	dir, listens := t.TempDir(), regexp.MustCompile(`(?m)^(\w*listen\w* = '.*):\d+'`)
	must.Do(filepath.WalkDir(node.Dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || path == node.Dir:
			return err
		case entry.IsDir():
			return fs.SkipDir
		}
		data := must.Get(os.ReadFile(path))
		if entry.Name() == "node.toml" {
			data = listens.ReplaceAll(data, []byte("$1:0'"))
		}
		return os.WriteFile(filepath.Join(dir, entry.Name()), data, 0o600)
	}))
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	cmd := exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsumd"), "run", "--kit", dir)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Do(cmd.Start())
	t.Cleanup(func() {
		must.Do(cmd.Process.Kill())
		_ = cmd.Wait()
	})
	return log.Name()
}

// Bug 193. Its first fix had each process ask itself who has the address, so both took the name in turns.
func TestOfTwoRunningProcessesTheOneAtTheNodesAddressKeepsItsName(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c, ctx := clustertest.Up(t, clustertest.Small()), clustertest.Context(t)
	node := c.Nodes()[2]
	path := runElsewhere(t, node)
	// The second process says so each time that it loses the name. It may see that before the first does, and try again.
	const often, settled = 5, 10 * time.Second
	for losses, since := 0, time.Now(); losses == 0 || time.Since(since) < settled || node.Ready(ctx) != nil; {
		log := string(must.Get(os.ReadFile(path)))
		if n := strings.Count(log, "another process has joined as this node"); n != losses {
			losses, since = n, time.Now()
		}
		if losses > often || !clock.Sleep(ctx, timing.Retry) {
			t.Fatalf("the second process has had the name %d times:\n%s", losses, log)
		}
	}
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
}
