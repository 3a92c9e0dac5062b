package fault

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestANodeThatWouldTakeAWholeCoreIsStoppedAndGoesOn(t *testing.T) {
	t.Parallel()
	ctx, spec, rig := clustertest.Context(t), clustertest.Small(), NewRig(1)
	spec.Dir, spec.Options.Binary = t.TempDir(), filepath.Join(clustertest.Binaries(t), "sealedsumd")
	spec.Options.Launch = func(_ string, cmd *exec.Cmd) error {
		cmd.Path, cmd.Args = "/bin/sh", []string{"sh", "-c", "while :; do :; done"}
		return cmd.Start()
	}
	must.Do(rig.LimitCores(&spec.Options, []float64{1000, 0.05}))
	cluster := must.Get(devcluster.Create(ctx, spec))
	rig.Attach(cluster)
	defer rig.Close()
	defer cluster.Kill()
	must.Do(cluster.Launch("node-1"))
	must.Do(cluster.Launch("node-2"))
	free, held := cluster.Pid("node-1"), cluster.Pid("node-2")
	for i := range 6 {
		for isStill(held) != (i%2 == 0) {
			if isStill(free) || !clock.Sleep(ctx, time.Millisecond) {
				t.Fatal("only the second node must stop, and again and again")
			}
		}
	}
}
