//go:build unix

package voter

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	ctx, cancel := within(patience)
	defer cancel()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			for _, n := range c.nodes {
				c.t.Logf("%v: %+v", n, n.status())
			}
			c.t.Fatalf("never happened: %s", what)
		}
	}
}

// awaitVoters waits until these nodes and no others are the voters, and all vote.
func (c *cluster) awaitVoters(voters ...*node) {
	c.t.Helper()
	var names []string
	for _, n := range voters {
		names = append(names, n.name)
	}
	slices.Sort(names)
	c.await(fmt.Sprint("the voters are ", names), func() bool {
		return !slices.ContainsFunc(voters, func(n *node) bool {
			return !n.votes() || !slices.Equal(n.status().Voters, names)
		})
	})
}

func (c *cluster) awaitReason(n *node, words string) {
	c.t.Helper()
	c.await(fmt.Sprintf("%v waits and says %q", n, words), func() bool {
		s := n.status()
		return s.Role == RoleWaiting && strings.Contains(s.Reason, words)
	})
}

func (c *cluster) leader() (leader *node) {
	c.t.Helper()
	c.await("there is a leader", func() bool {
		i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.status().Role == RoleLeader })
		if i >= 0 {
			leader = c.nodes[i]
		}
		return i >= 0
	})
	return leader
}

// write commits a new key through a node, at a revision above all before.
func (c *cluster) write(through *node) {
	c.t.Helper()
	key := fmt.Sprint("key", len(c.written))
	out, err := through.call(call{Create: key, Bytes: 3000, Timeout: patience})
	must(c.t, err)
	for old, revision := range c.written {
		if revision >= out.Revision {
			c.t.Fatalf("%s has revision %d, after %s had %d", key, out.Revision, old, revision)
		}
	}
	c.written[key] = out.Revision
}

// verify checks that each of the nodes reads all that was written, and can write.
func (c *cluster) verify(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		out, err := n.call(call{Keys: true, Timeout: patience})
		must(c.t, err)
		for key, revision := range c.written {
			if out.Keys[key] != revision {
				c.t.Fatalf("%s was committed at revision %d, but %v reads %d", key, revision, n, out.Keys[key])
			}
		}
		c.write(n)
	}
}

// refuses checks that a node answers no read for longer than elections take.
func (c *cluster) refuses(n *node) {
	c.t.Helper()
	if out, err := n.call(call{Timeout: 5 * electionTicks * heartbeat}); err == nil {
		c.t.Fatalf("%v answered %+v without a true quorum", n, out)
	}
}
