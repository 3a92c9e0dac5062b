package fault_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/lab/workload"
)

const rounds = 4

var (
	campaignRuns = flag.Int("campaign", 0, "how many random workloads each campaign runs")
	campaignSeed = flag.Int("campaign.seed", 1, "the seed of the first of them")
)

// TestCampaign runs random workloads, in which any keys may meet. For example:
//
//	go test ./lab/fault -run Campaign -v -timeout 0 -parallel 8 -campaign 100
func TestCampaign(t *testing.T) {
	runCampaign(t, randomWorkload, rounds)
}

// TestCampaignBeyondTheLimits also rots two disks at once in the last round.
// That round may then wait for ever, if bench finds that every copy of a piece
// is gone, but no answer may be wrong.
func TestCampaignBeyondTheLimits(t *testing.T) {
	runCampaign(t, func(seed int) string {
		r := rand.New(rand.NewPCG(uint64(seed), 1))
		return randomWorkload(seed) +
			fmt.Sprintf("[[fault]]\naction = 'bitrot'\ntarget = 'same-shard'\ncount = 2\nrounds = [%d]\nat = %q\n",
				rounds, pick(r, "receipts:10%", "receipts:60%", "close"))
	}, rounds-1)
}

// These match a fault whose moment did not come. Whether so many bytes ever pass is chance, in a workload that
// was drawn. But a round that publishes has had its receipts and its close, and only the last may stay unpublished.
var (
	missedByChance = regexp.MustCompile(
		`^round \d+: the fault "[^"]* at (bytes:\d+%|download:\d+%|time:0\.2)"` + neverCame)
	afterLastRound = regexp.MustCompile(fmt.Sprintf(`^round %d: the fault "[^"]* at publish"`, rounds) + neverCame)
)

const neverCame = ` did not fire: its moment never came$`

func runCampaign(t *testing.T, workloadOf func(seed int) string, mustPublish int) {
	if *campaignRuns == 0 {
		t.Skip("run with -campaign N")
	}
	for i := range *campaignRuns {
		seed := *campaignSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			path, text := filepath.Join(t.TempDir(), "random.toml"), workloadOf(seed)
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			report := runBench(t, path)
			var published, fired int
			for _, r := range report.Rounds {
				if r.Published {
					published++
				}
			}
			for _, f := range report.Faults {
				if f.Fired {
					fired++
				}
			}
			t.Logf("%d rounds of %d published; %d faults of %d fired; the checks applied so often: %v",
				published, len(report.Rounds), fired, len(report.Faults), report.Applied)
			isChance := func(v string) bool {
				return missedByChance.MatchString(v) || published < rounds && afterLastRound.MatchString(v)
			}
			// A run in which most of the faults missed has not shown what it was drawn to show.
			onlyChance := len(report.Violations) > 0 && 2*fired >= len(report.Faults) &&
				len(slices.DeleteFunc(slices.Clone(report.Violations), isChance)) == 0
			if !(report.OK || onlyChance) || published < mustPublish {
				t.Errorf("%s\n%s\n%s", report.Error.Message, strings.Join(report.Violations, "\n"), text)
			}
		})
	}
}

// The campaigns run only on request, so this notices when the format of workloads leaves them behind.
func TestEveryRandomWorkloadLoads(t *testing.T) {
	path := filepath.Join(t.TempDir(), "random.toml")
	for seed := range 100 {
		if err := os.WriteFile(path, []byte(randomWorkload(seed)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := workload.Load(path); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// randomWorkload has a quorum of ordinary banks, so nearly every moment comes. Its
// faults stay within what the system promises to survive by itself: a round
// destroys the data of at most one node, and a node that is lost for good is
// the only fault of its round. So every round must publish, unless later faults
// restart most of the voters while that node has its vote: the ledger then waits
// for an operator, and the run fails. Seed 1 can (journal/fault-injection.md).
func randomWorkload(seed int) string {
	r, text := rand.New(rand.NewPCG(uint64(seed), 0)), new(strings.Builder)
	table := func(format string, args ...any) {
		fmt.Fprintf(text, strings.ReplaceAll(format, "; ", "\n")+"\n", args...)
	}
	profile, parameters, nodes := pick(r, "compact", "standard"), pick(r, 1000, 30_000, 150_000), pick(r, 3, 3, 4, 5, 7)
	table("name = 'random'; seed = %d; rounds = %d; give_up_s = 120", seed, rounds)
	table("[federation]; banks = 10; quorum = 6; parameters = %d; profile = %q; deadline_s = %d",
		parameters, profile, pick(r, 2, 6))
	table("[cluster]; nodes = %d; group_banks = %d", nodes, 1+seed%2*199) // seven nodes are enough for two groups
	table("[weights]; kind = %q; max = 1_000_000; skew = 1.2", pick(r, "equal", "zipf", "one-giant"))
	table("[values]; kind = %q; scale = 0.5", pick(r, "gaussian", "student-t", "at-bound", "constant"))
	table("[arrival]; kind = %q; window_s = 1; link_mb_s = %d", pick(r, "uniform", "front", "back"), pick(r, 0, 5, 10))
	for range r.IntN(5) {
		banks, behaviour := pick(r, "random", "heaviest", "lightest"), pick(r, workload.Behaviours...)
		if behaviour == workload.Garbage || behaviour == workload.Oversize {
			behaviour = workload.Malformed // those two need key holders
		}
		table("[[group]]; count = 1; pick = %q; behaviour = %q; link_mb_s = 1.0; delay_s = 0.5; times = 2", banks, behaviour)
	}
	forGood := 1 + r.IntN(3*rounds) // the round that loses a node, if there is such a round
	for n := 1; n <= rounds; n++ {
		actions := []string{"kill", "pause", "partition", "isolate", "disk-full", "slow-disk"}
		for i := range 1 + r.IntN(4) {
			action, count := pick(r, actions...), pick(r, 1, 1, 2)
			target := pick(r, "aggregator", "busiest", "same-shard", "leader", "all")
			if i == 0 {
				action, count = pick(r, append(actions, "wipe", "wipe", "rollback", "rollback", "bitrot", "bitrot")...), 1
				if target == "all" || (action == "bitrot" && target == "leader") { // a leader may hold no shard
					target = "aggregator"
				}
			}
			table("[[fault]]; action = %q; target = %q; count = %d; rounds = [%d]; at = %q", action, target, count, n,
				pick(r, "time:0", "time:0.2", "bytes:20%", "bytes:50%",
					"receipts:10%", "receipts:60%", "close", "publish", "download:30%"))
			if n == forGood && nodes > 3 {
				break
			}
			table("for_s = %v", pick(r, 0, 0.3, 1, 1, 3, 3, 8, 25))
		}
	}
	return text.String()
}
