package voter

import (
	"testing"
	"time"
)

// logsHave reports whether the node would sign for a key that write has created.
func (n *node) logsHave(key string) (has bool) {
	must(n.c.t, n.post("/logs", patience, n.c.written[key], &has))
	return has
}

func (n *node) lastLogged() (index uint64) {
	must(n.c.t, n.post("/logged", patience, nil, &index))
	return index
}

// A follower that has fallen behind gets entries that are committed already, and applies them before it writes them.
func TestAnEntryCountsOnlyOnceItIsOnTheDisk(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"a voter": 3, "a node without a vote": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			voters := c.nodes[:3]
			c.announce(nil, c.nodes[3:])
			c.awaitVoters(voters...)
			leader := c.leader()
			slow := c.without(leader)[0]
			asker := slow
			if size == 4 {
				asker = c.nodes[3]
				c.await("it has no vote", func() bool { return asker.status().Role == RoleNone })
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
