//go:build unix

package voter

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// moveElsewhere gives a node's address and an empty disk to its next process.
// It returns the present one as a node that nobody calls.
func (n *node) moveElsewhere() *node {
	old := &node{c: n.c, name: n.name, cfg: n.cfg, process: n.swap(nil)}
	n.c.t.Cleanup(func() { kill(old) })
	n.cfg.Dir = filepath.Join(filepath.Dir(n.cfg.Dir), "elsewhere")
	return old
}

// pickThree names the voters by their parts. The leader is the one that is moved, or else the first of the others.
func pickThree(c *cluster, moveLeader bool) (moved, first, second *node) {
	leader := c.leader()
	others := c.without(leader)
	if moveLeader {
		return leader, others[0], others[1]
	}
	return others[0], leader, others[1]
}

// Bug 192. The new process and one voter commit a write. The third voter and the old process are a majority too.
func TestAFrozenVoterDoesNotWakeWithAVoteThatAnotherProcessHasTaken(t *testing.T) {
	t.Parallel()
	for name, moveLeader := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.verify(c.nodes...)
			moved, first, second := pickThree(c, moveLeader)
			moved.signal(syscall.SIGSTOP)
			old := moved.moveElsewhere()
			start(moved)
			c.awaitVoters(c.nodes...)
			c.verify(c.nodes...)

			// The third voter has only its disk to tell it of the new process.
			kill(second)
			c.write(first)
			start(second)
			c.awaitVoters(c.nodes...)
			c.isolate(second)
			c.write(first)
			kill(first, moved)
			moved.swap(old.swap(nil))
			c.heal()
			moved.signal(syscall.SIGCONT)
			c.refuses(second)
			c.refuses(moved)

			// The old process is now the only one, and is not shut out.
			start(first)
			c.awaitVoters(c.nodes...)
			c.verify(c.nodes...)
		})
	}
}

func TestOfTwoRunningProcessesTheOneAtTheNodesAddressKeepsTheVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	moved, first, _ := pickThree(c, false)
	old := moved.moveElsewhere()
	start(moved)
	c.awaitVoters(c.nodes...)
	c.awaitReason(old, "another process")
	c.verify(c.nodes...)

	kill(moved)
	moved.swap(old.swap(nil))
	c.verify(c.nodes...) // The killed process may have asked for the vote once more, and that commits before these writes.
	c.awaitVoters(c.nodes...)
	kill(first)
	c.verify(c.without(first)...)
}

func TestAVoteThatWasTakenWithNoQuorumIsRecordedAfterwards(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	moved, first, second := pickThree(c, false)
	moved.signal(syscall.SIGSTOP)
	old := moved.moveElsewhere()
	kill(first, second)
	start(c.nodes...)
	c.awaitVoters(c.nodes...)
	c.await("the ledger names the new process", func() (taken bool) {
		return moved.post("/taken", time.Second, nil, &taken) == nil && taken
	})
	// Only a leader or a candidate tells the old process, and the new one sends nothing to its own member.
	c.isolate(moved)
	c.write(first)
	c.heal()
	old.signal(syscall.SIGCONT)
	c.awaitReason(old, "another process")
	c.verify(c.nodes...)
}

// The third voter answers the comparison of logs, and hears nothing of Raft after it.
func TestAVoteThatWasTakenWithNoQuorumIsNotUsedTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	moved, first, second := pickThree(c, false)
	c.network.noRaft.Store(second.name)
	moved.signal(syscall.SIGSTOP)
	old := moved.moveElsewhere()
	kill(first)
	start(moved, first)
	c.write(first)
	kill(first, moved)
	moved.swap(old.swap(nil))
	c.network.noRaft.Store("")
	moved.signal(syscall.SIGCONT)
	if out, err := second.call(call{Timeout: patience}); err == nil {
		t.Fatalf("%v answered %+v without a true quorum", second, out)
	}
}

// The restarted voter hears both others, and is ready for a new cluster. They must not give up the old one for that.
func TestTwoVotersThatWereSplitGoOnWithoutOneThatHadRestarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	leader, first, second := pickThree(c, true)
	c.network.block(first.name, second.name)
	c.network.block(second.name, first.name)
	kill(leader)
	start(leader)
	c.awaitReason(leader, "to be ready")
	c.refuses(first)
	kill(leader)
	c.heal()
	c.verify(first, second)
}

// One voter still has a connection to the old process, and the other reaches the new one.
func TestAColdStartEndsThoughAnOldProcessStillAnswersOnItsConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	moved, first, second := pickThree(c, false)
	kill(c.nodes...)
	start(moved, second)
	c.awaitReason(second, "no answer from "+first.name+":")
	moved.moveElsewhere()
	start(moved, first)
	c.verify(c.nodes...)
}
