package bench

// In an enclosure, each node, each region and each real bank is a host of package wan. This process carries their
// packets, and is the operator, with no distance to any. Each region's generator is a process of its own.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// GeneratorCommand is the argument after "bench" with which this program must call [Generate].
const GeneratorCommand = "generator"

// A spread is the network of a run in an enclosure.
type spread struct {
	*wan.Network
	w        *workload.Workload
	operator *wan.Host
	// generators has one host for each region, and realBanks the namespace of each real bank.
	generators []*wan.Host
	realBanks  map[int]string
	// counted and cpu are as they were when the traffic was last taken.
	counted wan.Totals
	cpu     time.Duration
}

func newSpread(w *workload.Workload, mtu int) (_ *spread, err error) {
	wan.GoFirst()
	var paths []wan.Path
	for _, p := range w.Paths {
		paths = append(paths, wan.Path{
			Between: [2]string(p.Between), RoundTrip: p.RoundTrip(),
			Loss: p.LossPercent / 100, BytesPerSecond: p.LinkMBs * workload.MB,
		})
	}
	s := &spread{Network: wan.New(mtu, uint64(w.Seed), paths...), w: w, realBanks: map[int]string{}}
	if err := s.addHosts(); err != nil {
		s.Close()
		return nil, fmt.Errorf("%w: run as root, or against a running cluster with --kits", err)
	}
	return s, nil
}

func (s *spread) addHosts() (err error) {
	s.operator, err = s.AddSelf("the operator")
	if err != nil {
		return err
	}
	count := max(len(s.w.Regions), 1)
	for i := range count {
		host, err := s.Add(fmt.Sprint("generator ", i), s.w.RegionOfShare(i, count))
		if err != nil {
			return err
		}
		s.generators = append(s.generators, host)
	}
	regions := s.w.BankRegions()
	for _, bank := range s.w.RealBanks() {
		host, err := s.Add(devcluster.BankName(bank), regions[bank])
		if err != nil {
			return err
		}
		s.Limit(host, s.w.Arrival.LinkMBs*workload.MB)
		s.realBanks[bank] = host.Namespace()
	}
	return nil
}

// An assignment is what a generator's process reads on its standard input.
type assignment struct {
	Workload               *workload.Workload
	Kits, Dir, Coordinator string
	Share                  Share
	Stalled                int
	RealBanks              map[int]string
}

// generateInRegions runs a generator in each region, until all are done.
func (r *run) generateInRegions(ctx context.Context, s *spread) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for i, host := range s.generators {
		all.Go(func() error {
			input, _ := json.Marshal(assignment{ // plain data always encodes
				r.w, r.Kits, r.Enclosure, r.Coordinator, Share{i, len(s.generators)}, r.Stalled, s.realBanks,
			})
			var complaint bytes.Buffer
			cmd := exec.CommandContext(ctx, self, "bench", GeneratorCommand)
			cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), logWriter{r}, &complaint
			wait, err := wan.Start(host.Namespace(), cmd)
			if err == nil {
				err = wait()
			}
			if err != nil {
				return fmt.Errorf("%s: %w: %s", host.Name, err, bytes.TrimSpace(complaint.Bytes()))
			}
			return nil
		})
	}
	return all.Wait()
}

type logWriter struct{ *run }

func (l logWriter) Write(lines []byte) (int, error) {
	l.logf("%s", strings.TrimSuffix(string(lines), "\n"))
	return len(lines), nil
}

// Generate is the process of one region's generator.
func Generate(ctx context.Context, input io.Reader, log io.Writer) error {
	var a assignment
	if err := json.NewDecoder(input).Decode(&a); err != nil || a.Workload == nil {
		return fmt.Errorf("only 'sealedsum bench' itself runs this command (%v)", err)
	}
	r := &run{w: a.Workload, realBanks: a.RealBanks, Options: Options{
		Kits: a.Kits, Dir: a.Dir, Coordinator: a.Coordinator, Share: a.Share, Stalled: a.Stalled, Log: log,
	}}
	_, err := r.carryOut(ctx, r.generate)
	return err
}

// measureSites times the paths between sites. The generators time their own.
func (s *spread) measureSites(ctx context.Context) (trips []RoundTrip) {
	in := func(site string) *wan.Host { return s.Host(func(h *wan.Host) bool { return h.Place == site }) }
	for i, p := range s.w.Paths {
		if s.w.JoinsSites(p.Between) {
			trips = append(trips, RoundTrip{i, leastRoundTrip(ctx, p, func(ctx context.Context) (time.Duration, error) {
				return in(p.Between[0]).RoundTrip(ctx, in(p.Between[1]))
			})})
		}
	}
	return trips
}

// Carried is what a run's own network did from one round's opening to the next.
type Carried struct {
	// Bytes and Packets are between any two hosts, and SiteBytes between two sites. They include IP's headers.
	Bytes     int64 `json:"bytes"`
	Packets   int64 `json:"packets"`
	SiteBytes int64 `json:"site_bytes"`
	// PathBytes has those of each of the workload's paths, both ways together.
	PathBytes []int64 `json:"path_bytes,omitempty"`
	// LateMS is by how much a delayed packet was late on average, each way, and
	// Missed how many were dropped because they were not taken up in time.
	LateMS float64 `json:"late_ms"`
	Missed int64   `json:"missed_packets"`
	// CPUS is that of the process that carries them, which is also the operator.
	CPUS float64 `json:"cpu_s"`
}

// take returns what has been carried since it was last called.
func (s *spread) take() *Carried {
	now, before, cpu := s.Totals(), s.counted, actor.CPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	c := &Carried{
		LateMS: milliseconds(now.Late-before.Late) / float64(cmp.Or(now.Delayed-before.Delayed, 1)),
		Missed: now.Missed - before.Missed, CPUS: (cpu - s.cpu).Seconds(),
	}
	for way, count := range now.Ways {
		bytes := count.Bytes - before.Ways[way].Bytes
		c.Bytes, c.Packets = c.Bytes+bytes, c.Packets+count.Packets-before.Ways[way].Packets
		if way.From != way.To && s.w.JoinsSites(workload.Pair{way.From, way.To}) {
			c.SiteBytes += bytes
		}
	}
	earlier := s.pathCounts(before)
	for i, count := range s.pathCounts(now) {
		c.PathBytes = append(c.PathBytes, count.Bytes-earlier[i].Bytes)
	}
	s.counted, s.cpu = now, cpu
	return c
}

// pathCounts returns what each of the workload's paths has carried, both ways together.
func (s *spread) pathCounts(totals wan.Totals) (counts []wan.Count) {
	ways := totals.Ways
	for _, p := range s.w.Paths {
		a, b := p.Between[0], p.Between[1]
		there, back := ways[wan.Way{From: a, To: b}], ways[wan.Way{From: b, To: a}]
		counts = append(counts, wan.Count{
			Bytes: there.Bytes + back.Bytes, Packets: there.Packets + back.Packets, Lost: there.Lost + back.Lost,
		})
	}
	return counts
}
