package fault_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// loseTwoDisksAfter pauses a standby for a moment during a call. As that returns, it destroys the
// two other disks of the shard, and all the ciphertext that the banks have kept.
func (w *world) loseTwoDisksAfter(call func()) {
	w.settled()
	replicas := w.placement(1)[0]
	resume := must.Get(w.rig.Apply(workload.Pause, string(replicas.Standby())))
	resumed := make(chan error)
	time.AfterFunc(3*time.Second, func() { resumed <- resume() })
	call()
	restart := w.apply(workload.Wipe, string(replicas[0]), string(replicas[1]))
	for bank := range w.banks {
		w.must(os.RemoveAll(filepath.Join(w.cluster.BankKit(bank), "state/outbox")))
	}
	w.must(<-resumed)
	restart()
}

func TestTwoDisksThatAreDestroyedAsSubmitOrFetchReturnsTakeNothing(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{0, 4} {
		t.Run(fmt.Sprint(holders, " key holders"), func(t *testing.T) {
			spec := clustertest.Small()
			spec.Nodes, spec.Holders = 5, holders
			w := newWorldOf(t, spec, workload.Wipe, workload.Pause)
			w.loseTwoDisksAfter(func() { w.submit(1, 0) })
			w.submit(1, 1, 2)
			w.loseTwoDisksAfter(func() {
				w.submit(1, 3)
				must.Get(w.banks[1].Fetch(w.ctx, 1, clustertest.Patience))
			})
			w.check(1)
		})
	}
}
