package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// retainRounds keeps the disks flat from round to round.
const retainRounds = 2

// FederationOf returns the settings under which a workload can be run.
func FederationOf(w *workload.Workload) dealer.Federation {
	f := w.Federation
	if f.Holders == 0 {
		f.NormLimit = 0
	}
	return dealer.Federation{
		Name: "bench", Model: model.Flat(f.ModelParameters()), Profile: plan.Profile(f.Profile),
		Bound: f.Bound, Tolerance: f.Tolerance, NormLimit: f.NormLimit, Differences: f.Differences, Bits: f.Bits,
		Quorum: f.Quorum, Deadline: f.Deadline.Duration(), Manual: true,
		RetainRounds: retainRounds, GroupBanks: w.Cluster.GroupBanks, AlwaysCut: w.Cluster.AlwaysCut,
	}
}

// An ownCluster is one that the run started on this machine.
type ownCluster struct {
	*devcluster.Cluster
	rig *fault.Rig
	// spread is nil unless the run is in an enclosure.
	spread *spread
	keep   bool
}

func startOwn(ctx context.Context, r *run) (_ *ownCluster, err error) {
	dir := r.Enclosure
	if dir == "" {
		dir, err = makeDir(r.Dir)
	}
	if err != nil {
		return nil, err
	}
	var actions []workload.Action
	for _, f := range r.w.Faults {
		actions = append(actions, f.Action)
	}
	own := &ownCluster{rig: fault.NewRig(r.w.Seed, actions...), keep: r.Keep}
	spec := devcluster.Spec{
		Dir:          dir,
		Federation:   FederationOf(r.w),
		Caps:         r.w.BankWeights(),
		LeastWeights: r.w.LeastWeights(),
		Nodes:        r.w.Cluster.Nodes,
		Zones:        r.w.NodeSites(),
		Holders:      r.w.Federation.Holders,
		Options:      r.Cluster,
	}
	if r.Enclosure != "" {
		own.spread, err = newSpread(r.w, cmp.Or(r.MTU, wan.OrdinaryMTU))
		if err != nil {
			return nil, err
		}
		if err := own.rig.Spread(own.spread.Network, spec.Nodes, spec.Zones); err != nil {
			return nil, errors.Join(err, own.spread.Close())
		}
	}
	own.rig.Shim(&spec.Options)
	if cores := r.w.Cluster.Cores; len(cores) > 0 {
		if err := own.rig.LimitCores(&spec.Options, cores); err != nil {
			return nil, errors.Join(err, own.closeRig(), os.RemoveAll(dir))
		}
	}
	r.logf("starting %d nodes for %d banks in %s", spec.Nodes, len(spec.Caps), dir)
	own.Cluster, err = devcluster.Create(ctx, spec)
	if err != nil {
		return nil, errors.Join(err, own.closeRig(), os.RemoveAll(dir))
	}
	own.rig.Attach(own.Cluster)
	if err := own.Start(ctx); err != nil {
		return nil, errors.Join(err, own.close())
	}
	return own, nil
}

// makeDir makes a new folder in parent, which defaults to a temporary folder on a disk.
func makeDir(parent string) (string, error) {
	const onDisk = "/var/tmp"
	if parent == "" {
		parent = os.TempDir()
		if inMemory(parent) && !inMemory(onDisk) {
			parent = onDisk
		}
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(parent, "sealedsum-bench-")
	if err != nil {
		return "", err
	}
	return filepath.Abs(dir)
}

// inMemory reports whether dir is known to be on a file system where fsync does nothing.
func inMemory(dir string) bool {
	mounts, _ := procfs.GetMounts() // only Linux tells
	var holder procfs.MountInfo
	for _, m := range mounts {
		if strings.HasPrefix(dir+"/", strings.TrimSuffix(m.MountPoint, "/")+"/") &&
			len(m.MountPoint) >= len(holder.MountPoint) {
			holder = *m
		}
	}
	return holder.FSType == "tmpfs" || holder.FSType == "ramfs"
}

func (o *ownCluster) closeRig() error {
	o.rig.Close()
	if o.spread == nil {
		return nil
	}
	return o.spread.Close()
}

func (o *ownCluster) close() error {
	err := errors.Join(o.closeRig(), o.Kill(), o.Down())
	if !o.keep {
		err = errors.Join(err, os.RemoveAll(o.Dir))
	}
	return err
}

// measure reads the kernel's account of each node's process, which unlike the
// node's own is there while it is starting, paused or cut off.
func (o *ownCluster) measure(m *processUsage) {
	for _, n := range o.Nodes() {
		process, err := procfs.NewProc(n.Pid())
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if statErr == nil && statusErr == nil {
			m.add(n.Name, uint64(process.PID), stat.CPUTime(), int64(status.VmHWM))
		}
	}
}
