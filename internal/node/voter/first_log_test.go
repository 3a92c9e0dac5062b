//go:build unix

package voter

import (
	"math"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
)

// One founder stopped as a trial began, and its folder was not emptied. If the true
// ledger took the trial's origin from it, the trial's other disks would pass for true ones.
func TestANewLedgerDoesNotInheritTheOriginOfATrialsFirstLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, n := range c.nodes {
		must(t, Init(n.cfg.Dir, n.cfg.Seeds))
	}
	stale, folder := c.nodes[0], etcdfiles.Folder(c.nodes[0].cfg.Dir)
	start(stale)
	c.awaitReason(stale, "no answer from")
	stale.close()
	first, err := folder.Load()
	must(t, err)
	const trial = math.MaxUint64 // The highest of the founders' draws counts.
	first.Header.Origin = trial
	_, err = folder.Install(first, stale.name)
	must(t, err)

	start(c.nodes...)
	c.verify(c.nodes...)
	if h := c.awaitDatabase(stale, func(h etcdfiles.Header) bool { return h.Records.Count > 0 }); h.Origin == trial {
		t.Fatal("the new ledger has the trial's origin")
	}
}
