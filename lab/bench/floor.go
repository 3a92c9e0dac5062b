package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/floor"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// maxFloorPasses is enough to outvote one odd pass. A workload with fewer rounds gets one for each.
const maxFloorPasses = 3

// FloorReport compares the rounds with the floor. Each ratio is that of the
// worst round, and 1 means as fast as the floor.
type FloorReport struct {
	floor.Result
	// IngestRatio says something only if the banks start at once on unlimited links.
	IngestRatio float64 `json:"ingest_ratio"`
	// DownloadRatio is the floor's download time, or the link's if that is longer,
	// over the time from the first manifest to the last bank's last byte.
	DownloadRatio float64 `json:"download_ratio"`
}

// measureFloor runs after the last round, so that it cannot disturb one. It
// tells the other generators what to send, or that there is no floor to measure.
func (c *coordinator) measureFloor(ctx context.Context) error {
	if _, err := collect[any](ctx, c.hub, stepFloor, 0); err != nil {
		return err
	}
	if !c.Floor || len(c.cluster.Rounds[0].Placement) == 0 {
		c.hub.answer(stepFloor, 0, nil)
		return nil
	}
	// The disks may not have room for the last round's pieces too.
	c.monitor.until(ctx, maxRetireWait, func(s *api.Status) bool { return s.Phase != round.Published })
	servers, stop, err := c.floorServers()
	if err != nil {
		return err
	}
	job := c.floorJob(servers)
	c.hub.answer(stepFloor, 0, job)
	c.logf("measuring the floor")
	result, err := floor.Measure(ctx, c.shareOf(job))
	if err = errors.Join(err, stop()); err != nil {
		// The rounds' figures are still worth having.
		c.cluster.Violations = append(c.cluster.Violations, fmt.Sprintf("the floor could not be measured: %v", err))
		return nil
	}
	c.cluster.Floor = &result
	return nil
}

// floorServers returns the address of the floor server beside each node.
func (c *coordinator) floorServers() (servers map[round.NodeName]string, stop func() error, err error) {
	servers = map[round.NodeName]string{}
	if c.own == nil {
		for _, n := range c.nodes {
			u, err := url.Parse(n.URL)
			if err != nil {
				return nil, nil, err
			}
			servers[round.NodeName(n.Name)] = net.JoinHostPort(u.Hostname(), strconv.Itoa(c.FloorPort))
		}
		return servers, func() error { return nil }, nil
	}
	var dirs []string
	for _, n := range c.own.Nodes() {
		dirs = append(dirs, n.Dir)
	}
	addresses, stop, err := floor.ServeLocally(dirs)
	for i, address := range addresses {
		servers[round.NodeName(c.own.Nodes()[i].Name)] = address
	}
	return servers, stop, err
}

// floorJob has the sizes and the placement of the first round.
func (c *coordinator) floorJob(servers map[round.NodeName]string) floor.Job {
	first := c.cluster.Rounds[0]
	job := floor.Job{Name: c.cluster.Began.String(), AllBanks: c.w.Federation.Banks, Passes: min(c.w.Rounds, maxFloorPasses)}
	for shard, replicas := range first.Placement {
		count := round.SpanOf(shard, len(first.Placement), c.params.Ciphertexts()).Count
		s := floor.Shard{PieceBytes: round.HeaderBytes + count*c.params.UploadBytes(), AggregateBytes: count * c.params.ShrunkBytes()}
		for i, name := range replicas {
			s.Replicas[i] = servers[name]
		}
		job.Shards = append(job.Shards, s)
	}
	return job
}

func (r *run) shareOf(job floor.Job) floor.Job {
	job.Banks = round.SpanOf(r.Share.Index, r.Share.Of, job.AllBanks).Count
	return job
}

// playFloor sends this generator's share. The coordinator sends generator 0's,
// and has the figures.
func (g *generator) playFloor(ctx context.Context) error {
	var job *floor.Job
	if err := g.meet(ctx, stepFloor, 0, nil, &job); err != nil || job == nil || g.Share.Index == 0 {
		return err
	}
	if _, err := floor.Measure(ctx, g.shareOf(*job)); err != nil {
		g.logf("the floor could not be measured: %v", err)
	}
	return nil
}

// compareWithFloor returns nil if the floor was not measured.
func compareWithFloor(w *workload.Workload, result *floor.Result, rounds []RoundReport) *FloorReport {
	if result == nil {
		return nil
	}
	report := &FloorReport{Result: *result}
	lower := func(worst *float64, ratio float64) {
		if *worst == 0 || ratio < *worst {
			*worst = ratio
		}
	}
	for _, r := range rounds {
		if took := r.RoundTimeS.Max - r.CloseS - r.CloseToPublishS; r.Published && took > 0 {
			lower(&report.IngestRatio, r.IngestMBS/result.IngestMBs)
			lower(&report.DownloadRatio, max(result.DownloadS, transfer(r.AggregateBytes, w.Arrival.LinkMBs*workload.MB))/took)
		}
	}
	return report
}

func (f *FloorReport) print(w io.Writer) {
	fmt.Fprintf(w, "Floor: ingest %.1f MB/s (passes: %.0f buffered, %.0f direct), download %.3f s. The worst round reached %.0f%% and %.0f%% of those speeds.\n",
		f.IngestMBs, f.BufferedPassesMBs, f.DirectPassesMBs, f.DownloadS, 100*f.IngestRatio, 100*f.DownloadRatio)
}
