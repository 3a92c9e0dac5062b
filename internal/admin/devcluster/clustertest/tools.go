package clustertest

// This file runs other people's servers for a test.

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
)

// Tool returns the path of a program that .ci/tools installs, or skips the test.
func Tool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("there is no %s: run .ci/tools, and put bin/tools/conda/bin on the PATH", name)
	}
	return path
}

// Ports returns the first of four free ports, which are the test's for as long as dir exists.
func Ports(t testing.TB, dir string) int {
	port, err := devcluster.ReservePorts(dir)
	if err != nil {
		t.Fatal(err)
	}
	return port
}

// Serve runs a program in dir until the test ends, with none of the user's settings. A failed test shows its log.
func Serve(t testing.TB, dir string, cmd *exec.Cmd) {
	name := filepath.Base(cmd.Path)
	log, err := os.Create(filepath.Join(dir, name+".log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the end of the log of %s:\n%s", name, text[max(len(text)-3000, 0):])
		}
	})
}
