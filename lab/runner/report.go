package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// shownLines is how much of a failed job's log is printed. Its file has all of it.
const shownLines = 400

// errFailed ends a run whose report has already said what failed.
var errFailed = errors.New("some tests failed")

// A report prints each failure at once, and a summary at the end.
type report struct {
	out          io.Writer
	allowedSkips *regexp.Regexp

	mu              sync.Mutex
	began, lastNote time.Time
	waiting         []*job
	counts          map[verdict]int
	longSkips       int
	skips, failures []string
}

// newReport takes the file of the skips that are allowed, or "" to allow all.
func newReport(out io.Writer, skipsFile string) (*report, error) {
	var allowed []string
	if skipsFile != "" {
		text, err := os.ReadFile(skipsFile)
		if err != nil {
			return nil, err
		}
		allowed = append(regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(string(text), -1), "^$")
	}
	skips, err := regexp.Compile(strings.Join(allowed, "|"))
	return &report{out: out, allowedSkips: skips, began: time.Now(), counts: map[verdict]int{}}, err
}

func (r *report) elapsed() time.Duration { return time.Since(r.began).Round(time.Second) }

func (r *report) begin(jobs []*job, cores int, ownNetworks bool) {
	r.waiting, r.lastNote = inOrder(jobs), time.Now()
	tests, network := 0, "all on the machine's network"
	for _, j := range jobs {
		tests += len(j.tests)
	}
	if ownNetworks {
		network = "each on a network of its own"
	}
	fmt.Fprintf(r.out, "%v: running %d tests on %d cores, in %d processes, %s.\n",
		r.elapsed(), tests, cores, len(jobs), network)
}

// addError counts a step that the tests need as a failed test, if it has failed.
func (r *report) addError(step string, err error) {
	if err == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.out, "\n%v: %s failed.\n%v\n", r.elapsed(), step, err)
	r.counts[failed]++
	r.failures = append(r.failures, "FAILED  "+step)
}

func (r *report) add(j *job, o outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	failuresBefore := len(r.failures)
	for _, found := range o.results {
		place := strings.TrimSuffix(j.name, " "+j.tests[0])
		line := fmt.Sprintf("%s %s: %s", place, found.test, found.reason)
		if found.verdict == skipped && !r.allowedSkips.MatchString(line) {
			found.verdict, line = failed, line+" (this skip is not among those that are expected)"
		}
		r.counts[found.verdict]++
		switch {
		case found.verdict == failed:
			r.failures = append(r.failures, "FAILED  "+strings.TrimSuffix(line, ": "))
		case found.verdict == skipped && strings.HasPrefix(found.reason, "long: "):
			r.longSkips++
		case found.verdict == skipped:
			r.skips = append(r.skips, "skipped "+line)
		}
	}
	if len(r.failures) > failuresBefore {
		log, _ := os.ReadFile(o.log) // if there is none, the summary says why
		fmt.Fprintf(r.out, "\n%v: %s failed. Its log is %s\n%s\n", r.elapsed(), j, o.log, lastLines(string(log)))
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(other *job) bool { return other == j })
	if len(r.waiting) > 0 && time.Since(r.lastNote) > time.Minute {
		r.lastNote = time.Now()
		fmt.Fprintf(r.out, "%v: %d processes to go, such as %s. %d failures so far.\n",
			r.elapsed(), len(r.waiting), r.waiting[0], len(r.failures))
	}
}

// end prints the summary. It returns errFailed if a test failed, or if there was none.
func (r *report) end(logs string) error {
	fmt.Fprintf(r.out, "\nSummary, after %v. The logs are in %s\n", r.elapsed(), logs)
	slices.Sort(r.skips)
	slices.Sort(r.failures)
	if r.longSkips > 0 {
		r.skips = append(r.skips, fmt.Sprintf("skipped %d long tests, which `make test-long` runs", r.longSkips))
	}
	for _, line := range slices.Concat(r.skips, r.failures) {
		fmt.Fprintln(r.out, line)
	}
	if expected := r.counts[failedAsExpected]; expected > 0 {
		fmt.Fprintf(r.out, "%d of the tests that passed show an open bug or a limit, and fail as expected.\n", expected)
	}
	if len(r.counts) == 0 {
		fmt.Fprintln(r.out, "No test was chosen.")
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n",
		r.counts[passed]+r.counts[failedAsExpected], r.counts[failed], r.counts[skipped])
	if r.counts[failed] > 0 || len(r.counts) == 0 {
		return errFailed
	}
	return nil
}

// lastLines returns the end of a log. The indent keeps its verdicts from being read as the runner's.
func lastLines(log string) string {
	lines := strings.Split(strings.TrimSpace(strings.ReplaceAll(log, "\x16", "")), "\n")
	return "| " + strings.Join(lines[max(len(lines)-shownLines, 0):], "\n| ") + "\n"
}
