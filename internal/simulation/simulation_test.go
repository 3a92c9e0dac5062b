package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/ledger/ledgertest"
)

var (
	first     = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 60, "how many seeds to run")
	trace     = flag.String("replay", "", "the trace that TestReplay should show") // go test keeps -trace for itself
	processes = flag.Int("processes", 0, "run TestCampaign in this many processes")
)

// play runs a scenario. Its label names the seed if a node panics or hangs.
func play(t *testing.T, s Scenario, log io.Writer) (o Outcome) {
	runtime.GC()
	pprof.Do(t.Context(), pprof.Labels("seed", strconv.FormatUint(s.Seed, 10)), func(context.Context) {
		synctest.Test(t, func(*testing.T) { o = Run(s, log) })
	})
	return o
}

// oneThread keeps goroutines that wake together from racing each other, and
// the garbage collector from reordering them in the middle of a run.
func oneThread(t *testing.T) {
	t.Setenv("GODEBUG", "tracebacklabels=1")
	threads, percent := runtime.GOMAXPROCS(1), debug.SetGCPercent(-1)
	limit := debug.SetMemoryLimit(256 << 20)
	t.Cleanup(func() {
		runtime.GOMAXPROCS(threads)
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	})
}

const countsPrefix = "counts: "

func TestSeeds(t *testing.T) {
	oneThread(t)
	counts := map[string]int{}
	for seed := *first; seed < *first+*seeds; seed++ {
		o := play(t, NewScenario(seed), nil)
		if o.Violation != "" {
			t.Errorf("seed %d: %s\nto see why: go test ./internal/simulation -v -run TestReplay -first %d -replay %s", seed, o.Violation, seed, traceOf(o))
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
	const batch = 250
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(*processes)
	total := map[string]int{}
	for from, end := *first, *first+*seeds; from < end; from += batch {
		g.Go(func() error {
			out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSeeds$", "-test.v", "-test.timeout=15m",
				fmt.Sprint("-first=", from), fmt.Sprint("-seeds=", min(batch, end-from))).CombinedOutput()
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

// TestReplay prints the events of one run. Go breaks ties between timers and in
// select at random, which sometimes matters, so it tries until the trace is the one.
func TestReplay(t *testing.T) {
	if *trace == "" {
		t.Skip("give -first and -replay, as a failing seed says")
	}
	oneThread(t)
	s := NewScenario(*first)
	events, tries := replay(t, s, *trace)
	fmt.Printf("%+v\n%s", s, events)
	if tries > maxTries {
		t.Errorf("%d runs did not have trace %s; another failing run is shown, if there was one", maxTries, *trace)
	}
}

const maxTries = 100

// replay returns the events of the run with a trace, or else those of the last
// run that ended in a violation, if any did.
func replay(t *testing.T, s Scenario, trace string) (events []byte, tries int) {
	for tries = 1; tries <= maxTries; tries++ {
		var log bytes.Buffer
		if o := play(t, s, &log); traceOf(o) == trace {
			return log.Bytes(), tries
		} else if o.Violation != "" {
			events = log.Bytes()
		}
	}
	return events, tries
}

func traceOf(o Outcome) string { return fmt.Sprintf("%016x", o.Trace) }

func TestSeedsReplay(t *testing.T) {
	if !*inner {
		t.Skip("TestInnerBuild runs this")
	}
	oneThread(t)
	needed, traces := map[int]int{}, map[string]bool{}
	for seed := *first; seed < *first+*seeds; seed++ {
		s := NewScenario(seed)
		trace := traceOf(play(t, s, nil))
		if traces[trace] {
			t.Errorf("seed %d has the trace of another seed", seed)
		}
		_, tries := replay(t, s, trace)
		needed[tries], traces[trace] = needed[tries]+1, true
	}
	t.Logf("seeds by the tries that a replay needed: %v", needed)
	if needed[1] < int(*seeds)/2 {
		t.Error("most seeds do not replay at once; something depends on the order of a map or of goroutines")
	}
}

func TestSimulatedKVConforms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(Scenario{Latency: time.Millisecond}, nil)
		defer w.end()
		ledgertest.Conform(t, kv{w.newProcess(&machine{})}, w.store.Compact)
	})
}
