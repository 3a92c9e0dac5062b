package simulation

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/simulation/liars"
)

// These tests drive package liars. Its seeds are its own, and have nothing to do with those of NewScenario.

var (
	liarSeeds = flag.Uint64("liars", 40, "how many seeds TestLiars runs")
	liarRole  = flag.String("role", "", "TestLiars runs only those of its seeds in which this role lies")
)

const (
	outcomePrefix = "outcome: "
	// A seed takes about a second. One that takes this much processor time or memory is stuck in a loop.
	maxSeedWork, maxSeedBytes = 2 * time.Minute, 2 << 30
	// seedsPerWorker is small, since what a panic leaves waiting is never freed.
	seedsPerWorker = 25
)

// playLiars runs one seed in this process.
func playLiars(t *testing.T, seed uint64, log io.Writer) (o liars.Outcome) {
	dir, err := os.MkdirTemp("/dev/shm", "liars") // the clients sync their files, which is quicker in memory
	if err != nil {
		dir = t.TempDir()
	}
	defer os.RemoveAll(dir)
	defer func() {
		// After a panic or a hang, some goroutines wait for ever. The oracle has judged that already.
		if reason := recover(); reason != nil && !strings.Contains(fmt.Sprint(reason), "blocked goroutines remain") {
			panic(reason)
		}
	}()
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(*testing.T) { liars.Run(liars.NewScenario(seed), dir, log, &o) })
	return o
}

// TestLiarsWorker runs the seeds that it reads from its input, for runLiars.
func TestLiarsWorker(t *testing.T) {
	if os.Getenv("SEALEDSUM_LIARS_WORKER") == "" {
		t.Skip("TestLiars runs this")
	}
	var seedBegan atomic.Int64
	go func() {
		debug.SetTraceback("all")
		debug.SetMemoryLimit(maxSeedBytes / 2)
		for heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}; ; time.Sleep(time.Second) {
			metrics.Read(heap)
			if heap[0].Value.Uint64() > maxSeedBytes || processorTime()-seedBegan.Load() > int64(maxSeedWork) {
				panic("the seed takes too much memory or processor time")
			}
		}
	}()
	for {
		var seed uint64
		if _, err := fmt.Scan(&seed); err != nil {
			return
		}
		seedBegan.Store(processorTime())
		deadlock := time.AfterFunc(15*time.Minute, func() { panic("the seed waits for a lock") })
		fmt.Printf("%s%s\n", outcomePrefix, must.Get(json.Marshal(playLiars(t, seed, nil))))
		deadlock.Stop()
	}
}

// processorTime is what this process has used, in nanoseconds. A busy machine does not change it.
func processorTime() int64 {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// runLiars spreads seeds over processes of a test binary, until judge returns false.
// A process that dies costs only its seed, for which that is the violation.
func runLiars(t *testing.T, binary, bugs string, seeds []uint64, judge func(liars.Outcome) bool) {
	var mu sync.Mutex
	next := func(last *liars.Outcome) (seed uint64, more bool) {
		mu.Lock()
		defer mu.Unlock()
		if last != nil && !judge(*last) {
			seeds = nil
		}
		if len(seeds) == 0 {
			return 0, false
		}
		seed, seeds = seeds[0], seeds[1:]
		return seed, true
	}
	var workers sync.WaitGroup
	for range cmp.Or(*processes, 2) {
		workers.Go(func() {
			for seed, more := next(nil); more; {
				worker := startLiarsWorker(t.Context(), binary, bugs)
				for i, alive := 0, true; i < seedsPerWorker && alive && more; i++ {
					var o liars.Outcome
					o, alive = worker.play(seed)
					seed, more = next(&o)
				}
				worker.close()
			}
		})
	}
	workers.Wait()
}

type liarsWorker struct {
	cmd    *exec.Cmd
	in     io.WriteCloser
	out    *bufio.Reader
	errors bytes.Buffer
}

func startLiarsWorker(ctx context.Context, binary, bugs string) *liarsWorker {
	w := &liarsWorker{cmd: exec.CommandContext(ctx, binary, "-test.run=^TestLiarsWorker$", "-test.timeout=0")}
	bugs = cmp.Or(bugs, os.Getenv(plantedVariable))
	w.cmd.Env = append(w.cmd.Environ(), "SEALEDSUM_LIARS_WORKER=1", plantedVariable+"="+bugs)
	w.cmd.Stderr = &w.errors
	w.in, w.out = must.Get(w.cmd.StdinPipe()), bufio.NewReader(must.Get(w.cmd.StdoutPipe()))
	must.Do(w.cmd.Start())
	return w
}

func (w *liarsWorker) play(seed uint64) (o liars.Outcome, alive bool) {
	fmt.Fprintln(w.in, seed)
	line, _ := w.out.ReadString('\n')
	if encoded, found := strings.CutPrefix(line, outcomePrefix); found && json.Unmarshal([]byte(encoded), &o) == nil {
		return o, true
	}
	w.close()
	reason, _, _ := strings.Cut(w.errors.String(), "\n")
	return liars.Outcome{
		Seed:      seed,
		Violation: fmt.Sprintf("the process died: %s%s\n%.3000s", line, reason, stackAtWork.Find(w.errors.Bytes())),
	}, false
}

// stackAtWork finds the goroutine that had the turn, among all those of a crash.
var stackAtWork = regexp.MustCompile(
	`goroutine [^\n]*\[(run|GC|sync\.[RW]*Mutex)[^\n]*synctest bubble[^\n]*(\n[^\n]+)+`)

func (w *liarsWorker) close() {
	w.in.Close()
	_ = w.cmd.Wait() // what went wrong shows in the outcomes
}

// liarsBinary has no race detector, which cannot know that the goroutines of package liars take turns.
func liarsBinary(t *testing.T) string {
	if !hasRaceDetector() {
		return os.Args[0]
	}
	return must.Get(overlay{}.build(t.Context(), t.TempDir()))
}

func seedsOfLiars(from, count uint64, role string) (seeds []uint64) {
	for seed := from; seed < from+count; seed++ {
		if role == "" || string(liars.NewScenario(seed).Liar) == role {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// TestLiars is a short run by default, and `make simulate` has a long one.
func TestLiars(t *testing.T) {
	counts, fields := map[string]int{}, map[string]bool{}
	runLiars(t, liarsBinary(t), "", seedsOfLiars(*first, *liarSeeds, *liarRole), func(o liars.Outcome) bool {
		role := liars.NewScenario(o.Seed).Liar
		if o.Violation != "" {
			t.Errorf("seed %d, in which a %s lies: %s\n"+
				"to see why: go test ./lab/simulation -v -run TestLiarsReplay -first %d -replay %016x",
				o.Seed, role, o.Violation, o.Seed, o.Trace)
		}
		counts[fmt.Sprintf("seeds in which a %s lies", role)]++
		for kind, n := range o.Counts {
			counts[kind] += n
		}
		maps.Copy(fields, o.Fields)
		return true
	})
	counts["different fields changed"] = len(fields)
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d  %s", counts[kind], kind)
	}
	// A check that never applies checks nothing.
	for _, kind := range []string{
		"checked: an accepted sum", "checked: one bank's secrecy from another", "checked: progress", "field changed",
		"checked: a deletion", "checked: a receipt", "checked: a receipt against its round",
		"checked: a bank's leave to delete",
	} {
		if counts[kind] == 0 && *liarRole == "" && *liarSeeds >= 40 {
			t.Errorf("no run has %q", kind)
		}
	}
}

// TestLiarsWithPlots runs the seeds in which two nodes make up rounds.
func TestLiarsWithPlots(t *testing.T) {
	t.Parallel()
	const madeUp = "a round is made up"
	binary, counts := liarsBinary(t), map[string]int{}
	judge := func(o liars.Outcome) bool {
		if o.Violation != "" {
			t.Errorf("seed %d: %s\nto see why: go test ./lab/simulation -v -run TestLiarsReplay -first %d -replay %016x",
				o.Seed, o.Violation, o.Seed, o.Trace)
		}
		for kind, n := range o.Counts {
			counts[kind] += n
		}
		return true
	}
	from, count := liars.FirstPlotSeed+*first, *liarSeeds/4
	runLiars(t, binary, "", seedsOfLiars(from, count, ""), judge)
	// Only about one seed in fifty gets that far, and any change to the calls makes it another.
	if counts[madeUp] == 0 && *liarSeeds >= 40 {
		runLiars(t, binary, "", seedsOfLiars(from+count, 500, ""), func(o liars.Outcome) bool {
			return judge(o) && counts[madeUp] == 0
		})
	}
	for _, kind := range []string{madeUp, "checked: a header of shares"} {
		if counts[kind] == 0 && *liarSeeds >= 40 {
			t.Errorf("no run has %q", kind)
		}
	}
}

// TestLiarsAmongFive runs the seeds in which a node forges the ledger while one honest node after another is down.
func TestLiarsAmongFive(t *testing.T) {
	t.Parallel()
	seeds, counts := seedsOfLiars(liars.FirstFiveSeed+*first, *liarSeeds/4, ""), map[string]int{}
	runLiars(t, liarsBinary(t), "", seeds, func(o liars.Outcome) bool {
		if o.Violation != "" {
			t.Errorf("seed %d: %s\nto see why: go test ./lab/simulation -v -run TestLiarsReplay -first %d -replay %016x",
				o.Seed, o.Violation, o.Seed, o.Trace)
		}
		for kind, n := range o.Counts {
			counts[kind] += n
		}
		return true
	})
	for _, kind := range []string{"is down", "checked: a receipt against its round"} {
		if t.Logf("%10d  %s", counts[kind], kind); counts[kind] == 0 && *liarSeeds >= 40 {
			t.Errorf("no run has %q", kind)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		if strings.HasPrefix(kind, "excused") {
			t.Logf("%10d  %s", counts[kind], kind)
		}
	}
}

// TestLiarsReplay prints the events of one run.
func TestLiarsReplay(t *testing.T) {
	if *trace == "" {
		t.Skip("give -first and -replay, as a failing seed says")
	}
	fmt.Printf("%+v\n", liars.NewScenario(*first))
	if got := fmt.Sprintf("%016x", playLiars(t, *first, os.Stdout).Trace); got != *trace {
		t.Errorf("this run has trace %s, not %s; replay it with the code and the version of Go that it failed on", got,
			*trace)
	}
}

// TestLiarsSeedsReplay runs seeds in one order and then in the other, so after different seeds.
func TestLiarsSeedsReplay(t *testing.T) {
	t.Parallel()
	binary, seeds, traces := liarsBinary(t), seedsOfLiars(*first, *replays, ""), map[uint64]uint64{}
	for range 2 {
		runLiars(t, binary, "", seeds, func(o liars.Outcome) bool {
			if before, isSecond := traces[o.Seed]; isSecond && before != o.Trace {
				t.Errorf("seed %d had trace %016x, and then %016x", o.Seed, before, o.Trace)
			}
			traces[o.Seed] = o.Trace
			return true
		})
		slices.Reverse(seeds)
	}
}

//go:embed liars/testdata/planted.txtar
var plantedHoles []byte

var holeSeeds = flag.Uint64("holes", 0, "how many seeds TestLiarsFindPlantedHoles may run for each hole")

// TestLiarsFindPlantedHoles runs ordinary seeds until the oracle reports what a hole lets happen. The liars
// know nothing of the hole. To save time it skips the seeds in which another role lies.
func TestLiarsFindPlantedHoles(t *testing.T) {
	sources := withPlanted(t, plantedHoles)
	if *holeSeeds == 0 {
		t.Skip("the patches apply; run `make simulate` to have them found")
	}
	binary := must.Get(sources.build(t.Context(), t.TempDir()))
	for _, c := range []struct{ name, bugs, role, verdict string }{
		{"kept order", "no belief, one node's word", "node", `^exposed: .*said to be abandoned`},
		{"claim out of range", "claim is not read back", "bank", `^a node is blamed|^a round is stopped`},
		{"null order", "null order", "node", `^a client panics`},
		{"endless orders", "pages are checked last", "node", `^a client grows without bound`},
		{"hidden order", "one node ends the chain", "node", `^an order is hidden`},
		{"deleted order", "only vouchers miss an order", "node", `^an order is deleted`},
		{"receipt kept back", "only a receipt counts", "node", `^(signed|summed) twice|^exposed: .*can isolate`},
		{"claim kept for later", "later claims are forgotten", "node", `^signed twice`},
		{"fetched and not loaded", "fetched is trained", "node", `^(signed|summed) twice`},
		{"no nodes", "empty list of nodes", "node", `^a client hangs`},
		{"fingerprints", "banks get fingerprints", "bank", `^exposed: .*was served`},
		{"dropped record", "absence is proof", "node", `^deleted what is needed`},
		{"forged retirement", "retirement is believed", "node", `^deleted what is needed`},
		{"dropped receipt", "nobody is asked, receipts are forgotten", "node", `^a receipt is left out`},
		{"invented receipt", "one node's receipt", "node", `^an invented receipt`},
		{"malformed round", "any shape", "node", `^a node panics`},
		{"made-up round", "masked is enough", "plot", `^another base`},
		{"endless sketches", "any number of sketches", "plot", `^sketched too often`},
		{"old terms", "kept shares fit any terms", "plot", `^other terms`},
		{"two calls at once", "offers are read once", "plot", `^signed twice`},
		{"unclaimed ciphertext", "any ciphertext mends", "plot", `^sent unasked`},
		{"one voucher", "one voucher is enough", "node", `^wrong sum`},
		{"nothing has published", "no belief, believes that there is no round", "node",
			`^exposed: .*\(after [1-9].*that all know`},
	} {
		t.Run(c.name, func(t *testing.T) {
			seeds := seedsOfLiars(*first, *holeSeeds, c.role)
			if c.role == "plot" {
				seeds = seedsOfLiars(liars.FirstPlotSeed+*first, *holeSeeds, "")
			}
			var found []liars.Outcome
			runLiars(t, binary, c.bugs, seeds, func(o liars.Outcome) bool {
				if regexp.MustCompile(c.verdict).MatchString(o.Violation) {
					found = append(found, o)
				}
				return len(found) == 0
			})
			if len(found) == 0 {
				t.Fatalf("none of %d seeds ended in %q", *holeSeeds, c.verdict)
			}
			o := slices.MinFunc(found, func(a, b liars.Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
			t.Logf("seed %d, after %d in which a %s lies: %s", o.Seed, slices.Index(seeds, o.Seed), c.role, o.Violation)
		})
	}
}
