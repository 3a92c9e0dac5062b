package voter

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// inOwnNamespace runs the test again as a process that may mount a small disk.
// It reports whether this is that process.
func inOwnNamespace(t *testing.T) bool {
	const env = "VOTER_TEST_NAMESPACE"
	if os.Getenv(env) != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), env+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := cmd.CombinedOutput()
	if cmd.Process == nil || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("this system lets no user mount a disk: %v %s", err, output)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

func TestLedgerLivesOnFullDisk(t *testing.T) {
	t.Parallel()
	if !inOwnNamespace(t) {
		return
	}
	small := t.TempDir()
	if err := syscall.Mount("tmpfs", small, "tmpfs", 0, "size=330m"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { syscall.Unmount(small, syscall.MNT_DETACH) })

	// With two voters, no write commits without the one whose disk is full.
	c := newCluster(t, 2)
	full := c.nodes[0]
	full.cfg.Dir = filepath.Join(small, "ledger")
	for _, n := range c.nodes {
		must(t, Init(n.cfg.Dir, n.cfg.Seeds))
	}
	start(c.nodes...)
	c.verify(c.nodes...)
	c.await("space is set aside", func() bool {
		d := disk(full.cfg.Dir)
		var db syscall.Stat_t
		ballast, err := os.Stat(d.path(ballastFile))
		return err == nil && ballast.Size() == ballastBytes &&
			syscall.Stat(dbPath(d.dataDir(generationOf(t, d))), &db) == nil && db.Blocks*512 > db.Size
	})

	filler, err := os.Create(filepath.Join(small, "filler"))
	must(t, err)
	defer filler.Close()
	c.await("every free byte is taken", func() bool { // the node may take some first
		return syscall.Fallocate(int(filler.Fd()), 0, 0, freeBytes(small)) == nil
	})
	must(t, full.churn(churn{Keys: 3000, Bytes: 3000, Keep: true, Timeout: patience}))
	if ballast, err := os.Stat(disk(full.cfg.Dir).path(ballastFile)); err == nil && ballast.Size() == ballastBytes {
		t.Fatal("the reserve is untouched, so the disk was never full")
	}
	c.verify(c.nodes...)

	kill(full)
	start(full)
	c.verify(c.nodes...)
}
