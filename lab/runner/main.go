// Runner runs this project's tests, in Go and in Python, from one queue. Start it with .ci/test.
//
// It builds and installs everything first, and asks the test programs which tests they have. Then it runs
// those, quick ones and then the longest first, each with a share of the cores and, where it may, a network of its own. A test that was
// listed and gives no verdict has failed, and no test is tried twice. journal/one-queue.md has the reasons.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const usage = `usage: [taskset -c CORES] .ci/test [flags] WHAT...

WHAT is a pattern of Go packages, such as ./client or ./lab/..., or a file or folder in python/tests.
python/tests alone means the core's tests, so name python/tests/frameworks too if you want those.

`

// confinedArgument makes this program the parent of one job.
const confinedArgument = "-confined"

// As in the Makefile, variables can name other programs.
var goProgram, makeProgram = cmp.Or(os.Getenv("GO"), "go"), cmp.Or(os.Getenv("MAKE"), "make")

// A runner holds what the command line asked for. It works in the root of the checkout.
type runner struct {
	packages, python []string       // what to test
	pattern          *regexp.Regexp // chooses among the tests of those
	race, short      bool
	before, beside   []string // targets of make, which count as tests
	allowedSkips     string   // a file; without one, any test may skip
	logs, scratch    string   // absolute paths
	memory           string   // where temporary files go, if not to the usual place
	out              io.Writer
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == confinedArgument {
		os.Exit(runConfined(os.Args[2:]))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := parseFlags().run(ctx)
	if err == nil {
		return
	}
	if !errors.Is(err, errFailed) {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(1)
}

func parseFlags() *runner {
	r := &runner{pattern: regexp.MustCompile(""), out: os.Stdout}
	flag.TextVar(r.pattern, "run", r.pattern, "run only the tests whose names match this `expression`")
	flag.BoolVar(&r.race, "race", false, "build the Go tests and their programs with the race detector")
	flag.BoolVar(&r.short, "short", false, "skip the long Go tests")
	before := flag.String("before", "", "also make these `targets`, while the tests are built")
	beside := flag.String("beside", "", "also make these `targets`, while the tests run")
	flag.StringVar(&r.allowedSkips, "skips", "", "fail a test that skips for a reason that this `file` lacks")
	flag.StringVar(&r.logs, "logs", "bin/logs/"+time.Now().Format("0102-150405"), "keep the logs in this `folder`")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	if flag.NArg() == 0 {
		flag.Usage()
		os.Exit(2)
	}
	r.before, r.beside = strings.Fields(*before), strings.Fields(*beside)
	for _, what := range flag.Args() {
		if within(filepath.Clean(what), pythonTests) {
			r.python = append(r.python, filepath.Clean(what))
		} else {
			r.packages = append(r.packages, what)
		}
	}
	return r
}

func (r *runner) run(ctx context.Context) (err error) {
	report, err := newReport(r.out, r.allowedSkips)
	if err != nil {
		return err
	}
	known, err := readTimings(timingsFile)
	if err != nil {
		return err
	}
	if r.logs, err = filepath.Abs(r.logs); err != nil {
		return err
	}
	if err := os.MkdirAll(r.logs, 0o755); err != nil {
		return err
	}
	r.memory = memoryFolder()
	if r.scratch, err = os.MkdirTemp(r.memory, "tests"); err != nil {
		return err
	}
	defer os.RemoveAll(r.scratch)
	fmt.Fprintf(r.out, "Building. The logs go to %s\n", r.logs)
	jobs := r.prepare(ctx, report, known)

	cores, apart := allowedCores(), mayHaveOwnNetwork()
	report.begin(jobs, len(cores), apart)
	schedule(jobs, cores, func(j *job, cores []int) {
		if o := r.execute(ctx, j, cores, apart && !j.needsNetwork); ctx.Err() == nil {
			report.add(j, o)
		}
	})
	report.addError("writing the timings", writeTimings(filepath.Join(r.logs, "timings"), jobs))
	if ctx.Err() != nil {
		return errors.New("the tests were interrupted")
	}
	return report.end(r.logs)
}

// prepare does all that compiles or downloads, side by side, and returns the jobs for the queue.
// What fails here is reported as a failed test, and everything else still runs.
func (r *runner) prepare(ctx context.Context, report *report, known timings) []*job {
	var early errgroup.Group
	runEarly := func(j *job) {
		early.Go(func() error {
			report.add(j, r.execute(ctx, j, allowedCores(), false))
			return nil
		})
	}
	for _, target := range r.before {
		runEarly(makeJob(target))
	}
	var inGo, inPython []*job
	early.Go(func() (err error) {
		inPython, err = r.pythonJobs(ctx, known)
		report.addError("collecting the Python tests", err)
		return nil
	})
	all, err := r.goJobs(ctx)
	report.addError("building the Go tests", err)
	for _, j := range all {
		if strings.HasPrefix(j.tests[0], prebuildPrefix) {
			runEarly(j)
		} else {
			inGo = append(inGo, j)
		}
	}
	_ = early.Wait() // the report has the errors

	jobs := slices.Concat(inGo, inPython)
	for _, target := range r.beside {
		j := makeJob(target)
		// The package must not be installed again under the tests that use it.
		for _, suite := range r.pythonSuites() {
			j.command = append(j.command, "--old-file="+suite.install)
		}
		jobs = append(jobs, j)
	}
	for _, j := range jobs {
		j.expected = known.of(j)
	}
	return jobs
}

// makeJob returns a job that passes if make succeeds.
func makeJob(target string) *job {
	return &job{
		name: "make " + target, tests: []string{target}, needsNetwork: true, needsDisk: true,
		command: []string{makeProgram, "--no-print-directory", target},
		read:    func(string) ([]result, error) { return []result{{test: target, verdict: passed}}, nil },
	}
}

// output runs a command to its end and returns what it printed. An error has all its output.
func output(cmd *exec.Cmd) (string, error) {
	var complaints strings.Builder
	cmd.Stderr = &complaints
	printed, err := cmd.Output()
	if err != nil {
		return string(printed), fmt.Errorf("%.200s: %w\n%s%s", cmd, err, lastLines(string(printed)), &complaints)
	}
	return string(printed), nil
}

// eachSideBySide calls f for each item, as many at once as there are cores, and returns all the errors.
func eachSideBySide[T any](items []T, f func(int, T) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	failures := make([]error, len(items))
	for i, item := range items {
		group.Go(func() error {
			failures[i] = f(i, item)
			return nil
		})
	}
	return errors.Join(append(failures, group.Wait())...)
}

func within(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }
