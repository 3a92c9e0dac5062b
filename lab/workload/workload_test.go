package workload

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const base = "seed = 7\nrounds = 2\n[federation]\nbanks = 100\n" +
	"quorum = 80\nparameters = 1000\nbound = 8\ndeadline_s = 30\n"

func parse(t testing.TB, extra string) *Workload {
	t.Helper()
	w, err := Parse([]byte(base + extra))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestShippedWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../workloads/*.toml")
	if len(paths) == 0 {
		t.Fatal("no workloads found")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestRefusals(t *testing.T) {
	const fault = "[[fault]]\naction = 'kill'\n"
	for extra, want := range map[string]string{
		"colour = 1":                                                 "unknown key federation.colour",
		"profile = 'tiny'":                                           "federation.profile",
		"[cluster]\nnodes = 2":                                       "cluster.nodes",
		"[weights]\nkind = 'flat'":                                   "weights.kind",
		"[weights]\nmax = 0":                                         "weights.max",
		"[values]\nscale = nan":                                      "values.scale",
		"[values]\nkind = 'constant'\nscale = 9":                     "values.scale",
		"[arrival]\nwindow_s = -1":                                   "window_s",
		"[[group]]\ncount = 1\nbehaviour = 'rude'":                   "behaviour",
		"[[group]]\ncount = 1\nbehaviour = 'slow'\nspeed = 1":        "unknown key",
		"[[group]]\ncount = 1\nbehaviour = 'stall'\nfraction = 2":    "fraction",
		"[[group]]\ncount = 1\nbehaviour = 'slow'\nrounds = [0]":     "round 0",
		strings.Repeat("[[group]]\ncount=60\nbehaviour='slow'\n", 2): "do not overlap",
		fault:                                     "fault 1: at",
		fault + "at = 'bytes:50'":                 "bytes:50%",
		fault + "at = 'bytes:101%'":               "bytes:50%",
		fault + "at = 'close:1'":                  "close or publish",
		fault + "at = 'close'\ntarget = 'nobody'": "target",
		"[[fault]]\nat = 'close'\naction = 'wipe'\ntarget = 'all'": "nothing could survive",
	} {
		if _, err := Parse([]byte(base + extra)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", extra, err, want)
		}
	}
}

func TestFaults(t *testing.T) {
	w := parse(t, "[[fault]]\nat = 'bytes:50%'\naction = 'kill'\nfor_s = 20\nrounds = [2]\n"+
		"[[fault]]\nat = 'time:12.5'\naction = 'pause'\ntarget = 'all'\ncount = 99\n")
	first, second := w.Faults[0], w.Faults[1]
	if first.At != (Trigger{Kind: AtBytes, Fraction: 0.5}) ||
		*first.For != 20 || first.Rounds.Has(1) || !first.Rounds.Has(2) {
		t.Errorf("first fault: %+v", first)
	}
	if second.String() != "pause all at time:12.5" || second.For != nil || !second.Rounds.Has(1) {
		t.Errorf("second fault: %+v", second)
	}
}

func TestWeights(t *testing.T) {
	for kind, want := range map[string][3]uint64{
		"equal": {1000, 1000, 1000}, "zipf": {1000, 250, 1}, "one-giant": {1000, 1, 1},
	} {
		weights := parse(t, "[weights]\nmax = 1000\nskew = 2\nkind = '"+kind+"'").BankWeights()
		slices.Sort(weights)
		if got := [3]uint64{weights[99], weights[98], weights[0]}; got != want {
			t.Errorf("%s: heaviest, second and lightest are %v, want %v", kind, got, want)
		}
	}
}

func TestGroupsAreDrawnInOrder(t *testing.T) {
	w := parse(t, `[weights]
kind = "zipf"
max = 1_000_000
[arrival]
window_s = 10
link_mb_s = 50
[[group]]
count = 1
pick = "heaviest"
behaviour = "absent"
rounds = [2]
[[group]]
count = 1
pick = "heaviest"
behaviour = "late"
delay_s = 2
[[group]]
count = 1
pick = "lightest"
behaviour = "poll"
[[group]]
count = 97
behaviour = "slow"
link_mb_s = 0.5
`)
	weights, first := w.BankWeights(), w.Parts(1)
	for bank, p := range w.Parts(2) {
		var ok bool
		switch weights[bank] {
		case 1_000_000:
			ok = p.Behaviour == Absent && first[bank].Behaviour == Ordinary
		case 500_000:
			ok = p.Behaviour == Late && p.Start == 32*time.Second
		case 10_000:
			ok = p.Behaviour == Poll
		default:
			ok = p.Behaviour == Slow && p.Start == 0 && p.Up == 0.5e6 && p.Down == 50e6
		}
		if !ok {
			t.Errorf("bank of weight %d: %+v", weights[bank], p)
		}
	}
}

func TestArrivals(t *testing.T) {
	for kind, crowded := range map[string]time.Duration{"front": 0, "back": 4} {
		var fifths [5]int
		for _, p := range parse(t, "[arrival]\nwindow_s = 50\nkind = '"+kind+"'").Parts(1) {
			fifths[p.Start/(10*time.Second)]++
		}
		if fifths[crowded] != 80 {
			t.Errorf("%s: banks by fifth of the window: %v", kind, fifths)
		}
	}
}

func values(u Update, first, n int) []float32 {
	v := make([]float32, n)
	u.Fill(v, first)
	return v
}

func TestValuesFollowTheirDistribution(t *testing.T) {
	// The share of values beyond 1, 3 and 7.9 in size, from the closed forms.
	for kind, want := range map[string][3]float64{"gaussian": {0.3173, 0.0027, 0}, "student-t": {0.3910, 0.0577, 0.0042}} {
		const n = 1_000_000
		v := values(parse(t, "[values]\nscale = 1\nkind = '"+kind+"'").Update(1, 0, 0), 0, n)
		if slices.Max(v) > 8 || slices.Min(v) < -8 {
			t.Errorf("%s: not clipped", kind)
		}
		for i, size := range []float64{1, 3, 7.9} {
			beyond := 0.0
			for _, x := range v {
				if math.Abs(float64(x)) > size {
					beyond += 1.0 / n
				}
			}
			if math.Abs(beyond-want[i]) > 4*math.Sqrt(want[i]/n)+1e-4 {
				t.Errorf("%s: %.4f of the values are beyond %g, want %.4f", kind, beyond, size, want[i])
			}
		}
	}
}

func TestValuesAreFixedByTheSeed(t *testing.T) {
	w := parse(t, "")
	v := values(w.Update(1, 5, 0), 0, 100)
	if !slices.Equal(v[37:], values(parse(t, "").Update(1, 5, 0), 37, 63)) {
		t.Error("a range differs from the whole")
	}
	for _, other := range []Update{w.Update(2, 5, 0), w.Update(1, 6, 0), w.Update(1, 5, 1)} {
		if slices.Equal(v, values(other, 0, 100)) {
			t.Error("two updates are the same")
		}
	}
	w.Values.Kind, w.Federation.Bound = AtBound, 0.1 // which float32 would round up
	v = values(w.Update(1, 5, 0), 0, 100)
	top := slices.Max(v)
	if !slices.Equal(v, values(w.Update(1, 6, 0), 0, 100)) || float64(top) > 0.1 || slices.Min(v) != -top {
		t.Errorf("at-bound: %v", v)
	}
}

func BenchmarkStudentT(b *testing.B) {
	u, v := parse(b, "[values]\nkind = 'student-t'").Update(1, 0, 0), make([]float32, 5_000_000)
	for b.Loop() {
		u.Fill(v, 0)
	}
}

func TestWeightsVaryWithinTheirRanges(t *testing.T) {
	w := parse(t, "[weights]\nmax = 1001\nvary = 4.0")
	if least := w.LeastWeights()[0]; least != 251 {
		t.Errorf("the least weight is %d, want 251", least)
	}
	weights := w.WeightsIn(1)
	if slices.Min(weights) < 251 || slices.Max(weights) > 1001 || slices.Equal(weights, w.WeightsIn(2)) {
		t.Errorf("the weights are %v, and then %v", weights, w.WeightsIn(2))
	}
	if w := parse(t, "[weights]\nmax = 1001"); !slices.Equal(w.WeightsIn(1), w.BankWeights()) {
		t.Error("weights vary without being asked to")
	}
}
