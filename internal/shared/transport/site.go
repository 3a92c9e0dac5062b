package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// A site that is cut off refuses nothing, so a caller could wait for each of its nodes in turn. Instead, it pings
// a second node of the site together with the first that falls silent. If no node of the site says a word
// by the time that the first is given up, all are. Any word from any of them ends that (journal/silent-sites.md).

// Sites says which of one caller's Conns lead to the same site. The zero value is ready to use.
type Sites struct {
	mu     sync.Mutex
	byZone map[string]*site
}

// Add puts a Conn in a zone, in place of any earlier one to its node. A Conn stays in its first zone. "" is none.
func (s *Sites) Add(c *Conn, zone string) {
	if zone != "" && c.liveness.site.Load() == nil && s.add(c, zone) {
		c.liveness.fail()
	}
}

func (s *Sites) add(c *Conn, zone string) (isGivenUp bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byZone == nil {
		s.byZone = map[string]*site{}
	}
	if s.byZone[zone] == nil {
		s.byZone[zone] = &site{sites: s}
	}
	home := s.byZone[zone]
	home.conns = append(slices.DeleteFunc(slices.Clone(home.conns), c.hasSameNode), c)
	c.liveness.site.Store(home)
	return !home.givenUpAt.IsZero()
}

// site is what a caller believes about one zone. A nil site is never in doubt.
type site struct {
	sites *Sites // its mutex guards the rest, and is never held together with a liveness's

	conns           []*Conn // replaced, and never changed
	heardAt         time.Time
	quickestConnect time.Duration
	// doubtedAt is when a second node was pinged, and givenUpAt when that had been in vain. A word clears both.
	doubtedAt, givenUpAt time.Time
	backAt               time.Time
	// standing ends when the site is next given up.
	standing context.Context
	fall     context.CancelFunc
}

func (s *site) heard() {
	if s == nil {
		return
	}
	s.sites.mu.Lock()
	defer s.sites.mu.Unlock()
	if !s.givenUpAt.IsZero() {
		s.backAt = time.Now()
	}
	s.heardAt, s.doubtedAt, s.givenUpAt = time.Now(), time.Time{}, time.Time{}
}

// doubt pings another node than the silent one, unless the site has just spoken or is the only one.
func (s *site) doubt(silent *liveness) {
	if s == nil {
		return
	}
	s.sites.mu.Lock()
	conns := s.conns
	isDue := len(conns) > 1 && len(s.sites.byZone) > 1 &&
		time.Since(s.heardAt) >= heartbeatEvery && time.Since(s.doubtedAt) >= maxPingTimeout
	s.sites.mu.Unlock()
	if !isDue {
		return
	}
	i := slices.IndexFunc(conns, func(c *Conn) bool { return &c.liveness != silent && !c.liveness.hasFailed() })
	if i < 0 {
		return
	}
	s.sites.mu.Lock()
	s.doubtedAt = time.Now()
	s.sites.mu.Unlock()
	second := &conns[i].liveness
	second.mu.Lock()
	defer second.mu.Unlock()
	second.startPing()
}

// isDoubted reports whether the second ping has been unanswered for so long. That lapses when the ping does.
func (s *site) isDoubted(atLeast time.Duration) bool {
	if s == nil {
		return false
	}
	s.sites.mu.Lock()
	defer s.sites.mu.Unlock()
	age := time.Since(s.doubtedAt)
	return age >= atLeast && age < maxPingTimeout
}

// giveUp has all the site's nodes count as failed, and ends the waits for them.
func (s *site) giveUp() {
	s.sites.mu.Lock()
	conns, fall := s.conns, s.fall
	s.doubtedAt, s.givenUpAt, s.standing, s.fall = time.Time{}, time.Now(), nil, nil
	s.sites.mu.Unlock()
	for _, c := range conns {
		c.liveness.fail()
	}
	if fall != nil {
		fall()
	}
}

// untilGivenUp returns a context that ends when the site is given up. It has ended if that has just happened.
func (s *site) untilGivenUp() (context.Context, context.CancelFunc) {
	if s == nil {
		return context.WithCancel(context.Background())
	}
	s.sites.mu.Lock()
	defer s.sites.mu.Unlock()
	if s.standing == nil {
		s.standing, s.fall = context.WithCancel(context.Background())
	}
	ctx, cancel := context.WithCancel(s.standing)
	if time.Since(s.givenUpAt) < maxPingTimeout {
		cancel()
	}
	return ctx, cancel
}

func (s *site) noteConnect(roundTrip time.Duration) {
	if s == nil {
		return
	}
	s.sites.mu.Lock()
	defer s.sites.mu.Unlock()
	s.quickestConnect = min(cmp.Or(s.quickestConnect, roundTrip), roundTrip)
}

// roundTrip is 0 until a connection has been made.
func (s *site) roundTrip() time.Duration {
	if s == nil {
		return 0
	}
	s.sites.mu.Lock()
	defer s.sites.mu.Unlock()
	return s.quickestConnect
}

// cameBackAt is when the site last spoke after it had been given up.
func (s *site) cameBackAt() time.Time {
	if s == nil {
		return time.Time{}
	}
	s.sites.mu.Lock()
	defer s.sites.mu.Unlock()
	return s.backAt
}
