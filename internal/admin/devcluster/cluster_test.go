package devcluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLifeOfACluster(t *testing.T) {
	spec := clustertest.Small()
	spec.Zones = []string{"a", "b", "c"}
	c, ctx := clustertest.Up(t, spec), clustertest.Context(t)

	added, err := c.AddNode("a")
	check(t, err)
	check(t, c.Start(ctx, added.Name))

	pid := c.Pid("node-2")
	check(t, c.Kill("node-2"))
	if c.Pid("node-2") != 0 || c.Signal("node-2", syscall.SIGHUP) == nil {
		t.Error("node-2 still counts as running")
	}
	check(t, c.Start(ctx))
	if now := c.Pid("node-2"); now == 0 || now == pid {
		t.Errorf("node-2 had pid %d and has %d", pid, now)
	}

	// Another process sees the same cluster, and can stop even a paused node.
	check(t, c.Signal("node-4", syscall.SIGSTOP))
	other, err := devcluster.Open(c.Dir, devcluster.Options{})
	check(t, err)
	check(t, other.Down())
	for _, n := range c.Nodes() {
		if n.Pid() != 0 || n.Ready(ctx) == nil {
			t.Errorf("%s is still running", n.Name)
		}
	}
}

func TestAFailedStartShowsTheLog(t *testing.T) {
	c := clustertest.Create(t, clustertest.Small())
	check(t, os.Remove(filepath.Join(c.Nodes()[0].Dir, "key.pem")))
	if err := c.Start(clustertest.Context(t), "node-1"); err == nil || !strings.Contains(err.Error(), "key.pem") {
		t.Errorf("got %v", err)
	}
}

func TestAReusedPidIsLeftAlone(t *testing.T) {
	c := clustertest.Create(t, clustertest.Small())
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	check(t, bystander.Start())
	check(t, os.WriteFile(filepath.Join(c.Nodes()[0].Dir, "pid"), []byte(strconv.Itoa(bystander.Process.Pid)), 0o644))
	if pid := c.Pid("node-1"); pid != 0 {
		t.Errorf("took process %d for node-1", pid)
	}
}
