package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/txtar"
)

var inner = flag.Bool("inner", false, "this is the build that TestInnerBuild makes")

// plantedVariable lists the planted bugs that are switched on.
const plantedVariable = "SEALEDSUM_PLANTED"

// TestInnerBuild builds this package again with the bugs of testdata/planted.txtar
// patched into copies of the sources, and runs the tests that need that build.
// It has no race detector, which shuffles goroutines and so spoils replays.
func TestInnerBuild(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay(t), "-vet=off", "-count=1", "-v",
		"-run", "TestPlanted|TestFingerprint|TestSeedsReplay", ".", "-inner", "-seeds", "40")
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}

// overlay applies the patches, and returns the file that tells Go where they went.
func overlay(t *testing.T) string {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	patches, err := txtar.ParseFile("testdata/planted.txtar")
	check(err)
	sources := map[string]string{}
	for _, patch := range patches.Files {
		path, err := filepath.Abs(filepath.Join("..", patch.Name))
		check(err)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			check(err)
			sources[path] = string(source)
		}
		old, planted, _ := strings.Cut(strings.TrimSpace(string(patch.Data)), "\n=>\n")
		if n := strings.Count(sources[path], old); n != 1 {
			t.Fatalf("%s has this text %d times, not once; bring testdata/planted.txtar up to date:\n%s", patch.Name, n, old)
		}
		sources[path] = strings.Replace(sources[path], old, planted, 1)
		sources[filepath.Join(filepath.Dir(path), "planted.go")] = fmt.Sprintf(`package %s
			import ("os"; "strings")
			func planted(bug string) bool { return strings.Contains(os.Getenv(%q), bug) }`, filepath.Dir(patch.Name), plantedVariable)
	}
	dir, replace := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d.go", len(replace)))
		check(os.WriteFile(replace[path], []byte(source), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	check(os.WriteFile(filepath.Join(dir, "overlay.json"), encoded, 0o600))
	return filepath.Join(dir, "overlay.json")
}

func plant(t *testing.T, bugs string) {
	if !*inner {
		t.Skip("TestInnerBuild runs this")
	}
	oneThread(t)
	t.Setenv(plantedVariable, bugs)
}

// TestPlantedBugsAreCaught runs ordinary seeds until the oracle names the bug.
// A miscount needs both fingerprint checks off to get as far as the oracle.
func TestPlantedBugsAreCaught(t *testing.T) {
	const maxSeeds = 2000
	for _, c := range []struct{ bugs, verdict string }{
		{"folded twice, no self-check, no publish check", "published a wrong sum"},
		{"half folded, no self-check, no publish check", "published a wrong sum"},
		{"ack before fsync", "receipt without two durable copies"},
		{"one replica", "receipt without two durable copies"},
		{"receipt after close", "receipt after close"},
		{"stale latest", "stale latest"},
		{"shard missing, no publish check", "published with a shard missing"},
		{"one result is enough", "published with too few copies"},
		{"report outlives restart", "with too few copies"},
		{"retire on two copies", "retired with too few copies"},
		{"early sweep", "deleted what is needed"},
		{"careless merge", "deleted what is needed"},
		{"hasty removal", "removed too early"},
		{"stale refusal", "false refusal"},
		{"unverified read", "that was not published"},
		{"no scrub", "no repair"},
	} {
		t.Run(c.bugs, func(t *testing.T) {
			plant(t, c.bugs)
			for seed := uint64(1); seed <= maxSeeds; seed++ {
				if o := play(t, NewScenario(seed), nil); strings.Contains(o.Violation, c.verdict) {
					t.Logf("seed %d: %s", seed, o.Violation)
					return
				}
			}
			t.Errorf("none of %d seeds ended in %q", maxSeeds, c.verdict)
		})
	}
}

// TestFingerprintStopsMiscounts has every replica miscount a bank of weight 1
// among 2^32 in the same way, so that they all agree on the wrong sum.
func TestFingerprintStopsMiscounts(t *testing.T) {
	for _, c := range []struct{ bugs, verdict, why string }{
		{"none", "", ""},
		{"folded twice", "no progress", "has it from 0"},
		{"half folded", "no progress", "has it from 0"},
		{"folded twice, no self-check", "no progress", "will not publish: the fingerprint"},
		{"half folded, no self-check", "no progress", "will not publish: the fingerprint"},
		{"folded twice, no self-check, no publish check", "published a wrong sum", ""},
		{"half folded, no self-check, no publish check", "published a wrong sum", ""},
	} {
		t.Run(c.bugs, func(t *testing.T) {
			plant(t, c.bugs)
			for seed := range uint64(4) {
				s := NewScenario(seed)
				s.Faults, s.Handicap, s.MishapRate, s.Mischief = nil, nil, 0, 0
				s.Weights, s.Settings.Quorum = []uint64{1, 1 << 31, 1<<31 - 1}, 3
				s.Settings.Deadline = time.Second
				o := play(t, s, nil)
				if !strings.HasPrefix(o.Violation, c.verdict) || (o.Violation == "") != (c.verdict == "") || !strings.Contains(o.Why, c.why) {
					t.Errorf("seed %d: the verdict is %q and the status %q, want %q and %q", seed, o.Violation, o.Why, c.verdict, c.why)
				}
				if n := o.Counts["round published"]; c.verdict == "no progress" && n > 0 {
					t.Errorf("seed %d: %d rounds published", seed, n)
				}
			}
		})
	}
}
