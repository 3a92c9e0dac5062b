package daemon_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// To the node, a clock that is far ahead is the same as a certificate that has expired.
func TestANodeThatStartsBeyondItsCertificatesEndComesUpOnceThatIsMended(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	node := c.Nodes()[0]
	must.Do(c.Kill(node.Name))
	valid := expire(c, node.Dir)
	must.Do(c.Launch(node.Name))
	for !strings.Contains(node.LogTail(), "expired at") {
		if !clock.Sleep(ctx, timing.Retry) {
			t.Fatal("the node does not say why it cannot start")
		}
	}
	next := filepath.Join(node.Dir, "next")
	must.Do(os.WriteFile(next, valid, 0o644))
	must.Do(os.Rename(next, filepath.Join(node.Dir, identity.CertFile)))
	if err := c.WaitReady(ctx, node.Name); err != nil {
		t.Fatal(err)
	}
}

func TestANodeThatCouldNotWriteItsLedgerForAWhileComesBackByItself(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	node, operator := c.Nodes()[0], clustertest.Operator(t, c)
	var usual unix.Rlimit
	pid := node.Pid()
	must.Do(unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &usual))
	must.Do(unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 8 << 10, Max: usual.Max}, nil))
	failing, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for i := uint64(0); clock.Sleep(failing, timing.Retry); i++ {
		_, _ = operate.SetCap(failing, operator, "bank-0001", 998+i%2) // This only gives the ledger something to write.
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &usual, nil); err != nil {
		t.Fatal("the node has ended:", err)
	}
	if err := c.WaitReady(clustertest.Context(t)); err != nil {
		t.Fatal(err)
	}
}
