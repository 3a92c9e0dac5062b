package voter

import (
	"testing"
	"time"
)

func (n *node) lastLogged() (index uint64) {
	must(n.c.t, n.post("/logged", patience, nil, &index))
	return index
}

// A follower that has fallen behind gets entries that are committed already, and applies them before it writes them.
func TestAnEntryCountsOnlyOnceItIsOnTheDisk(t *testing.T) {
	t.Parallel()
	for name, hasVote := range map[string]bool{"a voter": true, "a node without a vote": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithThreeVoters(t)
			leader := c.leader()
			slow := c.without(leader)[0]
			asker := slow
			if !hasVote {
				asker = c.nodes[3]
			}
			c.write(leader)
			c.await("the first write is in three logs", func() bool { return asker.logsHave("key0") })

			time.Sleep(5 * heartbeat) // A commit of the database that is still due would hold up what it applies.
			slow.inflict(syncFault{Delay: 3 * time.Second})
			c.write(leader) // While the follower writes this one, the next is committed without it.
			before := leader.lastLogged()
			c.write(leader)
			c.await("the last write is in three logs", func() bool { return asker.logsHave("key2") })
			if slow.lastLogged() <= before {
				t.Error("the write counted while the third voter was still writing it")
			}
		})
	}
}
