package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == confinedArgument {
		main()
	}
	os.Exit(m.Run())
}

// runSample runs tests of testdata/sample.txtar, and returns the report.
func runSample(t *testing.T, r *runner) (string, error) {
	t.Helper()
	dir, out := t.TempDir(), &strings.Builder{}
	must.Do(txtar.Write(must.Get(txtar.ParseFile("testdata/sample.txtar")), dir))
	t.Chdir(dir)
	r.out, r.logs = out, "logs"
	if r.pattern == nil {
		r.pattern = regexp.MustCompile("")
	}
	err := r.run(t.Context())
	return out.String(), err
}

func mustSay(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%q is missing from:\n%s", phrase, lastLines(text))
		}
	}
}

func TestEveryKindOfTestRunsWithOrWithoutATiming(t *testing.T) {
	report, err := runSample(t, &runner{packages: []string{"./sound"}, before: []string{"sound"}, allowedSkips: "skips"})
	if err != nil || !strings.HasSuffix(report, "\n9 passed, 0 failed, 1 skipped\n") {
		t.Errorf("%v\n%s", err, lastLines(report))
	}
	mustSay(t, report, "skipped ./sound TestSkips: as expected", "1 of the tests that passed show an open bug")
	mustSay(t, string(must.Get(os.ReadFile("logs/sound/TestTimed.log"))), "kept in the log")
	if took := must.Get(readTimings("logs/timings")); len(took) != 6 {
		t.Errorf("the timings are %v", took)
	}
}

func TestEveryKindOfFailureIsReportedAndStopsNothingElse(t *testing.T) {
	report, err := runSample(t, &runner{
		packages: []string{"./unsound", "./unbuilt"}, beside: []string{"unsound"}, allowedSkips: "skips",
	})
	if err != errFailed || !strings.HasSuffix(report, "\n1 passed, 8 failed, 0 skipped\n") {
		t.Errorf("%v\n%s", err, lastLines(report))
	}
	mustSay(t, report,
		"FAILED  ./unsound TestFails: the reason", "| --- FAIL: TestFails",
		"FAILED  ./unsound TestExitsQuietly: it gave no verdict",
		"FAILED  ./unsound TestFailsAfterItsVerdict: its process failed",
		"FAILED  ./unsound TestSkipsInside/inner: unheard of (this skip is not among",
		"FAILED  ./unsound FuzzBadSeed/seed#0",
		"FAILED  building the Go tests", "undefined: nothing",
		"FAILED  make unsound")
}

func TestAListedTestThatNeverRunsFails(t *testing.T) {
	report, err := runSample(t, &runner{packages: []string{"./evasive"}})
	if err != errFailed {
		t.Errorf("the run ended with %v", err)
	}
	mustSay(t, report, "FAILED  ./evasive TestNeverRuns: it gave no verdict")
}

func TestAPatternThatChoosesNothingFails(t *testing.T) {
	report, err := runSample(t, &runner{packages: []string{"./sound"}, pattern: regexp.MustCompile("Misspelt")})
	if err != errFailed {
		t.Errorf("the run ended with %v", err)
	}
	mustSay(t, report, "No test was chosen.")
}

func TestQuickTestsGoAheadOfTheLongest(t *testing.T) {
	middling, quick, long := &job{expected: timing{30, 30}}, &job{expected: timing{2, 1}}, &job{expected: timing{300, 30}}
	if got := inOrder([]*job{middling, quick, long}); !slices.Equal(got, []*job{quick, long, middling}) {
		t.Errorf("the order was %v, %v, %v", got[0].expected, got[1].expected, got[2].expected)
	}
}

func TestTheQueueStartsTheLongestFirstAndBooksNoMoreThanItHas(t *testing.T) {
	var jobs []*job
	for i := range 20 {
		seconds := float64(10 + i*7%20)
		jobs = append(jobs, &job{expected: timing{seconds, seconds}})
	}
	var order []float64
	schedule(jobs, []int{5}, func(j *job, _ []int) { order = append(order, -j.expected.seconds) })
	if len(order) != len(jobs) || !slices.IsSorted(order) {
		t.Errorf("on one core, the order was %v", order)
	}

	// The first sixteen wait for each other, so they must run at once, and no other may join them.
	sixteen := []int{8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23}
	var mu sync.Mutex
	var full sync.WaitGroup
	full.Add(16)
	started, running, onCore := 0, 0, map[int]int{}
	schedule(jobs, sixteen, func(_ *job, cores []int) {
		mu.Lock()
		started, running = started+1, running+1
		if running > 16 || len(cores) != leastWidth {
			t.Errorf("%d jobs run at once, and one has the cores %v", running, cores)
		}
		if started <= 16 {
			for _, core := range cores {
				onCore[core]++
			}
			full.Done()
		}
		mu.Unlock()
		full.Wait()
		mu.Lock()
		running--
		mu.Unlock()
	})
	for _, core := range sixteen {
		if onCore[core] != leastWidth {
			t.Errorf("the first jobs are spread unevenly: %v", onCore)
		}
	}
}

func TestAJobThatWantsMoreThanTheMachineStillRuns(t *testing.T) {
	var got []int
	schedule([]*job{{expected: timing{1, 30}}}, []int{0, 1}, func(_ *job, cores []int) { got = cores })
	if !slices.Equal(got, []int{0, 1}) {
		t.Errorf("it ran on %v", got)
	}
}

func TestThePartsOfAPythonFileHaveEachTestOnce(t *testing.T) {
	tests := strings.Fields("a b[1] b[2] c d")
	var dealt []string
	for _, j := range (&runner{}).divide(pythonSuite{}, "test_x.py", tests, 3) {
		dealt = append(dealt, j.tests...)
		mustSay(t, strings.Join(j.command, " "), "test_x.py::"+strings.Join(j.tests, " test_x.py::"))
	}
	if slices.Sort(dealt); !slices.Equal(dealt, tests) {
		t.Errorf("the parts have %v", dealt)
	}
}

// pytest wrote testdata/verdicts.xml.
func TestPytestsVerdictsAreRead(t *testing.T) {
	results := must.Get(readJUnit(filepath.Join("testdata", "verdicts.xml"), "python/tests/test_sample.py"))
	want := []result{
		{"test_passes[a::b <c>]", passed, ""}, {"test_fails", failed, ""}, {"test_skips", skipped, "no reason"},
		{"test_open_bug", failedAsExpected, ""}, {"test_mended_bug", failed, ""}, {"test_bad_teardown", failed, ""},
		{"TestClass::test_passes", passed, ""}, {"test_lost", failed, "it gave no verdict (<nil>)"},
	}
	if got := judge([]string{"test_fails", "test_lost"}, results, nil); !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}
