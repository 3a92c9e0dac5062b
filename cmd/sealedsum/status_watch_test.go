package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// startWatch runs status --watch until the test ends, when an interrupt must end
// it with success. The result reads on to a line that matches.
func startWatch(t *testing.T, args ...string) (await func(pattern string)) {
	ctx := clustertest.Context(t)
	cmd := exec.CommandContext(ctx, filepath.Join(clustertest.Binaries(t), "sealedsum"),
		append([]string{"status", "--watch", "--retry-for", "1s"}, args...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		io.Copy(io.Discard, output)
		cmd.Wait()
		if !cmd.ProcessState.Success() {
			t.Errorf("the watch ended with %v", cmd.ProcessState)
		}
	})
	lines := bufio.NewScanner(output)
	return func(pattern string) {
		t.Helper()
		for wanted := regexp.MustCompile(pattern); lines.Scan(); {
			if wanted.Match(lines.Bytes()) {
				return
			}
		}
		t.Fatalf("no line matched %s", pattern)
	}
}

func TestWatchOutlastsAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := clustertest.Up(t, clustertest.Small())
	operator := startWatch(t, "--kit", c.OperatorKit())
	script := startWatch(t, "--json", "--kit", c.OperatorKit())
	bank := startWatch(t, "--kit", c.BankKit(0))
	clustertest.Submit(t, c, 1, 0, 1, 2)
	operator(`Round 1: ON TRACK`)
	operator(`^receipts .* 3 of 4, quorum 3`)
	operator(`^absent +1  bank-0004`)
	script(`^\{"open_round":1,.*"outlook":"on_track".*\}$`)
	bank(`^receipts 3 of 4 banks`)
	clustertest.Submit(t, c, 1, 3)
	operator(`^1 +4 .* [0-9a-f]{16}$`)

	if err := c.Kill("node-2", "node-3"); err != nil {
		t.Fatal(err)
	}
	operator(`node-1 is not in touch with the ledger`)
	operator(`^replicas  0+ `)
	if err := c.Kill("node-1"); err != nil {
		t.Fatal(err)
	}
	operator(`No answer`)
	script(`^\{"error":\{"code":"unavailable"`)
}
