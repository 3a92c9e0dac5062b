// Package bench runs a workload against a cluster, measures it and checks it.
//
// Synthetic banks use the real client. A generator plays a share of them and
// writes down what they saw. Generator 0 also holds the coordinator, which acts
// as the cluster's operator: it opens the rounds, keeps the generators in step,
// sets off the faults and audits each sum. Judge then works out the report from
// the records alone. A run on one machine is the same thing with one generator.
//
// docs/workloads.md defines the measurements and the checks.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Options say where and how a workload is run.
type Options struct {
	// Kits is the folder of a deal whose cluster is running. Without it, the
	// run starts a cluster of its own.
	Kits string
	// Dir is where that cluster keeps its data, in a folder that is removed
	// afterwards unless Keep is set. The default is a temporary folder.
	Dir  string
	Keep bool
	// Cluster says how its nodes are run.
	Cluster devcluster.Options

	// Share is this generator's part of the banks; the default is all.
	Share Share
	// Coordinator is the host:port at which generator 0 listens.
	Coordinator string
	// Stalled is how many stalled connections all generators add together.
	Stalled int
	// Floor also measures the floor, after the last round. A running cluster
	// needs a floor server on each node's host, at FloorPort.
	Floor     bool
	FloorPort int
	// Log takes a line for each step of the run. It may be nil.
	Log io.Writer
}

// A run is one process's part in running a workload.
type run struct {
	Options
	w *workload.Workload
	// fail ends the run.
	fail  context.CancelCauseFunc
	logMu sync.Mutex
}

// Run plays a workload, or a share of it. Generator 0 returns the records of
// all generators, its own first, and any other only its own. An error means that
// the run could not be carried out; whether it passed is for Judge to say.
func Run(ctx context.Context, w *workload.Workload, options Options) ([]*Record, error) {
	r := &run{Options: options, w: w}
	r.Share.Of = max(r.Share.Of, 1)
	switch {
	case r.Share.Of > w.Federation.Banks:
		return nil, fmt.Errorf("%d banks cannot be shared among %d generators: use fewer", w.Federation.Banks, r.Share.Of)
	case r.Share.Of > 1 && (r.Kits == "" || r.Coordinator == ""):
		return nil, errors.New("several generators need a running cluster and a place to meet: give --kits and --coordinator")
	}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	var records []*Record
	var err error
	if r.Share.Index == 0 {
		records, err = r.lead(ctx)
	} else {
		records, err = r.follow(ctx)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return records, err
}

func (r *run) follow(ctx context.Context) ([]*Record, error) {
	g, err := newGenerator(r, newVisitor(r.Coordinator, r.Share))
	if err != nil {
		return nil, err
	}
	record, err := g.generate(ctx)
	return []*Record{record}, err
}

func (r *run) lead(ctx context.Context) (records []*Record, err error) {
	var own *ownCluster
	if r.Kits == "" {
		if own, err = startOwn(ctx, r); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, own.close()) }()
		r.Kits = own.Dir
	}
	c, err := newCoordinator(r, own)
	if err != nil {
		return nil, err
	}
	if r.Coordinator != "" {
		stop, err := c.hub.serve(r.Coordinator, c.board)
		if err != nil {
			return nil, err
		}
		defer stop()
		defer c.board.close()
	}
	g, err := newGenerator(r, seat{c.hub, 0})
	if err != nil {
		return nil, err
	}
	var generating sync.WaitGroup
	defer generating.Wait()
	generating.Go(func() {
		if _, err := g.generate(ctx); err != nil {
			r.fail(err)
		}
	})
	if records, err = c.coordinate(ctx); err != nil {
		r.fail(err)
	}
	return records, err
}

func (r *run) logf(format string, args ...any) {
	if r.Log != nil {
		r.logMu.Lock()
		defer r.logMu.Unlock()
		fmt.Fprintf(r.Log, format+"\n", args...)
	}
}

func digestOf(w *workload.Workload) round.Hash {
	text, _ := json.Marshal(w) // a checked workload always encodes
	return round.HashOf(text)
}
