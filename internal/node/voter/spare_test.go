//go:build unix

package voter

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// An entry that only its note and two lost disks know of is evidence against --missed-nothing, and in no log.
func TestTheFourthNodeHasALogOfAllThatItHasNoted(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 553", `the spare has noted entry \d+, and its log ends at 0`) {
		return
	}
	c := startCluster(t, 4)
	spare, saved := c.nodes[3], savedPeers{}
	folder := etcdfiles.Folder(spare.cfg.Dir)
	c.await("the spare has noted a committed entry", func() bool {
		return folder.ReadNote(peersNote, &saved) == nil && saved.Membership.At.Index > 0
	})
	kill(spare)
	own, err := folder.Load()
	must(t, err)
	if noted, held := saved.Membership.At.Index, own.Log.Last().Index; held < noted {
		t.Errorf("the spare has noted entry %d, and its log ends at %d", noted, held)
	}
}
