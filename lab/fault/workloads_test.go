package fault_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func faultWorkloads(t *testing.T) map[string]*workload.Workload {
	paths, _ := filepath.Glob("../../workloads/faults/*.toml")
	workloads := map[string]*workload.Workload{}
	for _, path := range paths {
		w, err := workload.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		workloads[path] = w
	}
	return workloads
}

func TestWorkloadsTryEachActionAtEachMomentAndTarget(t *testing.T) {
	moments, targets := map[string]bool{}, map[string]bool{}
	for _, w := range faultWorkloads(t) {
		for _, f := range w.Faults {
			moments[fmt.Sprint(f.Action, f.At.Kind)], targets[fmt.Sprint(f.Action, f.Target)] = true, true
		}
	}
	// Three actions may not strike all nodes, and ledger-rot only the leader.
	if len(moments) != 11*6 || len(targets) != 10*5-3+1 {
		t.Errorf("they have %d pairs of action and moment, and %d of action and target", len(moments), len(targets))
	}
}

// Bench checks each round. None of these workloads may excuse one from publishing.
func TestWorkloads(t *testing.T) {
	t.Parallel()
	for path, w := range faultWorkloads(t) {
		t.Run(w.Name, func(t *testing.T) {
			if testing.Short() && w.Name != "faults-kill" {
				t.Skip("long: run 'make test-long'")
			}
			t.Parallel()
			report := runBench(t, path)
			if !report.OK || len(report.Rounds) != w.Rounds ||
				!report.Rounds[w.Rounds-1].Published || len(report.Faults) != len(w.Faults) {
				t.Errorf("%+v", report)
			}
		})
	}
}

func TestAFaultThatDoesNotFireFailsTheRun(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "late.toml")
	text := `federation = {banks = 2, quorum = 2, parameters = 1000, deadline_s = 600}
		fault = [{at = "time:3000", action = "kill"}]`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	report := runBench(t, path)
	if report.OK || len(report.Violations) != 1 || !strings.Contains(report.Violations[0], "did not fire") {
		t.Errorf("%+v", report)
	}
}

type benchReport struct {
	OK         bool
	Violations []string
	Applied    map[string]int
	Error      struct{ Message string }
	Rounds     []struct{ Published bool }
	Faults     []fault.Strike
}

func runBench(t *testing.T, path string) (report benchReport) {
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), filepath.Join(clustertest.LabBinaries(t), "sealedsum"),
		"bench", path, "--json", "--dir", dir, "--keep")
	var progress bytes.Buffer
	cmd.Stderr = &progress
	output, _ := cmd.Output() // the report says whether it passed
	t.Log(progress.String())
	if err := json.Unmarshal(output, &report); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(report.Error.Message, "unsupported operation") {
		t.Skip(report.Error.Message)
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "nodes", "*", "log"))
	texts := [][]byte{progress.Bytes()}
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		texts = append(texts, text)
		if !report.OK {
			t.Logf("%s says of its vote:\n%s\nand ends:\n%s", path, clustertest.VoteStory(text),
				text[max(0, len(text)-3000):])
		}
	}
	for _, text := range texts {
		for _, sign := range []string{"WARNING: DATA RACE", "http: panic serving"} {
			if at := bytes.Index(text, []byte(sign)); at >= 0 {
				t.Errorf("%s", text[at:min(len(text), at+6000)])
			}
		}
	}
	return report
}
