package fault

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func TestAStarvedNodeStopsAndGoesOn(t *testing.T) {
	t.Parallel()
	ctx, cluster, rig := clustertest.Context(t), clustertest.Up(t, clustertest.Small()), NewRig(1, workload.Starve)
	rig.Attach(cluster)
	defer rig.Close()
	await := func(what string, isSo func() bool) {
		for !isSo() {
			if !clock.Sleep(ctx, time.Millisecond) {
				t.Fatalf("the node was never %s", what)
			}
		}
	}
	pid := cluster.Pid("node-1")
	_, heal, err := rig.Execute(ctx, 1, workload.Fault{Action: workload.Starve, CPUShare: 0.5}, []string{"node-1"})
	must.Do(err)
	for range 3 {
		await("stopped", func() bool { return isStill(pid) })
		await("running", func() bool { return !isStill(pid) })
	}
	must.Do(heal())
	await("sound", func() bool { return rig.State("node-1") == Sound })
	if isStill(pid) {
		t.Error("the node was left stopped")
	}
}
