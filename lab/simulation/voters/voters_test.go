package voters

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 300, "how many seeds to play; with 1, every step is shown")
)

func TestSeeds(t *testing.T) {
	playSeeds(t, Run, "copy from a quorum", "copy the newest log",
		"send a damaged copy", "snapshot", "drop the log", "promote")
}

func TestOutages(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	playSeeds(t, RunOutages, "power cut", "lost copies",
		"forgotten acknowledgement", "forgotten vote", "moving votes", "storm")
}

func TestDisasters(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	playSeeds(t, RunDisasters, "few voters", "bad disks", "lost majority", "lost minority", "needless override",
		"restore", "restore twice", "fading leader", "override", "lossy override", "lost beside an old disk",
		"a thief's override")
}

// Bug 222.
func TestANodeWithoutAVoteTakesNoThiefsWordAlone(t *testing.T) {
	playSeeds(t, RunThiefOfTwoVoters, "two voters", "a thief's override")
}

func TestMissedOverrides(t *testing.T) {
	playSeeds(t, RunMissedOverrides, "missed override", "interrupted override", "half are gone", "override",
		"lossy override")
}

func TestFourVoters(t *testing.T) { playSeeds(t, RunFourVoters, "settled", "unsettled", "waits") }

func TestTwins(t *testing.T) { playSeeds(t, RunTwins, "leave the cluster", "lose the vote to a twin") }

func TestInterruptedMoves(t *testing.T) {
	playSeeds(t, RunInterruptedMoves, "a promotion that the learner has missed", "leave the cluster")
}

func TestBrokenLink(t *testing.T) { playSeeds(t, RunBrokenLink) }

func TestLaggingVoter(t *testing.T) { playSeeds(t, RunLaggingVoter, "snapshot") }

func TestFoundedTwice(t *testing.T) { playSeeds(t, RunFoundedTwice) }

func TestRotAtAMajority(t *testing.T) { playSeeds(t, RunRot, "mended", "keep its own entries") }

func TestRotAmongBadDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	playSeeds(t, RunRotAmongBadDisks, "mended", "waits", "keep its own entries")
}

func playSeeds(t *testing.T, run func(uint64, func(string, ...any)) Outcome, mustHappen ...string) {
	t.Parallel()
	var logf func(string, ...any)
	if *seeds == 1 {
		logf = t.Logf
	}
	counts := map[string]int{}
	for seed := *first; seed < *first+*seeds; seed++ {
		outcome := run(seed, logf)
		if outcome.Violation != "" {
			t.Fatalf("seed %d, %s\nreplay: go test ./lab/simulation/voters -run %s -first %d -seeds 1",
				seed, outcome.Violation, t.Name(), seed)
		}
		for what, n := range outcome.Counts {
			counts[what] += n
		}
		counts["write"] += outcome.Writes
	}
	t.Log(counts)
	for _, what := range mustHappen {
		if *seeds >= 100 && counts[what] == 0 {
			t.Errorf("no seed came to %q", what)
		}
	}
}

func TestSeedsReplay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if a, b := Run(seed, nil), Run(seed, nil); a.Trace != b.Trace || a.Writes != b.Writes {
			t.Errorf("seed %d ran in two ways", seed)
		}
		if a, b := RunOutages(seed, nil), RunOutages(seed, nil); a.Trace != b.Trace || a.Writes != b.Writes {
			t.Errorf("the outages of seed %d ran in two ways", seed)
		}
		if a, b := RunDisasters(seed, nil), RunDisasters(seed, nil); a.Trace != b.Trace || a.Writes != b.Writes {
			t.Errorf("the disasters of seed %d ran in two ways", seed)
		}
	}
}

// A plantedBug replaces one piece of package recovery. $ stands for whether it is switched on.
type plantedBug struct{ name, file, old, new string }

// TestSeeds must catch these.
var plantedBugs = []plantedBug{
	{"a voter trusts its own log", "machine.go", "\t// A log can name voters",
		"if $ && own.Log != nil && own.Log.Members.Has(own.Name) { return m.vote(Input{}) }\n//"},
	{
		"a majority of logs is enough", "compare.go", "case len(c.silent) > 0:",
		"case len(c.silent) > 0 && !($ && 2*len(c.silent) < len(voters)):",
	},
	{"the longest log is the newest", "compare.go", "r.Log.after(c.newest.Log)",
		"!$ && r.Log.after(c.newest.Log) || $ && r.Log.Last.Index > c.newest.Log.Last.Index"},
	{"an unreadable disk is empty", "machine.go", "\tm.first = c\n",
		"if $ && in.Own.Log == nil { in.Own.Log = &Summary{}; c = compare(in.Own, in.Reports) }\nm.first = c\n"},
	{"a damaged copy is installed", "machine.go", "case in.Err != nil:\n\t\treturn m.retry(in, \"catching up",
		"case in.Err != nil && !$:\nreturn m.retry(in, \"catching up"},
	{"a damaged copy is installed", "machine.go", "case errors.Is(in.Err, ErrDamaged):",
		"case errors.Is(in.Err, ErrDamaged) && !$:"},
}

// TestOutages must catch this.
var outageBugs = []plantedBug{
	{
		"four of five are enough (bug 3)", "compare.go", "\tswitch {\n\tcase leaderRuns:",
		"if $ && len(voters) == 5 && len(c.silent) == 1 && len(forgetful) == 0 { c.silent = nil }\n" +
			"switch {\ncase leaderRuns:",
	},
}

// TestDisasters must catch these. Each takes out the fix of a bug in journal/bugs.
var disasterBugs = []plantedBug{
	{"one witness is enough (bug 1)", "witnesses.go", "if informed >=", "if $ && informed > 0 || informed >="},
	{"any node is a witness (bug 1)", "witnesses.go", "if isInformed {", "if isInformed || $ {"},
	{"a restored ledger starts in the first term (bug 2)", "membership.go", "{ return epoch << epochShift }",
		"{ if $ { return 0 }; return epoch << epochShift }"},
	{"two restores with one first round are one ledger (bug 2)", "membership.go", "return m.Origin != other.Origin",
		"return !$ && m.Origin != other.Origin"},
	{"a majority may be empty (bug 4)", "compare.go", "case len(forgetful) >=", "case !$ && len(forgetful) >="},
	{"a log with few voters excuses the other nodes (bug 4)", "compare.go", "if log.IsSmall()", "if !$ && log.IsSmall()"},
	{"a log with few voters excuses the other nodes (bug 4)", "witnesses.go",
		"if len(voters) <", "if !$ && len(voters) <"},
	{"an override waits for nobody (bug 5)", "machine.go", "&& !awaited &&", "&& ($ || !awaited) &&"},
	{"an override waits for nobody (bug 5)", "machine.go", "len(silent) > 0 {", "!$ && len(silent) > 0 {"},
	{"an override gives up no round (bug 6)", "compare.go", "!hasRoomToLeap(c.term)\n",
		"!hasRoomToLeap(c.term)\nc.inDoubt = c.inDoubt && !$\n"},
	{"an override trusts every disk (bug 6)", "machine.go", "|| m.first.restsOnDisks",
		"|| !$ && m.first.restsOnDisks"},
}

// TestMissedOverrides must catch these.
var overrideBugs = []plantedBug{
	{"a lost voter has not overridden (bug 183)", "announcements.go", "if newest.Term <=", "if !$ && newest.Term <="},
	{"a node that answers has not overridden (bug 183)", "announcements.go", "return heard[name]",
		"return $ && heard[name].Log != nil || heard[name]"},
	{"an interrupted override costs the round", "machine.go", "WithOwnNote: ", "WithOwnNote: !$ && "},
}

// TestANodeWithoutAVoteTakesNoThiefsWordAlone must catch this.
var thiefBugs = []plantedBug{
	{"one of two voters is no reason to wait (bug 222)", "witnesses.go", "|| slices.ContainsFunc(voters, isUnsure)",
		"|| !$ && slices.ContainsFunc(voters, isUnsure)"},
}

// TestFourVoters must catch this.
var fourVoterBugs = []plantedBug{
	{"four voters never settle after a promotion", "log.go", "!applied.Paired)", "$ || !applied.Paired)"},
}

// TestTwins must catch these.
var twinBugs = []plantedBug{
	{"every cluster has one id (bug 192)", "clusters.go", "\tslices.Sort(runs)\n",
		"slices.Sort(runs)\nif $ { return 1 }\n"},
}

// TestPlantedBugsAreCaught builds this package again on patched copies of the sources.
func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	source, dir := must.Get(filepath.Abs("../../../internal/node/voter/recovery")), t.TempDir()
	files := map[string]string{"planted.go": "package recovery\nimport \"os\"\nvar planted = os.Getenv(\"PLANTED_BUG\")\n"}
	bugs := slices.Concat(plantedBugs, outageBugs, disasterBugs, overrideBugs, twinBugs, thiefBugs, fourVoterBugs)
	for _, bug := range bugs {
		if files[bug.file] == "" {
			files[bug.file] = string(must.Get(os.ReadFile(filepath.Join(source, bug.file))))
		}
		if strings.Count(files[bug.file], bug.old) != 1 {
			t.Fatalf("bring the patch for %q up to date", bug.name)
		}
		files[bug.file] = strings.Replace(files[bug.file], bug.old,
			strings.ReplaceAll(bug.new, "$", fmt.Sprintf("(planted == %q)", bug.name)), 1)
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[filepath.Join(source, name)] = filepath.Join(dir, name)
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "planted.test")
	must.Do(os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	out, err := exec.Command("go", "test", "-trimpath", "-vet=off", "-c", "-overlay", overlay, "-o", binary).
		CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	// A fix that is in two places has two patches of one name.
	for _, bug := range slices.CompactFunc(bugs, func(a, b plantedBug) bool { return a.name == b.name }) {
		test := "^TestSeeds$"
		if slices.Contains(outageBugs, bug) {
			test = "^TestOutages$"
		} else if slices.Contains(disasterBugs, bug) {
			test = "^TestDisasters$"
		} else if slices.Contains(overrideBugs, bug) {
			test = "^TestMissedOverrides$"
		} else if slices.Contains(twinBugs, bug) {
			test = "^TestTwins$"
		} else if slices.Contains(fourVoterBugs, bug) {
			test = "^TestFourVoters$"
		} else if slices.Contains(thiefBugs, bug) {
			test = "^TestANodeWithoutAVoteTakesNoThiefsWordAlone$"
		}
		cmd := exec.Command(binary, "-test.run="+test, "-seeds=3000")
		cmd.Env = append(os.Environ(), "PLANTED_BUG="+bug.name)
		out, _ := cmd.CombinedOutput()
		if _, finding, caught := strings.Cut(string(out), ": seed "); caught {
			t.Logf("%s: seed %.150s", bug.name, strings.Split(finding, "\n")[0])
		} else {
			t.Errorf("not caught: %s\n%s", bug.name, out)
		}
	}
}
