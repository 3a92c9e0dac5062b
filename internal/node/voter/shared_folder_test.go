//go:build unix

package voter

import (
	"syscall"
	"testing"
)

// Bug 224. Nothing locks the folders here. Each second process puts a new log in the place of the one
// that its frozen predecessor has open, so whatever the predecessors confirm once they wake is in no folder.
func TestVotersConfirmNothingOnceOtherProcessesHaveOpenedTheirFolders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	leader, frozen := c.leader(), map[*node]*process{}
	for _, n := range c.nodes {
		n.signal(syscall.SIGSTOP)
		frozen[n] = n.swap(nil)
		frozen[n].doomed.Store(true)
		t.Cleanup(func() { frozen[n].cmd.Process.Kill() })
	}
	start(c.nodes...)
	c.awaitVoters(c.nodes...)
	c.verify(c.nodes...)
	kill(c.nodes...)
	for n, p := range frozen {
		n.swap(p)
		n.signal(syscall.SIGCONT)
	}
	c.await("the first leader ends, or the others do", func() bool {
		if _, err := leader.call(call{Create: "late", Timeout: 10 * heartbeat}); err == nil {
			t.Fatal("LOST: a write was confirmed, and is only in logs that have been deleted")
		}
		hasEnded := func(n *node) bool {
			select {
			case <-frozen[n].exited:
				return true
			default:
				return false
			}
		}
		return hasEnded(leader) || hasEnded(c.without(leader)[0]) && hasEnded(c.without(leader)[1])
	})
	kill(c.nodes...)
	start(c.nodes...)
	c.verify(c.nodes...)
}
