//go:build unix

package voter

import (
	"os"
	"regexp"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
)

// The zones are a, b, c, a, b, c, a. Once n2 has lost its vote, its zone has the fewest, but n5 is as silent as n2.
func TestNoVoteIsOfferedToAnotherNodeOfASilentSite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	for i, n := range c.nodes {
		n.cfg.Self.Zone = string(rune('a' + i%3))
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
	c.isolate(c.nodes[2], c.nodes[5])
	c.awaitVoters(c.without(c.nodes[2], c.nodes[5])...)
	log, err := os.ReadFile(c.log.Name())
	must(t, err)
	offers := regexp.MustCompile(`add a learner.*(n\d)`).FindAllSubmatch(log, -1)
	if len(offers) == 0 {
		t.Error("the log shows no offer of a vote")
	}
	for _, offer := range offers {
		if string(offer[1]) == "n5" {
			t.Error("a vote was offered to n5, whose whole site is silent")
		}
	}
}
