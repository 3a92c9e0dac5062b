package workload

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"
)

// A Site is a zone with some of the cluster's nodes.
type Site struct {
	Name  string `toml:"name"`
	Nodes int    `toml:"nodes"`
}

// LeadersSite stands, in a fault, for the site whose node leads the ledger.
const LeadersSite = "leader"

// A Region is where some of the banks are.
type Region struct {
	Name  string `toml:"name"`
	Count int    `toml:"count"`
	Pick  Pick   `toml:"pick"`
}

// A Path is what lies between two sites, or between a region and a site.
type Path struct {
	Between     Pair    `toml:"between"`
	RoundTripMS float64 `toml:"round_trip_ms"`
	LossPercent float64 `toml:"loss_percent"`
	LinkMBs     float64 `toml:"link_mb_s"` // 0 is unlimited
}

// RoundTrip converts RoundTripMS.
func (p Path) RoundTrip() time.Duration { return Seconds(p.RoundTripMS / 1000).Duration() }

// A Pair names two places, in either order. A checked one has just two names.
type Pair []string

// Joins reports whether the pair is that of two places.
func (p Pair) Joins(a, b string) bool {
	return slices.Equal(p, Pair{a, b}) || slices.Equal(p, Pair{b, a})
}

// Beyond returns the other place of a pair that has the given one, and otherwise "".
func (p Pair) Beyond(place string) string {
	if i := slices.Index(p, place); i >= 0 {
		return p[1-i]
	}
	return ""
}

// IsSite reports whether a site has that name.
func (w *Workload) IsSite(name string) bool {
	return slices.ContainsFunc(w.Sites, func(s Site) bool { return s.Name == name })
}

// JoinsSites reports whether both places are sites.
func (w *Workload) JoinsSites(p Pair) bool { return w.IsSite(p[0]) && w.IsSite(p[1]) }

func (w *Workload) isRegion(name string) bool {
	return slices.ContainsFunc(w.Regions, func(r Region) bool { return r.Name == name })
}

// NodeSites returns the site of each node, or nil if there are no sites. Nodes are dealt to them in turn.
func (w *Workload) NodeSites() (sites []string) {
	for turn := 0; len(w.Sites) > 0 && len(sites) < w.Cluster.Nodes; turn++ {
		for _, site := range w.Sites {
			if turn < site.Nodes {
				sites = append(sites, site.Name)
			}
		}
	}
	return sites
}

// BankRegions returns the region of each bank. Regions pick in file order, as cohorts do.
func (w *Workload) BankRegions() []string {
	regions := make([]string, w.Federation.Banks)
	for i, region := range w.Regions {
		order := slices.DeleteFunc(w.inOrderOf(region.Pick, "region", i), func(bank int) bool { return regions[bank] != "" })
		for _, bank := range order[:region.Count] {
			regions[bank] = region.Name
		}
	}
	return regions
}

// NeedsDistance reports whether the workload can be played only on a network that really has its places.
func (w *Workload) NeedsDistance() bool {
	return len(w.Paths) > 0 || slices.ContainsFunc(w.Faults, func(f Fault) bool {
		return f.Action == Cut || f.Action == Isolate && f.Target == WholeSite
	})
}

// RegionOfShare returns the region of one of several generators, which are dealt to
// the regions in turn. It is "" if there are none, or too few generators for that.
func (w *Workload) RegionOfShare(index, of int) string {
	if len(w.Regions) == 0 || of < len(w.Regions) {
		return ""
	}
	return w.Regions[index%len(w.Regions)].Name
}

// BanksOfShare returns a generator's banks, in order. Those of a region are dealt to its generators in turn.
func (w *Workload) BanksOfShare(index, of int) (banks []int) {
	own, regions := w.RegionOfShare(index, of), w.BankRegions()
	var generators []int
	for i := range of {
		if w.RegionOfShare(i, of) == own {
			generators = append(generators, i)
		}
	}
	dealt := 0
	for bank, region := range regions {
		if own != "" && region != own {
			continue
		}
		if generators[dealt%len(generators)] == index {
			banks = append(banks, bank)
		}
		dealt++
	}
	return banks
}

// A place's name is a zone's, and a word in the lines that announce faults.
var placeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

const mostNodes = 10_000

func (w *Workload) checkPlaces(p *problems) {
	taken := map[string]bool{}
	checkName := func(where, name string) {
		p.need(placeName.MatchString(name), "%sname = %q: use letters, digits, '.', '_' and '-'", where, name)
		p.need(!taken[name], "%sname = %q: another site or region has that name", where, name)
		taken[name] = true
	}
	nodes, banks := 0, 0
	for i, site := range w.Sites {
		where := fmt.Sprintf("site %d: ", i+1)
		checkName(where, site.Name)
		p.need(site.Name != LeadersSite, "%sname = %q: in a fault that means the leader's site", where, site.Name)
		p.need(site.Nodes >= 1 && site.Nodes <= mostNodes, "%snodes must be from 1 to %d", where, mostNodes)
		nodes += site.Nodes
	}
	p.need(len(w.Sites) == 0 || nodes == w.Cluster.Nodes, "the sites have %d nodes: leave cluster.nodes out", nodes)
	for i, region := range w.Regions {
		where := fmt.Sprintf("region %d: ", i+1)
		checkName(where, region.Name)
		p.need(region.Count >= 1 && region.Count <= w.Federation.Banks,
			"%scount must be from 1 to the number of banks", where)
		oneOf(p, where+"pick", region.Pick, Random, Heaviest, Lightest)
		banks += region.Count
	}
	p.need(len(w.Regions) == 0 || banks == w.Federation.Banks,
		"the regions' counts add up to %d, but there are %d banks", banks, w.Federation.Banks)
	for i, path := range w.Paths {
		path.check(p, fmt.Sprintf("path %d: ", i+1), w, w.Paths[:i])
	}
}

func (path Path) check(p *problems, where string, w *Workload, earlier []Path) {
	const longestMS = 60_000
	path.Between.check(p, where, w)
	isSame := func(other Path) bool {
		return len(other.Between) == 2 && path.Between.Joins(other.Between[0], other.Between[1])
	}
	p.need(!slices.ContainsFunc(earlier, isSame), "%sbetween = %q: an earlier path joins those", where, path.Between)
	p.need(within(path.RoundTripMS, 0, longestMS), "%sround_trip_ms must be from 0 to %d", where, longestMS)
	p.need(path.LossPercent >= 0 && path.LossPercent < 100, "%sloss_percent must be at least 0, and below 100", where)
	p.need(path.LinkMBs == 0 || within(path.LinkMBs, 1e-3, math.MaxFloat32),
		"%slink_mb_s must be 0, which is unlimited, or at least 0.001", where)
}

func (pair Pair) check(p *problems, where string, w *Workload) {
	if len(pair) != 2 || pair[0] == pair[1] {
		p.need(false, "%sbetween = %q: name two different places", where, pair)
		return
	}
	for _, name := range pair {
		p.need(w.IsSite(name) || w.isRegion(name), "%sbetween: there is no site or region %q", where, name)
	}
	p.need(!w.isRegion(pair[0]) || !w.isRegion(pair[1]),
		"%sbetween = %q: banks do not call each other, so one must be a site", where, pair)
}
