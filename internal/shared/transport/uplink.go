package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// uplink tells a silent node from a caller's own link that stands still, behind which every node is silent.
// It is shared by the Conns of one Dialer. A node has a Dialer for each peer, so it never waits here.
type uplink struct {
	mu    sync.Mutex
	nodes []*Conn // at most UplinkNodes, the one that answered last first
}

const (
	// UplinkNodes is how many nodes a caller should dial, so that it can tell their silence from its own link's.
	UplinkNodes = 8
	// So many of them are asked at once. The wait for each further one doubles, up to askAllAfter.
	firstAsked, askNextAfter, askAllAfter = 2, time.Second, 8 * time.Second
	// maxFreeze is the longest wait for the link. By then a node has closed the connection.
	maxFreeze = timing.Stall
)

// add makes c one of those that can be asked, if there is room.
func (u *uplink) add(c *Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.nodes) < UplinkNodes && !slices.ContainsFunc(u.nodes, c.hasSameNode) {
		u.nodes = append(u.nodes, c)
	}
}

func (u *uplink) heard(c *Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.nodes = slices.Insert(slices.DeleteFunc(u.nodes, c.hasSameNode), 0, c)
	u.nodes = u.nodes[:min(len(u.nodes), UplinkNodes)]
}

func (c *Conn) hasSameNode(other *Conn) bool { return c.node == other.node }

// await is for a ping to c that is late. Any answer so far may be from before a freeze, so it pings other nodes. It
// returns when one answers, with the time that that took. While none does, a call has nowhere better to go.
//
// It begins with two, because one more node may well have stopped, and because each ping may need a handshake.
// One of the two must be a node that has not failed, and the other may be back.
func (u *uplink) await(ctx context.Context, c *Conn) (frozen time.Duration) {
	u.mu.Lock()
	others := slices.DeleteFunc(slices.Clone(u.nodes), c.hasSameNode)
	u.mu.Unlock()
	sound, failed := inOrderOfAsking(others, c.liveness.site.Load())
	if len(sound) == 0 || len(others) < firstAsked {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, maxFreeze)
	defer cancel()
	answered, refused := make(chan time.Duration, len(others)), make(chan struct{}, len(others))
	for i, l := range append(sound, failed...) {
		go func() {
			if i >= firstAsked && !clock.Sleep(ctx, min(askNextAfter<<(i-firstAsked), askAllAfter)) {
				return
			}
			began := time.Now()
			if l.answers(ctx) {
				answered <- time.Since(began)
			} else if i < firstAsked {
				refused <- struct{}{}
			}
		}()
	}
	// One refusal says nothing about the link, since a proxy or a resolver on this side may have given it.
	for range firstAsked {
		select {
		case frozen = <-answered:
			return frozen
		case <-refused:
		}
	}
	return 0
}

// inOrderOfAsking puts first one node of each site but the silent node's, since a whole site may be away.
func inOrderOfAsking(others []*Conn, silent *site) (sound, failed []*liveness) {
	var mates []*liveness
	seen := []*site{silent}
	for _, other := range others {
		l := &other.liveness
		switch home := l.site.Load(); {
		case l.hasFailed():
			failed = append(failed, l)
		case home != nil && slices.Contains(seen, home):
			mates = append(mates, l)
		default:
			sound, seen = append(sound, l), append(seen, home)
		}
	}
	return append(sound, mates...), failed
}
