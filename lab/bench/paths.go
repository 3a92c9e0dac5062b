package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A RoundTrip is one measurement of the workload's path with the given index. Least is 0 if nothing answered.
type RoundTrip struct {
	Path  int           `json:"path"`
	Least time.Duration `json:"least_ns"`
}

// PathReport is what became of one of the workload's paths.
type PathReport struct {
	Between     workload.Pair `json:"between"`
	RoundTripMS float64       `json:"round_trip_ms"`
	// MeasuredMS is the measurement that was furthest off, or 0 if there was none.
	MeasuredMS float64 `json:"measured_ms"`
	// These are for both ways together, and known only on the run's own network.
	Bytes   int64 `json:"bytes,omitempty"`
	Packets int64 `json:"packets,omitempty"`
	Lost    int64 `json:"lost_packets,omitempty"`
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// isOff reports whether a round trip differs from the path's by more than 20% and 2 ms.
func isOff(p workload.Path, measuredMS float64) bool {
	return math.Abs(measuredMS-p.RoundTripMS) > max(0.2*p.RoundTripMS, 2)
}

// leastRoundTrip returns the least of some probes, or 0 if none was answered.
// A busy machine can only add to them, so it goes on for a while if they are too long.
func leastRoundTrip(
	ctx context.Context, p workload.Path, probe func(context.Context) (time.Duration, error),
) (least time.Duration) {
	const fewest, patience = 4, 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience+2*fewest*p.RoundTrip())
	defer cancel()
	isTooLong := func() bool { return least > p.RoundTrip() && isOff(p, milliseconds(least)) }
	for answers := 0; ctx.Err() == nil && (answers < fewest || isTooLong()); time.Sleep(tick) {
		took, err := probe(ctx)
		if err != nil {
			continue
		}
		answers++
		if answers == 1 || took < least {
			least = took
		}
	}
	return least
}

// A prober calls the nodes from a generator's region, on connections of its own.
type prober struct {
	cluster *remote.Cluster
	w       *workload.Workload
	region  string
	sites   map[round.NodeName]string
}

func (p *prober) ping(ctx context.Context, node round.NodeName) (time.Duration, error) {
	began := time.Now()
	err := p.cluster.Conn(node).Call(ctx, http.MethodGet, api.PingPath, nil, nil)
	return time.Since(began), err
}

// atEachNode returns the times, other than 0, that measure gives for the nodes of a site.
func (p *prober) atEachNode(site string, measure func(round.NodeName) time.Duration) (times []time.Duration) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for node, its := range p.sites {
		if its != site {
			continue
		}
		all.Go(func() {
			if took := measure(node); took > 0 {
				mu.Lock()
				defer mu.Unlock()
				times = append(times, took)
			}
		})
	}
	all.Wait()
	return times
}

// measure times the region's paths, at every node that answers.
func (p *prober) measure(ctx context.Context) (trips []RoundTrip) {
	defer p.cluster.CloseIdle()
	for i, path := range p.w.Paths {
		site := path.Between.Beyond(p.region)
		if site == "" {
			continue
		}
		times := p.atEachNode(site, func(node round.NodeName) time.Duration {
			return leastRoundTrip(ctx, path, func(ctx context.Context) (time.Duration, error) { return p.ping(ctx, node) })
		})
		if len(times) == 0 {
			times = []time.Duration{0}
		}
		trips = append(trips, RoundTrip{i, slices.Min(times)}, RoundTrip{i, slices.Max(times)})
	}
	return trips
}

// findCuts returns those of round n's cuts of the region beyond which no node answers.
func (p *prober) findCuts(ctx context.Context, n int) (cuts []workload.Pair) {
	const silence = 2 * time.Second
	for _, f := range p.w.Faults {
		site := f.Between.Beyond(p.region)
		if site == "" || !f.Rounds.Has(n) {
			continue
		}
		answers := p.atEachNode(site, func(node round.NodeName) time.Duration {
			ctx, cancel := context.WithTimeout(ctx, silence)
			defer cancel()
			if took, err := p.ping(ctx, node); err == nil {
				return took
			}
			return 0
		})
		if len(answers) == 0 {
			cuts = append(cuts, f.Between)
		}
	}
	return cuts
}

// judgePaths holds the network to the workload's paths.
func (r *Report) judgePaths(w *workload.Workload, records []*Record) {
	cluster := records[0].Cluster
	trips := slices.Clone(cluster.RoundTrips)
	for _, record := range records {
		for _, played := range record.Rounds {
			trips = append(trips, played.RoundTrips...)
		}
	}
	for i, p := range w.Paths {
		path := PathReport{Between: p.Between, RoundTripMS: p.RoundTripMS}
		fail := func(format string, args ...any) {
			r.Violations = append(r.Violations,
				fmt.Sprintf("paths: between %s and %s, %s", p.Between[0], p.Between[1], fmt.Sprintf(format, args...)))
		}
		if worst, ok := furthestOff(trips, i, p); ok {
			r.Applied["paths"]++
			path.MeasuredMS = milliseconds(worst)
			if worst == 0 {
				fail("nothing answered, so the round trip could not be measured")
			} else if isOff(p, path.MeasuredMS) {
				fail("a round trip took %.1f ms, where it should take %g", path.MeasuredMS, p.RoundTripMS)
			}
		} else if cluster.IsOwn {
			fail("the round trip was not measured")
		}
		if i < len(cluster.PathCounts) {
			count := cluster.PathCounts[i]
			path.Bytes, path.Packets, path.Lost = count.Bytes, count.Packets, count.Lost
			// Chance alone is beyond this in less than one run of a million.
			due := float64(count.Packets) * p.LossPercent / 100
			if math.Abs(float64(count.Lost)-due) > 6*math.Sqrt(due)+6 {
				fail("%d of %d packets were lost, where %g%% should be", count.Lost, count.Packets, p.LossPercent)
			}
		}
		r.Paths = append(r.Paths, path)
	}
	if len(w.Paths) > 0 && !cluster.IsOwn {
		r.Notes = append(r.Notes, "the paths came from outside: the generators measured their own round trips, "+
			"but not those between sites, nor any path's loss, speed or bytes")
	}
}

func furthestOff(trips []RoundTrip, index int, p workload.Path) (worst time.Duration, ok bool) {
	for _, trip := range trips {
		if trip.Path != index {
			continue
		}
		if trip.Least == 0 {
			return 0, true
		}
		if !ok || (trip.Least-p.RoundTrip()).Abs() > (worst-p.RoundTrip()).Abs() {
			worst, ok = trip.Least, true
		}
	}
	return worst, ok
}

// Steps is how long the median bank took for each step of its submit.
type Steps struct {
	Key float64 `json:"key"`
	// Upload is from there until one node had signed the receipt, less the time on the bank's link.
	Upload  float64 `json:"upload"`
	Confirm float64 `json:"confirm"`
	Tidy    float64 `json:"tidy"`
}

// SiteTrips gives two waits in round trips between sites. They are counts only if nothing else takes time.
type SiteTrips struct {
	Submit float64 `json:"submit"`
	Close  float64 `json:"close"`
}

// measureSteps leaves out the real banks, whose steps cannot be seen.
func (m *mergedRound) measureSteps(r *RoundReport, lines []Timeline) {
	var senders []Timeline
	for _, line := range lines {
		if line.Behaviour == workload.Ordinary && line.ConfirmedS > 0 {
			senders = append(senders, line)
		}
	}
	median := func(time func(Timeline) float64) float64 { spread, _ := rank(senders, time); return spread.P50 }
	onLink := transfer(r.UpdateBytes, m.w.Arrival.LinkMBs*workload.MB)
	r.SubmitStepsS = Steps{
		Key:     median(func(l Timeline) float64 { return l.KeyS - l.StartS }),
		Upload:  median(func(l Timeline) float64 { return l.FiledS - l.KeyS - onLink }),
		Confirm: median(func(l Timeline) float64 { return l.ConfirmedS - l.FiledS }),
		Tidy:    median(func(l Timeline) float64 { return l.ReceiptS - l.ConfirmedS }),
	}
}

// measureDistance fills in what the places cost, once the waits are known.
func (m *mergedRound) measureDistance(r *RoundReport) {
	var sumMS, paths float64
	for _, p := range m.w.Paths {
		if m.w.JoinsSites(p.Between) {
			sumMS, paths = sumMS+p.RoundTripMS, paths+1
		}
	}
	if sumMS > 0 && r.Published {
		mean := sumMS / paths / 1000
		r.SiteRoundTrips = &SiteTrips{Submit: r.ReceiptWaitS.P50 / mean, Close: r.CloseToPublishS / mean}
	}
	r.Carried = m.Carried
	if r.Carried == nil {
		return
	}
	var uploaded int64
	for _, t := range m.traffic {
		uploaded += min(t.AckedBytes, r.UpdateBytes)
	}
	if uploaded > 0 {
		r.SiteBytesPerByte = float64(r.Carried.SiteBytes) / float64(uploaded)
	}
	if slices.ContainsFunc(m.w.Paths, func(p workload.Path) bool {
		return p.RoundTripMS > 0 && isOff(p, p.RoundTripMS+2*r.Carried.LateMS)
	}) {
		m.note("packets were %.1f ms late on average, so the paths were longer than they should be: "+
			"the machine was too busy", r.Carried.LateMS)
	}
	if r.Carried.Missed > 0 {
		m.note("%d packets were lost that no path should lose: the machine was too busy", r.Carried.Missed)
	}
}
