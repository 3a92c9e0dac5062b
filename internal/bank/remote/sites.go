package remote

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// dial makes a node's conn if it has none, and tells the transport of its zone. The caller holds l.mu.
func (l *nodeList) dial(n *knownNode) Node {
	if n.conn == nil {
		n.conn = l.env.Dial(n.Address)
	}
	if conn, ok := n.conn.(*api.Conn); ok {
		l.sites.Add(conn.Conn, n.Zone)
	}
	return n.conn
}

// dialSites gives the transport two nodes of each zone, so that it can tell a silent site from
// a silent node, and from the caller's own link. It connects to none. The caller holds l.mu.
func (l *nodeList) dialSites() {
	inZone, dialled := map[string]int{}, 0
	for _, name := range l.order {
		if n := l.byName[name]; n.Zone != "" && inZone[n.Zone] < 2 && dialled < transport.UplinkNodes {
			l.dial(n)
			inZone[n.Zone]++
			dialled++
		}
	}
}

// sharesZoneWithFailed reports whether any of some nodes is in the same zone as another, and has failed.
func (l *nodeList) sharesZoneWithFailed(name round.NodeName, others []round.NodeName) bool {
	zone := l.zoneOf(name)
	return zone != "" && slices.ContainsFunc(others, func(other round.NodeName) bool {
		return l.zoneOf(other) == zone && !l.isHealthy(other)
	})
}

func (l *nodeList) zoneOf(name round.NodeName) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := l.byName[name]; n != nil {
		return n.Zone
	}
	return ""
}

// spread puts each zone's first node before any zone's second.
func (l *nodeList) spread(names []round.NodeName) []round.NodeName {
	var first, rest []round.NodeName
	seen := map[string]bool{}
	for _, name := range names {
		if zone := l.zoneOf(name); seen[zone] {
			rest = append(rest, name)
		} else {
			first, seen[zone] = append(first, name), zone != ""
		}
	}
	return append(first, rest...)
}

// roundTripTo is the round trip to a node's site. It is that to the nearest node until the site has been reached.
func (l *nodeList) roundTripTo(name round.NodeName) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := l.byName[name]; n != nil && n.Zone != "" {
		return l.dial(n).RoundTrip()
	}
	return 0
}

// nearest returns the planned node, unless a healthy one of some others is much nearer. A small
// difference is not worth crowding one site for.
func (l *nodeList) nearest(planned round.NodeName, others []round.NodeName) round.NodeName {
	best, limit := planned, l.roundTripTo(planned)-nearRoundTrip
	if limit <= 0 {
		return planned
	}
	for _, name := range others {
		if roundTrip := l.roundTripTo(name); roundTrip > 0 && roundTrip < limit && l.isHealthy(name) {
			best, limit = name, roundTrip
		}
	}
	return best
}
