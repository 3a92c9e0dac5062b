// Package floor is the yardstick for speed: what the machines can do when they
// only move the bytes of a round.
//
// Every bank sends the same pieces to the same replicas as in a real round. A
// replica copies its piece to the other two, and all three write and fsync it.
// Then every bank reads the aggregate at once. It is plain TCP: no TLS, no
// hashing, no arithmetic and no ledger.
package floor

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// A bank has up to maxWindow requests under way, as the real client usually does, but
	// fewer where there are so many banks that more would only queue.
	minWindow, maxWindow = 2, 12
	requestsPerServer    = 64
	clearTimeout         = time.Minute
)

// DefaultPort is where a floor server listens beside its node.
const DefaultPort = 7399

// Shard is what moves for one shard.
type Shard struct {
	// Replicas are the addresses of three floor servers.
	Replicas       [round.Replicas]string
	PieceBytes     int
	AggregateBytes int
}

// Job is one generator's part in measuring the floor.
type Job struct {
	// Name tells this measurement from others. All its generators give the same.
	Name   string
	Shards []Shard
	// This generator plays Banks of AllBanks. It waits for those that play the
	// rest, so each of them gets the figures of the whole.
	Banks, AllBanks int
	// Passes is how often the upload is timed in each way of writing; the default
	// is once. A virtual disk can take most of one pass in a burst.
	Passes int
}

// Result is the floor.
type Result struct {
	// IngestMBs is the better of BufferedMBs and DirectMBs. Like a real round's,
	// it counts each byte once, though three copies are written.
	IngestMBs float64 `json:"ingest_mb_s"`
	// BufferedMBs and DirectMBs are the medians of their passes: of two, the faster.
	BufferedMBs       float64   `json:"buffered_mb_s"`
	DirectMBs         float64   `json:"direct_mb_s"`
	BufferedPassesMBs []float64 `json:"buffered_passes_mb_s"`
	DirectPassesMBs   []float64 `json:"direct_passes_mb_s"`
	// DownloadS is the time until every bank holds the aggregate.
	DownloadS float64 `json:"download_s"`
}

type runner struct {
	Job
	servers  []string
	conns    pool
	payload  []byte
	meetings int
}

// Measure uploads through the page cache and around it in turn, and then
// downloads. It deletes what it wrote after each pass.
func Measure(ctx context.Context, job Job) (Result, error) {
	r := &runner{Job: job}
	defer r.conns.close()
	var updateBytes, largest int
	for _, s := range job.Shards {
		r.servers = append(r.servers, s.Replicas[:]...)
		updateBytes, largest = updateBytes+s.PieceBytes, max(largest, s.PieceBytes)
	}
	slices.Sort(r.servers)
	r.servers = slices.Compact(r.servers)
	r.payload = make([]byte, largest)
	rand.Read(r.payload) // some disks compress

	var result Result
	for range max(job.Passes, 1) {
		for i, rates := range []*[]float64{&result.BufferedPassesMBs, &result.DirectPassesMBs} {
			took, err := r.pass(ctx, func(ctx context.Context, s Shard, turn int) error { return r.upload(ctx, s, turn, i == 1) })
			if err := errors.Join(err, r.clear(ctx)); err != nil {
				return Result{}, err
			}
			*rates = append(*rates, float64(updateBytes)*float64(job.AllBanks)/1e6/took.Seconds())
		}
	}
	result.BufferedMBs, result.DirectMBs = median(result.BufferedPassesMBs), median(result.DirectPassesMBs)
	result.IngestMBs = max(result.BufferedMBs, result.DirectMBs)
	took, err := r.pass(ctx, r.download)
	result.DownloadS = took.Seconds()
	return result, err
}

// median takes the higher of two middle rates, so as not to flatter what is compared with it.
func median(rates []float64) float64 {
	return slices.Sorted(slices.Values(rates))[len(rates)/2]
}

// pass makes every bank visit every shard, and returns the time from when all
// generators were ready until all were done.
func (r *runner) pass(ctx context.Context, visit func(ctx context.Context, s Shard, turn int) error) (time.Duration, error) {
	if err := r.meet(ctx); err != nil {
		return 0, err
	}
	start := time.Now()
	window := min(max(requestsPerServer*len(r.servers)/r.AllBanks, minWindow), maxWindow)
	group, visiting := errgroup.WithContext(ctx)
	for bank := range r.Banks {
		for lane := range window {
			group.Go(func() error {
				for i := lane; i < len(r.Shards); i += window {
					// Each bank starts somewhere else.
					if err := visit(visiting, r.Shards[(i+bank*len(r.Shards)/r.Banks)%len(r.Shards)], bank%round.Replicas); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	err := r.meet(ctx)
	return time.Since(start), err
}

func (r *runner) upload(ctx context.Context, s Shard, turn int, direct bool) error {
	put := request{Do: doPut, Bytes: s.PieceBytes, Direct: direct, CopyTo: slices.Concat(s.Replicas[:turn], s.Replicas[turn+1:])}
	return r.conns.call(ctx, s.Replicas[turn], put, r.payload[:s.PieceBytes], nil)
}

func (r *runner) download(ctx context.Context, s Shard, turn int) error {
	return r.conns.call(ctx, s.Replicas[turn], request{Do: doGet, Bytes: s.AggregateBytes}, nil, func(from io.Reader) error {
		buf := getBuffer(min(s.AggregateBytes, chunkBytes))
		defer buffers.Put(buf)
		for left := s.AggregateBytes; left > 0; left -= chunkBytes {
			if _, err := io.ReadFull(from, (*buf)[:min(left, chunkBytes)]); err != nil {
				return err
			}
		}
		return nil
	})
}

// meet waits until every generator has come this far. It needs no clocks.
func (r *runner) meet(ctx context.Context) error {
	r.meetings++
	meeting := request{Do: doMeet, Meeting: fmt.Sprint(r.Name, " ", r.meetings), Banks: r.Banks, AllBanks: r.AllBanks}
	return r.conns.call(ctx, r.servers[0], meeting, nil, nil)
}

// clear deletes the servers' data, even if the pass was cancelled.
func (r *runner) clear(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clearTimeout)
	defer cancel()
	var group errgroup.Group
	for _, server := range r.servers {
		group.Go(func() error { return r.conns.call(ctx, server, request{Do: doClear}, nil, nil) })
	}
	return group.Wait()
}
