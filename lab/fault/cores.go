package fault

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	// A node with limited cores is looked at every ration, and may save up what it could have used in savedRations.
	// So it is stopped for milliseconds at a time, as a virtual machine is whose host is busy.
	ration, savedRations = 4 * time.Millisecond, 5
	// leastThreads is what Go runs on the smallest machine or container that the guides allow.
	leastThreads = 2
)

// LimitCores holds each node to so much processor time, dealt to the nodes in turn, whenever it runs. It comes after
// Shim. All nodes run as many threads as the largest needs, so none can tell what it has but by working.
func (r *Rig) LimitCores(options *devcluster.Options, cores []float64) error {
	if _, err := processorTimeOf(os.Getpid()); err != nil {
		return fmt.Errorf("cannot hold the nodes to cluster.cores: %w", err)
	}
	launch := options.Launch
	if launch == nil {
		launch = r.start
	}
	options.Launch = func(name string, cmd *exec.Cmd) error {
		n, err := r.node(name)
		if err != nil {
			return err
		}
		cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", max(int(math.Ceil(slices.Max(cores))), leastThreads)))
		if err := launch(name, cmd); err != nil {
			return err
		}
		i := slices.IndexFunc(r.cluster.Nodes(), func(other devcluster.Node) bool { return other.Name == name })
		if i >= 0 { // Key holders have no limit.
			r.starving.Go(func() { r.holdTo(cores[i%len(cores)], n, cmd.Process.Pid) })
		}
		return nil
	}
	return nil
}

// holdTo stops a node's process whenever it is ahead of its time, until the process or the rig ends.
func (r *Rig) holdTo(cores float64, n *node, pid int) {
	var allowed time.Duration
	for last := time.Now(); clock.Sleep(r.lifetime, ration); {
		used, err := processorTimeOf(pid)
		if err != nil {
			return
		}
		now := time.Now()
		allowed += time.Duration(cores * float64(now.Sub(last)))
		allowed, last = min(allowed, used+time.Duration(cores*float64(savedRations*ration))), now
		if used > allowed {
			n.holdStill(r.lifetime, time.Duration(float64(used-allowed)/cores))
		}
	}
}
