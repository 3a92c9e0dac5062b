//go:build unix

package voter

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
)

// Bug 198. The same kits have founded two clusters, and one disk from the other comes back.
func TestOneDiskFromAnotherFoundingDoesNotReplaceTheLedger(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := startCluster(t, 3)
	stray, sound := c.nodes[0], c.nodes[1:]
	term := func(n *node) uint64 {
		own, err := etcdfiles.Folder(n.cfg.Dir).Load()
		must(t, err)
		return own.Log.Term
	}
	c.write(stray)
	kill(c.nodes...)
	disks, highest := map[*node]string{}, uint64(0)
	for _, n := range c.nodes {
		disks[n], highest = n.copyDisk(), max(highest, term(n))
		n.restoreDisk("")
		must(t, Init(n.cfg.Dir, electorate.Founders(n.cfg.Seeds)))
	}
	for isNewer := false; !isNewer; {
		start(c.nodes...)
		c.awaitVoters(c.nodes...)
		kill(c.nodes...)
		own, err := etcdfiles.Folder(stray.cfg.Dir).Load()
		must(t, err)
		isNewer = own.Log.Last().Term > highest
	}
	for _, n := range sound {
		n.restoreDisk(disks[n])
	}
	start(c.nodes...)
	c.await("n1 votes, or says that the disks are from two ledgers", func() bool {
		return sound[0].votes() || strings.Contains(sound[0].status().Reason, "twice")
	})
	if !sound[0].votes() {
		stray.close()
		stray.restoreDisk("")
		start(stray)
	}
	out, err := sound[0].call(call{Keys: true, Timeout: patience})
	must(t, err)
	if out.Keys["key0"] != c.written["key0"] {
		t.Fatal("LOST: n1 answers from the ledger of the other founding")
	}
}
