//go:build unix

package voter

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
)

// An entry that only its note and two lost disks know of is evidence against --missed-nothing, and in no log.
func TestTheFourthNodeHasALogOfAllThatItHasNoted(t *testing.T) {
	t.Parallel()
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

// The voter that the leader cannot reach must sign without waiting for its own log.
func TestTwoOfFourVotersLoseTheirDisksWhileAThirdIsBehind(t *testing.T) {
	t.Parallel()
	c := startWithThreeVoters(t) // The fourth vote comes by a promotion, as after any restart that takes some seconds.
	c.announce(nil, nil)
	c.awaitVoters(c.nodes...)
	c.await("the leader has written that it counts four", func() bool {
		out, err := c.nodes[0].call(call{Keys: true, Timeout: patience})
		return err == nil && out.Keys[etcdfiles.PairKey] != 0
	})
	leader := c.leader()
	second, behind := c.without(leader)[0], c.without(leader)[1]
	c.cutLink(leader, behind)
	c.write(leader)
	c.await("the voter that is behind would sign", func() bool { return behind.logsHave("key0") })
	kill(leader, second)
	leader.restoreDisk("")
	second.restoreDisk("")
	c.heal()
	start(leader, second)
	c.verify(c.nodes...)
}

func TestOfThreeVotersTheOneThatReachesBothOthersLeads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.announce(nil, nil)
	leader := c.leader()
	behind := c.without(leader)[0]
	c.cutLink(leader, behind)
	c.write(leader)
	c.await("the write is in the third log", func() bool { return behind.logsHave("key0") })
}

func (c *cluster) cutLink(a, b *node) {
	c.note("cut the link between %v and %v", a, b)
	c.network.block(a.name, b.name)
	c.network.block(b.name, a.name)
}

func TestAnAddressThatEtcdCannotParseStopsNoMember(t *testing.T) {
	t.Parallel()
	c := startWithThreeVoters(t)
	list := []Node{{Peer: Peer{Name: "a"}}} // It would be the first to get a vote.
	for _, n := range c.nodes {
		list = append(list, Node{Peer: n.cfg.Self})
	}
	list[1].PeerURL = "nowhere"
	for _, n := range c.nodes {
		must(t, n.post("/nodes", patience, list, new(bool)))
	}
	c.awaitVoters(c.nodes...)
	c.verify(c.nodes...)
}
