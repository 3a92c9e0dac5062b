//go:build unix

package voter

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// startSites deals the nodes to the zones a, b, c and so on in turn. The first five vote.
func startSites(t *testing.T, nodes, zones int) *cluster {
	c := newCluster(t, nodes)
	for i, n := range c.nodes {
		n.cfg.Self.Zone = string(rune('a' + i%zones))
	}
	for _, n := range c.nodes {
		n.cfg.Seeds = peersOf(c.nodes)
	}
	for _, n := range c.nodes[:5] {
		must(t, Init(n.cfg.Dir, electorate.Founders(n.cfg.Seeds)))
	}
	start(c.nodes...)
	c.awaitVoters(c.nodes[:5]...)
	c.announce(nil, nil)
	return c
}

// With seven nodes there are spares, but they could only give one site the majority.
func TestTheLedgerOutlivesASiteThatGoesSilentAsAnotherReturns(t *testing.T) {
	t.Parallel()
	c := startSites(t, 7, 3)
	first, second := []*node{c.nodes[2], c.nodes[5]}, []*node{c.nodes[0], c.nodes[3], c.nodes[6]}
	c.isolate(first...)
	c.announce(first, nil)
	c.verify(c.without(first...)...)
	time.Sleep(2 * silentGrace)
	c.heal()
	c.isolate(second...)
	c.verify(c.without(second...)...)
}

func TestTwoDisksMayBeLostWhileTwoOtherNodesOfFiveAreDead(t *testing.T) {
	t.Parallel()
	c := startSites(t, 5, 3)
	dead, emptied := []*node{c.nodes[0], c.nodes[3]}, []*node{c.nodes[1], c.nodes[4]}
	kill(dead...)
	c.announce(dead, nil)
	time.Sleep(2 * silentGrace)
	c.verify(c.without(dead...)...)
	kill(emptied...)
	for _, n := range emptied {
		n.restoreDisk("")
	}
	start(append(dead, emptied...)...)
	c.verify(c.nodes...)
}

// The zones are a, b, c, d, a, b, c. Without n2, its zone has the fewest votes, but n6 is as silent as n2.
func TestNoVoteIsOfferedToAnotherNodeOfASilentSite(t *testing.T) {
	t.Parallel()
	c := startSites(t, 7, 4)
	c.isolate(c.nodes[2], c.nodes[6])
	c.awaitVoters(c.without(c.nodes[2], c.nodes[6])...)
	log, err := os.ReadFile(c.log.Name())
	must(t, err)
	offers := regexp.MustCompile(`add a learner.*(n\d)`).FindAllSubmatch(log, -1)
	if len(offers) == 0 {
		t.Error("the log shows no offer of a vote")
	}
	for _, offer := range offers {
		if string(offer[1]) == "n6" {
			t.Error("a vote was offered to n6, whose whole site is silent")
		}
	}
}

func TestAVoterRestartsWhileASiteOfTwoIsAway(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "bug 464", "three of five run, and have no ledger") {
		return
	}
	c := startSites(t, 5, 3)
	c.isolate(c.nodes[0], c.nodes[3])
	c.verify(c.nodes[2])
	kill(c.nodes[2])
	start(c.nodes[2])
	if _, err := c.nodes[1].call(call{Create: "after", Timeout: 5 * silentGrace}); err != nil {
		t.Fatalf("three of five run, and have no ledger: %v", err)
	}
}

// The second fault comes at once, before the dead voter has lost its vote.
func TestAVoterOfFourRestartsJustAsAnotherDies(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "bug 464", "three of four run, and have no ledger") {
		return
	}
	c := startCluster(t, 4)
	c.announce(nil, nil)
	c.awaitVoters(c.nodes...)
	kill(c.nodes[3], c.nodes[2])
	start(c.nodes[2])
	if _, err := c.nodes[1].call(call{Create: "after", Timeout: 5 * silentGrace}); err != nil {
		t.Fatalf("three of four run, and have no ledger: %v", err)
	}
}
