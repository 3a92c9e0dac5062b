package transport

import (
	"slices"
	"sync"
)

// uplink tells a silent node from a caller's own link that stands still, behind which every node is silent.
// It is shared by the Conns of one Dialer. A node has a Dialer for each peer, so it never waits here.
type uplink struct {
	mu    sync.Mutex
	nodes []*Conn // at most uplinkNodes, the one that answered last first
}

const uplinkNodes = 8

// add makes c one of those that can be asked, if there is room.
func (u *uplink) add(c *Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.nodes) < uplinkNodes && !slices.ContainsFunc(u.nodes, c.hasSameNode) {
		u.nodes = append(u.nodes, c)
	}
}

func (u *uplink) heard(c *Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.nodes = slices.Insert(slices.DeleteFunc(u.nodes, c.hasSameNode), 0, c)
	u.nodes = u.nodes[:min(len(u.nodes), uplinkNodes)]
}

func (c *Conn) hasSameNode(other *Conn) bool { return c.node == other.node }

// await is for a ping to c that is late. Any answer so far may be from before a freeze, so it pings two others, and
// returns when either answers, both have failed, or the ping to c ends. It takes two, because one more node
// may well have stopped. One of the two must be a node that has not failed, and the other may be back.
func (u *uplink) await(c *Conn, ping <-chan struct{}) {
	u.mu.Lock()
	others := slices.DeleteFunc(slices.Clone(u.nodes), c.hasSameNode)
	u.mu.Unlock()
	var sound, failed []*liveness
	for _, other := range others {
		l := &other.liveness
		if l.hasFailed() {
			failed = append(failed, l)
		} else {
			sound = append(sound, l)
		}
	}
	if len(sound) == 0 || len(others) < 2 {
		return
	}
	start := func(l *liveness) <-chan struct{} {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.startPing()
	}
	asked := append(sound, failed...)
	// A ping that fails says nothing about the link, since a proxy or a resolver on this side may have refused it.
	for first, second := start(asked[0]), start(asked[1]); first != nil || second != nil; {
		var ended *liveness
		select {
		case <-ping:
			return
		case <-first:
			first, ended = nil, asked[0]
		case <-second:
			second, ended = nil, asked[1]
		}
		if !ended.hasFailed() {
			return
		}
	}
}
