package workload

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const places = `
[[site]]
name = "a"
nodes = 3
[[site]]
name = "b"
nodes = 1
[[site]]
name = "c"
nodes = 2
[[region]]
name = "east"
count = 10
pick = "heaviest"
[[region]]
name = "west"
count = 90
`

func TestRefusalsOfPlacesAndLimits(t *testing.T) {
	const path, fault = places + "[[path]]\n", places + "[[fault]]\nat = 'close'\n"
	const ab = path + "between = ['a', 'b']\n"
	for _, c := range [][2]string{
		{"differences = true\nholders = 4\nnorm_limit = 9", "have no screen"},
		{"step_bound = 0.5", "models of differences"},
		{"bits = 8", "models of differences"},
		{"[cluster]\nnodes = 0", "cluster.nodes"},
		{"[cluster]\nnodes = 5" + places, "leave cluster.nodes out"},
		{"[[site]]\nname = 'a'\nnodes = 2", "at least 3"},
		{"[[site]]\nname = 'a'\nnodes = 3\nzone = 1", "unknown key site.zone"},
		{"[[site]]\nnodes = 3", `site 1: name = ""`},
		{"[[site]]\nname = 'leader'\nnodes = 3", "the leader's site"},
		{places + "[[site]]\nname = 'd'", "site 4: nodes"},
		{places + "[[site]]\nname = 'west'\nnodes = 1", `name = "west": another`},
		{"[[region]]\nname = 'r'\ncount = 99", "add up to 99"},
		{"[[region]]\nname = 'r'\ncount = 100\npick = 'best'", `pick = "best"`},
		{path + "between = ['a']", "two different places"},
		{path + "between = ['a', 'a']", "two different places"},
		{path + "between = ['a', 'north']", `no site or region "north"`},
		{path + "between = ['east', 'west']", "one must be a site"},
		{ab + "[[path]]\nbetween = ['b', 'a']", "an earlier path"},
		{ab + "round_trip_ms = -1", "round_trip_ms"},
		{ab + "loss_percent = 100.0", "loss_percent"},
		{ab + "link_mb_s = nan", "link_mb_s"},
		{ab + "jitter_ms = 1", "unknown key path.jitter_ms"},
		{"[limits]\nadded_wait_s = []", "added_wait_s"},
		{"[limits]\nadded_wait_s = [5, -1]", "added_wait_s has -1"},
		{"[limits]\nleft_out = -1", "left_out"},
		{"[limits]\nreal_banks = 100\n[[group]]\ncount = 1\nbehaviour = 'slow'", "real_banks must be from 0 to 99"},
		{"[limits]\nround_time_s = 1", "unknown key limits.round_time_s"},
		{fault + "action = 'kill'\ntarget = 'site'", `site = ""`},
		{fault + "action = 'kill'\ntarget = 'site'\nsite = 'east'", `site = "east"`},
		{fault + "action = 'kill'\nsite = 'a'", "site goes only with"},
		{fault + "action = 'kill'\ncpu_share = 0.5", "cpu_share goes only with"},
		{fault + "action = 'kill'\nbetween = ['a', 'b']", "between goes only with"},
		{fault + "action = 'starve'", "needs a cpu_share"},
		{fault + "action = 'starve'\ncpu_share = 1.5", "needs a cpu_share"},
		{fault + "action = 'cut'", "two different places"},
		{fault + "action = 'cut'\nbetween = ['a', 'b']\ntarget = 'leader'", "takes no target"},
		{"[[fault]]\nat = 'close'\naction = 'kill'\ntarget = 'site'\nsite = 'leader'", "needs [[site]]"},
		{"[[site]]\nname = 'a'\nnodes = 3\n[[fault]]\nat = 'close'\naction = 'wipe'\ntarget = 'site'\nsite = 'a'",
			"nothing could survive"},
	} {
		if _, err := Parse([]byte(base + c[0])); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%q: got %v, want an error with %q", c[0], err, c[1])
		}
	}
}

func TestNodesAreDealtToSitesInTurn(t *testing.T) {
	w := parse(t, places+"[[path]]\nbetween = ['a', 'east']\nround_trip_ms = 30")
	if got := strings.Join(w.NodeSites(), ""); got != "abcaca" || w.Cluster.Nodes != 6 {
		t.Errorf("%d nodes, in %s", w.Cluster.Nodes, got)
	}
	if got := w.Paths[0].RoundTrip(); got != 30*time.Millisecond {
		t.Errorf("the round trip is %v", got)
	}
}

func TestEachGeneratorHasBanksOfOneRegion(t *testing.T) {
	w := parse(t, places)
	regions := w.BankRegions()
	for _, bank := range w.byRank()[:10] {
		if regions[bank] != "east" {
			t.Errorf("the heavy bank %d is in %s", bank, regions[bank])
		}
	}
	for of, sizes := range map[int][]int{1: {100}, 2: {10, 90}, 5: {4, 45, 3, 45, 3}} {
		var all []int
		for i, size := range sizes {
			banks, region := w.BanksOfShare(i, of), w.RegionOfShare(i, of)
			if len(banks) != size || of > 1 && slices.ContainsFunc(banks, func(b int) bool { return regions[b] != region }) {
				t.Errorf("share %d/%d, of %q, has %v", i, of, region, banks)
			}
			all = append(all, banks...)
		}
		if len(slices.Compact(slices.Sorted(slices.Values(all)))) != 100 {
			t.Errorf("%d generators do not have every bank", of)
		}
	}
	if got := parse(t, "").BanksOfShare(3, 30); !slices.Equal(got, []int{3, 33, 63, 93}) {
		t.Errorf("with no regions, share 3/30 has %v", got)
	}
}

func TestRegionsAreDrawnApartFromCohorts(t *testing.T) {
	const cohort = "[[group]]\ncount = 50\nbehaviour = 'slow'\n"
	w := parse(t, cohort+"[[region]]\nname = 'x'\ncount = 50\n[[region]]\nname = 'y'\ncount = 50")
	if !slices.Equal(w.Parts(1), parse(t, cohort).Parts(1)) {
		t.Error("the regions changed the cohorts")
	}
	both := 0
	for bank, region := range w.BankRegions() {
		if region == "x" && w.Parts(1)[bank].Behaviour == Slow {
			both++
		}
	}
	if both < 15 || both > 35 {
		t.Errorf("%d of the 50 slow banks are in the first region", both)
	}
}

func TestLimits(t *testing.T) {
	w := parse(t, "[limits]\nadded_wait_s = [5, 10]\nreal_banks = 2\n"+
		"[[group]]\ncount = 1\npick = 'heaviest'\nbehaviour = 'slow'")
	for n, want := range map[int]Seconds{1: 5, 2: 10, 9: 10} {
		if got, ok := w.Limits.AddedWaitIn(n); !ok || got != want {
			t.Errorf("round %d has the limit %g", n, got)
		}
	}
	if got := w.RealBanks(); !slices.Equal(got, w.byRank()[1:3]) {
		t.Errorf("the real banks are %v", got)
	}
}
