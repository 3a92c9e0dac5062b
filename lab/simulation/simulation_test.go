package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
)

var (
	first     = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 60, "how many seeds to run")
	trace     = flag.String("replay", "", "the trace that TestReplay should show") // go test keeps -trace for itself
	aimed     = flag.Int("aim", -1, "TestReplay plays the scenario at this place in aims")
	processes = flag.Int("processes", 0, "how many processes TestCampaign and TestSeedsReplay run at once")
	replays   = flag.Uint64("replays", 16, "how many seeds TestSeedsReplay runs twice")
	traces    = flag.Bool("traces", false, "TestSeeds prints each seed's trace")
)

// play runs a scenario. Its label names the seed if a node panics or hangs.
func play(t *testing.T, s Scenario, log io.Writer) (o Outcome) {
	pprof.Do(t.Context(), pprof.Labels("seed", strconv.FormatUint(s.Seed, 10)), func(context.Context) {
		cryptotest.SetGlobalRandom(t, s.Seed) // for keys and signatures
		synctest.Test(t, func(*testing.T) { o = Run(s, log) })
	})
	return o
}

const (
	countsPrefix = "counts: "
	tracePrefix  = "trace: "
	// batch is how many seeds of a long run share a process.
	batch = 250
)

func TestSeeds(t *testing.T) {
	counts := map[string]int{}
	for seed := *first; seed < *first+*seeds; seed++ {
		o := play(t, NewScenario(seed), nil)
		if o.Violation != "" {
			t.Errorf("seed %d: %s\nto see why: go test ./lab/simulation -v -run TestReplay -first %d -replay %s",
				seed, o.Violation, seed, traceOf(o))
		}
		if *traces {
			fmt.Printf("%s%d %s\n", tracePrefix, seed, traceOf(o))
		}
		counts["seeds"]++
		for kind, n := range o.Counts {
			counts[kind] += n
		}
	}
	encoded, _ := json.Marshal(counts)
	t.Log(countsPrefix + string(encoded))
}

// TestCampaign spreads TestSeeds over processes; `make simulate` runs it.
func TestCampaign(t *testing.T) {
	if *processes == 0 {
		t.Skip("run `make simulate`")
	}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(*processes)
	total := map[string]int{}
	size := min(*seeds/uint64(8**processes)+1, batch) // so that the processes end at about the same time
	for from, end := *first, *first+*seeds; from < end; from += size {
		g.Go(func() error {
			out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSeeds$", "-test.v", "-test.timeout=15m",
				fmt.Sprint("-first=", from), fmt.Sprint("-seeds=", min(size, end-from))).CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			failures, rest, _ := strings.Cut(string(out), countsPrefix)
			if err != nil {
				t.Errorf("seeds from %d: %v\n%s", from, err, failures)
			}
			var counts map[string]int
			err = json.NewDecoder(strings.NewReader(rest)).Decode(&counts)
			for kind, n := range counts {
				total[kind] += n
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		t.Errorf("a process did not finish its seeds: %v", err)
	}
	for _, kind := range slices.Sorted(maps.Keys(total)) {
		fmt.Printf("%12d  %s\n", total[kind], kind)
	}
}

// TestReplay prints the events of one run.
func TestReplay(t *testing.T) {
	if *trace == "" {
		t.Skip("give -first and -replay, as a failing seed says")
	}
	s := NewScenario(*first)
	if *aimed >= 0 {
		s = aims[*aimed].scenario(*first)
	}
	fmt.Printf("%+v %+v\n", s, s.Holders)
	if got := traceOf(play(t, s, os.Stdout)); got != *trace {
		t.Errorf("this run has trace %s, not %s; replay it with the code and the version of Go that it failed on",
			got, *trace)
	}
}

func traceOf(o Outcome) string { return fmt.Sprintf("%016x", o.Trace) }

// tracesOf runs seeds in a new process, and returns a line for each.
func tracesOf(t *testing.T, binary string, from, count uint64) []string {
	out, _ := exec.CommandContext(t.Context(), binary, "-test.run=^TestSeeds$", "-traces",
		fmt.Sprint("-first=", from), fmt.Sprint("-seeds=", count)).CombinedOutput() // TestSeeds judges the seeds
	lines := slices.DeleteFunc(strings.Split(string(out), "\n"), func(line string) bool {
		return !strings.HasPrefix(line, tracePrefix)
	})
	if len(lines) != int(count) {
		t.Errorf("%d seeds from %d did not finish:\n%s", count, from, out)
	}
	return lines
}

// TestSeedsReplay runs each seed among others, and again in a process of its own.
func TestSeedsReplay(t *testing.T) {
	t.Parallel()
	var g errgroup.Group
	workers := max(*processes, 2)
	g.SetLimit(workers)
	size := min(*replays/uint64(workers)+1, batch)
	for from, end := *first, *first+*replays; from < end; from += size {
		g.Go(func() error {
			for i, among := range tracesOf(t, os.Args[0], from, min(size, end-from)) {
				if alone := tracesOf(t, os.Args[0], from+uint64(i), 1); !slices.Equal(alone, []string{among}) {
					t.Errorf("%q among others, but %q alone; does something range over a map whose keys are pointers?", among, alone)
				}
			}
			return nil
		})
	}
	_ = g.Wait()
}

func TestSimulatedKVConforms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(Scenario{Latency: time.Millisecond}, nil)
		defer w.end()
		ledgertest.Conform(t, kv{w.newProcess(&machine{})}, w.store.Compact)
	})
}
