//go:build unix

package voter

import (
	"slices"
	"testing"
)

// A member gets no entries while both the other voters that it knows are replaced. The new ones then
// restart, and cannot go on until it has left the old cluster, which none of the old voters will tell it to do.
func TestAMemberLeavesForVotersThatItsOwnLogDoesNotName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	founders, added := c.nodes[:3], c.nodes[3:]
	for _, n := range founders {
		must(t, Init(n.cfg.Dir, peersOf(founders)))
	}
	start(c.nodes...)
	c.awaitVoters(founders...)
	stranded, replaced := founders[0], founders[1:]
	c.isolate(stranded)
	c.announce(nil, replaced)
	c.await("the votes have moved", func() bool {
		return slices.Equal(added[0].status().Voters, []string{stranded.name, added[0].name, added[1].name})
	})
	c.verify(added...)
	kill(c.without(stranded)...)
	c.heal()
	start(added...)
	c.announce(replaced, replaced)
	c.verify(stranded)
}
