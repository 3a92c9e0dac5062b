package bench

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const threeSites = `
[[site]]
name = "a"
nodes = 1
[[site]]
name = "b"
nodes = 1
[[site]]
name = "c"
nodes = 1
`

func hasMatch(lines []string, pattern string) bool {
	return slices.ContainsFunc(lines, regexp.MustCompile(pattern).MatchString)
}

// The record is that of a real run with a fault. Each case changes it, or the limits that it is judged by.
func TestLimitsAndPathsAreJudged(t *testing.T) {
	t.Parallel()
	w := parse(t, 1, 3, 2, 600, threeSites+
		"[[fault]]\nat = 'publish'\naction = 'pause'\ntarget = 'site'\nsite = 'b'\nfor_s = 0.1")
	good := play(t, w, ownOptions(t))
	report := pass(t, w, good)
	if !slices.Equal(report.Faults[0].Nodes, []string{"node-2"}) || !hasMatch(report.Notes, "sites were only zones") {
		t.Errorf("the fault was %+v, and the notes are %q", report.Faults, report.Notes)
	}
	wait := workload.Seconds(report.Rounds[0].AddedWaitS.P99)
	path := func(roundTripMS float64, measured time.Duration, lost int64) func(*workload.Workload, *Record) {
		return func(w *workload.Workload, r *Record) {
			w.Paths = []workload.Path{{Between: workload.Pair{"a", "b"}, RoundTripMS: roundTripMS, LossPercent: 1}}
			r.Cluster.RoundTrips = []RoundTrip{{0, w.Paths[0].RoundTrip()}, {0, measured}}
			r.Cluster.PathCounts = []wan.Count{{Packets: 100_000, Lost: lost}}
		}
	}
	leaveOut := func(limit *int) func(*workload.Workload, *Record) {
		return func(w *workload.Workload, r *Record) {
			w.Limits.LeftOut, w.Federation.Deadline = limit, 5 // which leaves no bank 10 s to spare
			history.First(r.Cluster.Rounds[0].Events, func(e history.Event) bool { return e.Contents != nil }).
				Contents.Digests = nil
		}
	}
	for i, c := range []struct {
		want   string
		change func(*workload.Workload, *Record)
	}{
		{"", func(w *workload.Workload, _ *Record) { w.Limits.AddedWait = []workload.Seconds{wait, 0} }},
		{"p99 added wait", func(w *workload.Workload, _ *Record) { w.Limits.AddedWait = []workload.Seconds{wait * 0.99} }},
		{"", leaveOut(nil)},
		{"", leaveOut(new(3))},
		{"3 banks .* were left out, and the limit is 0", leaveOut(new(0))},
		{"", path(50, 59*time.Millisecond, 1000)},
		{"", path(1, 2900*time.Microsecond, 1000)},
		{"took 61.0 ms, where it should take 50", path(50, 61*time.Millisecond, 1000)},
		{"took 39.0 ms", path(50, 39*time.Millisecond, 1000)},
		{"could not be measured", path(50, 0, 1000)},
		{"0 of 100000 packets were lost", path(50, 50*time.Millisecond, 0)},
	} {
		changed, records := *w, []*Record{}
		must.Do(json.Unmarshal(must.Get(json.Marshal(good)), &records))
		c.change(&changed, records[0])
		records[0].Workload = digestOf(&changed)
		got := slices.DeleteFunc(must.Get(Judge(&changed, records)).Violations, func(v string) bool {
			return !strings.HasPrefix(v, "limits: ") && !strings.HasPrefix(v, "paths: ")
		})
		if (c.want == "") != (len(got) == 0) || c.want != "" && !hasMatch(got, c.want) {
			t.Errorf("case %d: got %q, want %q", i, got, c.want)
		}
	}
}

func TestPathsAreNeverLeftOutSilently(t *testing.T) {
	for _, rest := range []string{
		"[[path]]\nbetween = ['a', 'b']\nloss_percent = 1.0",
		"[[fault]]\nat = 'close'\naction = 'cut'\nbetween = ['a', 'b']",
		"[[fault]]\nat = 'close'\naction = 'isolate'\ntarget = 'site'\nsite = 'a'",
	} {
		_, err := Run(t.Context(), parse(t, 1, 3, 3, 600, threeSites+rest), Options{})
		if err == nil || !strings.Contains(err.Error(), "need network namespaces") {
			t.Errorf("%q: got %v", rest, err)
		}
	}
}

func TestRealBanks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rest string
		real int
	}{
		"beside others":     {"[limits]\nreal_banks = 1\n[weights]\nkind = 'zipf'\nmax = 99\nvary = 2.0", 1},
		"only, and holders": {"holders = 4\n[limits]\nreal_banks = 3", 3},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && c.real > 1 {
				t.Skip("long: starts a cluster with holders")
			}
			t.Parallel()
			w := parse(t, 2, 3, 3, 600, c.rest)
			records := play(t, w, ownOptions(t))
			for i, r := range pass(t, w, records).Rounds {
				if len(r.RealBanks) != c.real || r.BanksIn != 3 || len(r.SlowestReaders) != cmp.Or(3-c.real, 3) {
					t.Fatalf("%+v", r)
				}
				b := r.RealBanks[0]
				if min(b.RoundTimeS, b.ReceiptWaitS, b.Submit.PeakRSSMB, b.Fetch.PeakRSSMB) <= 0 {
					t.Errorf("%+v", b)
				}
				if history.First(records[0].Rounds[i].Events, func(e history.Event) bool {
					return e.Op == history.Fetch && string(e.Bank) == b.Bank && e.Outcome == history.OK
				}) == nil {
					t.Errorf("the file of %s was not checked", b.Bank)
				}
			}
		})
	}
}
