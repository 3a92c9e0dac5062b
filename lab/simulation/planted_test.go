package simulation

import (
	"cmp"
	_ "embed"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/txtar"
)

//go:embed testdata/planted.txtar
var plantedPatches []byte

var (
	inner     = flag.Bool("inner", false, "this is the build that TestInnerBuild makes")
	innerRuns = flag.String("planted", "TestPlanted|TestFingerprint", "the tests that TestInnerBuild runs, as for -run")
	innerPart = flag.Int("part", -1, "plant only the bugs of this part")
)

// innerParts is how many processes share the planted bugs. Each has one core, and they run side by side.
const innerParts = 4

// plantedVariable lists the planted bugs that are switched on.
const plantedVariable = "SEALEDSUM_PLANTED"

// TestInnerBuild builds this package again with the bugs of testdata/planted.txtar
// patched into copies of the sources, and runs the tests that need that build.
// It never has the race detector, which must make no difference to a trace.
func TestInnerBuild(t *testing.T) {
	t.Parallel()
	binary, err := withPlanted(t, plantedPatches).build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if here, there := tracesOf(t, os.Args[0], 1, 5), tracesOf(t, binary, 1, 5); !slices.Equal(here, there) {
		t.Errorf("with no bug switched on, the two builds differ:\n%q\n%q", here, there)
	}
	var parts sync.WaitGroup
	for part := range innerParts {
		parts.Go(func() {
			out, err := exec.CommandContext(t.Context(), binary, "-test.v",
				"-test.run="+*innerRuns, "-test.timeout=8m", "-inner", fmt.Sprint("-part=", part)).CombinedOutput()
			t.Logf("%s", out)
			if err != nil {
				t.Error(err)
			}
		})
	}
	parts.Wait()
}

// withPlanted returns the sources with some planted bugs in them, all switched off.
func withPlanted(t *testing.T, archive []byte) overlay {
	o, patches := overlay{}, txtar.Parse(archive).Files
	if err := o.patch("../../internal", patches); err != nil {
		t.Fatalf("bring testdata/planted.txtar up to date: %v", err)
	}
	for _, patch := range patches {
		pkg := filepath.Dir(patch.Name)
		o[filepath.Join("../../internal", pkg, "planted.go")] = fmt.Sprintf(`package %s
			import ("os"; "strings")
			func planted(bug string) bool { return strings.Contains(os.Getenv(%q), bug) }`, filepath.Base(pkg), plantedVariable)
	}
	return o
}

func plant(t *testing.T, bugs string) {
	if !*inner {
		t.Skip("TestInnerBuild runs this")
	}
	if *innerPart >= 0 && crc32.ChecksumIEEE([]byte(t.Name()))%innerParts != uint32(*innerPart) {
		t.Skip("another part runs this")
	}
	t.Setenv(plantedVariable, bugs)
}

// checkReplay does what a failing seed says to do, and expects the same failure.
func checkReplay(t *testing.T, seed uint64, o Outcome, flags ...string) {
	flags = append(flags, "-test.run=^TestReplay$", fmt.Sprint("-first=", seed), "-replay="+traceOf(o))
	out, err := exec.CommandContext(t.Context(), os.Args[0], flags...).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "violation "+o.Violation) {
		t.Errorf("seed %d does not replay (%v); it ends:\n%s", seed, err, out[max(len(out)-1000, 0):])
	}
}

// TestPlantedBugsAreCaught runs ordinary seeds until the oracle names the bug,
// and replays that seed. A miscount needs both fingerprint checks off to get
// as far as the oracle.
func TestPlantedBugsAreCaught(t *testing.T) {
	const maxSeeds = 2000
	for _, c := range []struct{ bugs, verdict string }{
		{"folded twice, no self-check, no publish check", "published a wrong sum"},
		{"half folded, no self-check, no publish check", "published a wrong sum"},
		{"group added twice, no self-check, no publish check", "published a wrong sum"},
		{"group left out, no self-check, no publish check", "published a wrong sum"},
		{"receipt covered twice, no publish check", "published a wrong sum"},
		{"one node's sum is enough", "believed one node"},
		{"standby never copies", "pieces stay"},
		{"standby never copies, nothing is pushed", "no slack"},
		{"late checkpoints", "pieces stay"},
		{"barrier is not awaited", "torn view"},
		{"superseded too early", "deleted what is needed"},
		{"bank joins any group", "second receipt"},
		{"ack before fsync", "receipt without two durable copies"},
		{"one replica", "receipt without two durable copies"},
		{"receipt after close", "receipt after close"},
		{"mark without disks", "saved too early"},
		{"two acks save an entry", "saved too early"},
		{"close while pending", "closed with a pending entry"},
		{"stale latest", "stale latest"},
		{"shard missing, no publish check, no vouchers", "published with a shard missing"},
		{"one result is enough, no vouchers", "published with too few copies"},
		{"retire on two copies", "retired with too few copies"},
		{"retire without signatures", "signatures"},
		{"pieces go without their sum", "with a piece of round"},
		{"two signers cover pieces", "with a piece of round"},
		{"one piece too many is covered", "with a piece of round"},
		{"covered pieces stay", "pieces stay"},
		{"early sweep", "deleted what is needed"},
		{"manifest expires", "deleted what is needed"},
		{"read counts as synced", "receipt without two durable copies"},
		{"hasty removal", "removed too early"},
		{"stale refusal", "false refusal"},
		{"memory is not given back", "memory leaked"},
		{"no scrub", "no repair"},
		{"trusts another's clock", "no progress"},
	} {
		t.Run(c.bugs, func(t *testing.T) {
			plant(t, c.bugs)
			for seed := uint64(1); seed <= maxSeeds; seed++ {
				s := NewScenario(seed)
				if !mayShow(s, c.bugs) {
					continue
				}
				if o := play(t, s, nil); strings.Contains(o.Violation, c.verdict) {
					t.Logf("seed %d: %s", seed, o.Violation)
					checkReplay(t, seed, o)
					return
				}
			}
			t.Errorf("none of %d seeds ended in %q", maxSeeds, c.verdict)
		})
	}
}

// mayShow saves the time of seeds that lack what the rarest bugs need.
func mayShow(s Scenario, bugs string) bool {
	switch bugs {
	case "standby never copies", "standby never copies, nothing is pushed", "late checkpoints", "covered pieces stay":
		return s.DoubleLoss
	case "one node's sum is enough":
		return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Name == "forged partial sum" })
	case "bank joins any group":
		return s.Settings.GroupBanks == 1 && s.Nodes >= 6
	case "no scrub":
		return len(s.Faults) < 8 && s.StormRounds > 1 &&
			slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Name == "bit rot" })
	}
	return true
}

// TestFingerprintStopsMiscounts has every replica miscount a bank of weight 1
// among 2^32, or its whole group, in the same way, so that they all agree on the wrong sum.
// It plays each seed with the third copies pushed, and with a sum as the third copy.
func TestFingerprintStopsMiscounts(t *testing.T) {
	const noSums = "has it from 0|has yet to add up its banks' updates"
	const noMark = "closes once|needs"
	for _, c := range []struct{ bugs, verdict, why string }{
		{"none", "", ""},
		{"folded twice", "no progress", noSums},
		{"half folded", "no progress", noSums},
		{"folded twice, no self-check", "no progress", "will not publish: the fingerprint"},
		{"half folded, no self-check", "no progress", "will not publish: the fingerprint"},
		{"folded twice, no self-check, no publish check", "published a wrong sum", ""},
		{"half folded, no self-check, no publish check", "published a wrong sum", ""},
		{"group added twice", "no progress", noSums},
		{"group left out", "no progress", noSums},
		{"group added twice, no self-check", "no progress", "will not publish: the fingerprint"},
		{"group left out, no self-check", "no progress", "will not publish: the fingerprint"},
	} {
		t.Run(c.bugs, func(t *testing.T) {
			plant(t, c.bugs)
			for run := range uint64(8) {
				seed, isBySums, c := run/2, run%2 == 1, c
				s := NewScenario(seed)
				s.Faults, s.Handicap, s.MishapRate, s.Mischief, s.DoubleLoss = nil, nil, 0, 0, false
				s.Weights, s.Settings.Quorum, s.Miscounts = []uint64{1, 1 << 31, 1<<31 - 1}, 3, c.bugs != "none"
				s.Settings.Deadline, s.PushBytes = time.Second, 0
				// The oracle knows only true sums, so it objects to a mark or a statement that rests on a miscounted one.
				if isBySums {
					s.PushBytes = -1
				}
				if isBySums && strings.Contains(c.bugs, "folded") {
					c.verdict, c.why = "no progress", cmp.Or(strings.Replace(c.why, noSums, noMark, 1), "will not publish: the fingerprint")
				}
				if strings.HasPrefix(c.bugs, "group") {
					// The light bank is all of group 1.
					s.Nodes, s.Settings.GroupBanks, s.Weights = 6, 1, []uint64{1 << 31, 1, 1<<31 - 1}
				}
				o := play(t, s, nil)
				if !strings.HasPrefix(o.Violation, c.verdict) || (o.Violation == "") != (c.verdict == "") ||
					!regexp.MustCompile(c.why).MatchString(o.Why) {
					t.Errorf("seed %d: the verdict is %q and the status %q, want %q and %q",
						seed, o.Violation, o.Why, c.verdict, c.why)
				}
				if n := o.Counts["round published"]; c.verdict == "no progress" && n > 0 {
					t.Errorf("seed %d: %d rounds published", seed, n)
				}
			}
		})
	}
}
